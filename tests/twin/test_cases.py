"""Scenarios that run only in virtual time, and are judged more strictly than a drill's verdict does."""

import json
import os
import subprocess
from pathlib import Path

import pytest


class MissedDeadlineError(Exception):
    pass


def run(name: str, folder: Path) -> dict:
    report = folder / "report.json"
    scenario = Path(__file__).with_name("cases") / f"{name}.toml"
    subprocess.run([os.environ["DRILL_TWIN"], scenario, "--report", report], check=False)
    figures = json.loads(report.read_text())
    assert figures["connections"]["opened"] >= 1000
    assert [figures["violations"][kind] for kind in ("broken", "misrouted", "blackholed", "doubled")] == [
        0
    ] * 4
    return figures


def demand_deadlines(name: str, folder: Path) -> None:
    if any((missed := run(name, folder)["missed"]).values()):
        raise MissedDeadlineError(missed)


@pytest.mark.parametrize("name", ["few-hosts", "few-forwarders"])
def test_nobody_is_refused_while_a_majority_of_the_sites_has_room(name: str, tmp_path: Path) -> None:
    assert run(name, tmp_path)["connections"]["refused"] == 0


def test_a_flood_does_not_fill_a_small_site(tmp_path: Path) -> None:
    figures = run("flood-and-a-small-site", tmp_path)
    assert figures["counters"]["forwarders"]["refused_connections"]["table_full"] == 0
    assert figures["connections"]["refused"] <= 30  # So many come while the router follows the loss.


def test_udp_flows_leave_the_tables_beside_a_dark_site(tmp_path: Path) -> None:
    figures = run("udp-beside-a-dark-site", tmp_path)
    assert figures["connections"]["refused_calm"] == 0
    flows_freed = figures["counters"]["forwarders"]["freed_votes"]["released"] / 3
    assert 100 * 70 <= flows_freed <= 100 * 80  # Those of the first 75 s.


def test_a_full_table_makes_no_open_connection_late(tmp_path: Path) -> None:
    demand_deadlines("full-home", tmp_path)


def test_a_reused_port_is_answered_in_time_beside_a_lag(tmp_path: Path) -> None:
    demand_deadlines("reused-port-beside-a-lag", tmp_path)


@pytest.mark.xfail(strict=True, raises=MissedDeadlineError)
def test_known_issue_routers_may_take_a_whole_second(tmp_path: Path) -> None:
    demand_deadlines("router-of-a-second", tmp_path)


@pytest.mark.xfail(strict=True, raises=MissedDeadlineError)
def test_known_issue_every_site_may_stall_for_half_a_second(tmp_path: Path) -> None:
    demand_deadlines("stall-of-every-site", tmp_path)


def test_mapped_players_wait_for_their_region_and_nobody_is_late_when_they_leave_it(tmp_path: Path) -> None:
    figures = run("regions", tmp_path)
    assert figures["verdict"] == "held"
    assert figures["connections"]["moved_survived"] >= 200
    assert figures["setup_ms"]["p50"] < 110  # With no map it is 168.


def test_a_false_alarm_makes_nobody_late_in_the_loss_that_follows(tmp_path: Path) -> None:
    demand_deadlines("loss-after-a-false-alarm", tmp_path)


def test_a_client_that_has_rested_is_in_time_behind_a_slow_router(tmp_path: Path) -> None:
    demand_deadlines("rested-clients", tmp_path)


@pytest.mark.xfail(strict=True, raises=MissedDeadlineError)
def test_known_issue_a_site_may_be_lost_just_after_its_clients_came_back(tmp_path: Path) -> None:
    demand_deadlines("loss-after-a-flap", tmp_path)
