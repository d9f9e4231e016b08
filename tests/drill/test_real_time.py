"""What fails a drill in real time, and what is left to its twin."""

import pytest
from real_time import failures_in
from stalls import Span, Stalls
from strict_judge import StrictJudge, Tree, Wait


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


def fails_strictly(changes: Tree, waits: list[Wait], *by_core: list[Span]) -> bool:
    """The drill's own word on stalls must count for nothing."""
    report = report_with(changes | {"machines.longest_stall_ms": 5000})
    return bool(failures_in(report, {}, StrictJudge(report, waits, Stalls(list(by_core)))))


@pytest.mark.parametrize(
    ("changes", "wait"),
    [
        ({"violations.late": 1}, Wait(1, "violations.late", 10, 11.15, usual_s=0.05)),
        ({"violations.blackholed": 1}, Wait(1, "violations.blackholed", 10, 12.1)),
        ({"violations.unanswered": 1}, Wait(1, "violations.unanswered", 10, 12.1)),
        (expecting("setup_ms.max", 600, max=500), Wait(1, "setup_ms", 10, 10.6)),
        (expecting("added_delay_ms.max", 1100, max=1000), Wait(1, "added_delay_ms", 10, 11.1)),
    ],
)
def test_strictly_a_wait_gains_only_the_stalls_that_it_met(changes: Tree, wait: Wait) -> None:
    """Each is 100 ms too long."""
    assert not fails_strictly(changes, [wait], [(10.1, 10.16), (10.3, 10.36)])
    assert fails_strictly(changes, [wait])
    assert fails_strictly(changes, [wait], [(10.1, 10.19)])
    assert fails_strictly(changes, [wait], [(5, 10.05), (13, 20)])
    assert fails_strictly(changes, [wait], [(10.1, 10.16)], [(10.3, 10.36)])
    assert fails_strictly(changes, [], [(0, 20)])
    assert fails_strictly(changes, [wait, Wait(wait.conn, wait.figure, 30, 33)], [(0, 20)])


def test_strictly_a_refusal_needs_a_long_stall_beside_it() -> None:
    changes = {"wrong_refusals": 1} | expecting("connections.refused_calm", 1, max=0)
    waits = [Wait(1, f"connections.refused_{kind}", 10, 10.1) for kind in ("calm", "needlessly")]
    assert not fails_strictly(changes, waits, [(9.6, 9.8)])
    assert fails_strictly(changes | {"wrong_refusals": 2}, waits, [(9.6, 9.8)])
    assert fails_strictly(changes, waits, [(5, 8), (10, 10.05), (10.2, 12)])


@pytest.mark.parametrize(("missed", "known", "fails"), [(3, 3, 0), (4, 3, 1), (6, 6, 1), (0, 0, 1)])
def test_strictly_a_known_issue_covers_only_its_own(missed: int, known: int, fails: int) -> None:
    issues = [{"test": "KnownIssue.Any", "count": known, "min": 1, "max": 5}]
    assert fails_strictly({"violations.blackholed": missed, "known_issues": issues}, []) == fails


def test_strictly_a_void_run_is_no_pass() -> None:
    assert not fails_strictly({}, [], [(0, 20)])
    assert fails_strictly({"verdict": "void"}, [], [(0, 20)])
