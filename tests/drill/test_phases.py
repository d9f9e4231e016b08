"""`bench/phases.py` against the drill's own report, and the scenarios that it is meant for."""

import os
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

import pytest

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "bench"))
from phases import CPU, Run, counter  # noqa: E402

PROGRAM = os.environ["FLOWFABRIC"]
SCENARIO = """
name = "phases"
duration_ms = 7000
[topology]
sites = 3
[[traffic]]
connections = 600
new_per_s = 200
lifetime_ms = { exponential = 3000 }
[[event]]
at_ms = 3500
do = "site_down"
site = 0
"""


def test_the_samples_agree_with_the_report(tmp_path: Path) -> None:
    (tmp_path / "phases.toml").write_text(SCENARIO)
    command = [ROOT / "bench/phases.py", tmp_path, tmp_path / "phases.toml", "--slow=auto"]
    output = subprocess.run(
        [sys.executable, "-B", *command, f"--program={PROGRAM}"],
        env=os.environ | {"TMPDIR": str(tmp_path)},
        stdout=subprocess.PIPE,
        text=True,
        check=True,
    ).stdout
    assert "In slow motion" in output
    rows = {
        cells[1].strip(): cells[2:]
        for cells in (line.split("|") for line in output.splitlines())
        if cells[1:]
    }

    run = Run(tmp_path)
    forwarders = len(run.series["forwarder"])
    assert f"Start: forwarders ready ({forwarders})" in rows
    dead_s = float(rows[f"Detecting: forwarders find a site dead ({forwarders * 2 // 3})"][0])
    assert dead_s == pytest.approx(run.report["reset_ms"]["p50"] / 1000, abs=0.4)
    assert sum(run.rates(["agent"], counter("opened_connections"), 1, 3)) == pytest.approx(200, rel=0.3)
    cores = sum(run.rates(["forwarder"], CPU, 0, run.stop_s))
    assert cores * run.stop_s == pytest.approx(run.report["cost"]["forwarder_cpu_s"], rel=0.3)


def load_of(scenario: Path) -> Any:
    file = tomllib.loads(scenario.read_text())
    traffic = [{key: value for key, value in group.items() if key != "protocol"} for group in file["traffic"]]
    return (
        traffic,
        file["expect"]["connections.peak"],
        [file["topology"][key] for key in ("site_rtt_ms", "client_rtt_ms", "convergence_ms")],
    )


@pytest.mark.parametrize("scenario", sorted(ROOT.glob("scenarios/whole/*.toml")), ids=lambda path: path.stem)
def test_each_whole_scenario_has_kestrels_load(scenario: Path) -> None:
    subprocess.run([PROGRAM, "drill", scenario, "--plan"], check=True)
    assert load_of(scenario) == load_of(ROOT / "scenarios/large/kestrel.toml")
