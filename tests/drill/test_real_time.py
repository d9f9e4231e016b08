"""What fails a drill in real time, and what is left to its twin."""

import pytest
from real_time import Tree, failures_in


def report_with(changes: Tree) -> Tree:
    report: Tree = {
        "verdict": "broken",
        "void_reason": "the load tools ran behind",
        "violations": dict.fromkeys(
            ["broken", "late", "misrouted", "blackholed", "unanswered", "doubled"], 0
        ),
        "connections": {"left_hanging": 0},
        "stray_packets": 0,
        "wrong_refusals": 0,
        "added_delay_ms": {"max": 1135},
        "bystander_delay_ms": {"max": 10},
        "reset_ms": {"max": 2064},
        "setup_ms": {"max": 2100, "count": 3000},
        "machines": {"longest_stall_ms": 0},
        "lab": {"lateness_ms": {"max": 5}},
        "expectations": [],
        "known_issues": [],
    }
    for key, value in changes.items():
        section, _, name = key.rpartition(".")
        (report[section] if section else report)[name] = value
    return report


def expecting(key: str, value: float, **bounds: float) -> Tree:
    return {"expectations": [{"key": key, "value": value, **bounds}]}


@pytest.mark.parametrize(
    "changes",
    [
        {"violations.broken": 1},
        {"violations.misrouted": 1},
        {"violations.doubled": 1},
        {"stray_packets": 1},
        {"connections.left_hanging": 1},
        expecting("connections.reset", 1, max=0),
        expecting("connections.young_lost", 1, max=0),
        expecting("connections.moved_survived", 149, min=150),
    ],
)
def test_no_stall_excuses(changes: Tree) -> None:
    assert failures_in(report_with(changes | {"machines.longest_stall_ms": 5000}), {})


@pytest.mark.parametrize(
    "changes",
    [
        {"violations.late": 100},
        {"violations.blackholed": 100},
        {"violations.unanswered": 100},
        {"wrong_refusals": 100},
        {"violations.late": 1, "added_delay_ms.max": 4100},
        {"violations.blackholed": 1, "reset_ms.max": 4100},
        {"violations.unanswered": 1, "setup_ms.max": 4100},
        {"verdict": "void"},
        expecting("net_delay_ms.max", 70, max=50),
    ],
)
def test_only_a_stall_excuses(changes: Tree) -> None:
    assert failures_in(report_with(changes), {})
    assert not failures_in(report_with(changes | {"machines.longest_stall_ms": 150}), {})


@pytest.mark.parametrize(
    "changes",
    [
        {"violations.late": 1} | expecting("added_delay_ms.max", 1135, max=1000),
        {"violations.blackholed": 1},
        {"wrong_refusals": 1} | expecting("connections.refused_calm", 1, max=0),
    ],
)
def test_a_lost_race_is_left_to_the_twin(changes: Tree) -> None:
    assert not failures_in(report_with(changes), {})
