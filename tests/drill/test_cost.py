"""The arithmetic of `bench/run cost`, and the runs that it must turn down, with made-up reports."""

import sys
import tomllib
from collections import defaultdict
from pathlib import Path
from typing import Any

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench"))
from cost import SITE_LOSS, figures_of_mix, objections_to, unit_scenario
from meter import NoReportError, Run, Sample, run_drill


def good_report() -> dict[str, Any]:
    return {
        "duration_ms": 10_000,
        "connections": {"peak": 1_000_000, "refused": 20_000, "refused_calm": 0, "young_lost": 0},
        "violations": {"late": 100, "broken": 0, "misrouted": 0, "blackholed": 0, "doubled": 0},
        "stray_packets": 0,
        "wrong_refusals": 0,
        "cost": {"forwarder_cpu_s": 30, "agent_cpu_s": 10, "lab_cpu_s": 20},
        "fabric_delay_ms": {"p999": 5},
    }


def test_only_a_sites_loss_may_cost_a_few_refusals_and_delays() -> None:
    assert objections_to(good_report(), loses_a_site=True) == []
    assert objections_to(good_report(), loses_a_site=False) == ["100 late", "20000 refused"]


@pytest.mark.parametrize(
    ("section", "name", "count"),
    [
        ("violations", "misrouted", 1),
        ("violations", "broken", 1),
        ("violations", "late", 1000),
        ("connections", "refused", 30_000),
        ("connections", "refused_calm", 1),
        ("connections", "young_lost", 1),
        (None, "stray_packets", 1),
        (None, "wrong_refusals", 1),
    ],
)
def test_a_run_that_refused_or_answered_wrongly_gives_no_figure(
    section: str | None, name: str, count: int
) -> None:
    report = good_report()
    (report[section] if section else report)[name] = count
    assert objections_to(report, loses_a_site=True) == [f"{count} {name}"]


def test_a_void_run_gives_no_figure() -> None:
    assert objections_to(good_report() | {"void_reason": "slow"}, loses_a_site=True) == ["void: slow"]


def test_a_drill_that_ends_early_gives_its_reason(tmp_path: Path) -> None:
    with pytest.raises(NoReportError, match="takes no more"):
        run_drill(["sh", "-c", "echo the fabric takes no more"], tmp_path / "report.json")


def test_the_worst_second_may_begin_between_two_whole_seconds() -> None:
    # Two cores throughout, and three more from 6.5 to 7.5 s.
    samples = [
        Sample(at, defaultdict(float, forwarder=at, agent=at + 3 * min(max(at - 6.5, 0), 1)), 1_500_000_000)
        for at in (step / 8 for step in range(81))
    ]
    figures = figures_of_mix(Run(good_report(), samples), loss_s=6)
    assert figures["core_us_per_connection_second"] == 4
    assert (figures["steady_cores"], figures["worst_second_cores"]) == (2, 5)
    assert figures["bytes_per_connection"] == 1500


def test_a_unit_has_the_links_of_the_mix_and_one_agent_a_site() -> None:
    topology = tomllib.loads(unit_scenario(11, SITE_LOSS, connections=5))["topology"]
    assert len(topology["site_rtt_ms"]) == 6
    assert topology["backends_per_host"] == topology["backends_per_site"]
