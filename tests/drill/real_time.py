#!/usr/bin/env python3
"""Runs a drill, and fails it only for what the machine's scheduler cannot have caused.

The scenario's twin (tests/twin) judges each single deadline, in virtual time. Here any wrong answer fails,
and so does anybody left hanging, a crash, a missed floor, one very late player, or many a little late.
Only the scenarios that tests/CMakeLists.txt lists in `with_margins` run so.
"""

import json
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Tree = dict[str, Any]

STATUS_OF = {"held": 0, "broken": 1, "void": 3, "excused": 4}
FEW = 0.01  # Of the attempts. So many may lose a race that no stall explains.
STALL_THAT_DELAYS_ALL_MS = 500
STALL_THAT_REFUSES_ALL_MS = 2000
STALL_THAT_VOIDS_MS = 50
VERY_LATE_MS = 4000  # A client that just misses one try has made its next by then.
# The figures that hold the longest wait, for each kind of missed deadline.
WAITS = {
    "late": ("added_delay_ms", "bystander_delay_ms"),
    "blackholed": ("reset_ms",),
    "unanswered": ("setup_ms",),
}
DEADLINES = ("added_delay_ms.max", "reset_ms.max", "catch_up_ms.max")


@dataclass
class Margins:
    stall_ms: float
    very_late_ms: float
    misses: int
    refusals: int


def margins_of(report: Tree, scenario: Tree) -> Margins:
    stall_ms = max(report["machines"]["longest_stall_ms"], report["lab"]["lateness_ms"]["max"])
    splits = [event for event in scenario.get("event", []) if event["do"] in ("partition", "site_isolate")]
    split_ms = max((event.get("for_ms", 0) for event in splits), default=0)
    attempts = report["setup_ms"]["count"]
    return Margins(
        stall_ms=stall_ms,
        very_late_ms=VERY_LATE_MS + 2 * (split_ms + stall_ms),  # A back-off can double any wait.
        misses=int(attempts * (FEW + stall_ms / STALL_THAT_DELAYS_ALL_MS)),
        refusals=int(attempts * (FEW + stall_ms / STALL_THAT_REFUSES_ALL_MS)),
    )


def ceiling_of(expectation: Tree, margins: Margins) -> float:
    key, stated = expectation["key"], expectation.get("max", float("inf"))
    if key in DEADLINES:
        return max(stated, margins.very_late_ms)
    if "_ms." in key:
        return stated + 2 * margins.stall_ms
    if key.startswith("connections.refused"):
        return stated + margins.refusals
    return stated + margins.misses if key.startswith("excused") else stated


def lenient_ceilings(report: Tree, margins: Margins) -> list[tuple[str, float, float]]:
    violations = report["violations"]
    known = sum(min(issue["count"], issue["max"]) for issue in report["known_issues"])
    ceilings = [
        ("wrong_refusals", report["wrong_refusals"], margins.refusals),
        ("the count of missed deadlines", sum(violations[kind] for kind in WAITS), known + margins.misses),
    ]
    for kind, figures in WAITS.items():
        if violations[kind]:
            ceilings += [(f"{figure}.max", report[figure]["max"], margins.very_late_ms) for figure in figures]
    ceilings += [(each["key"], each["value"], ceiling_of(each, margins)) for each in report["expectations"]]
    return ceilings


def failures_in(report: Tree, scenario: Tree) -> list[str]:
    margins = margins_of(report, scenario)
    violations = report["violations"]
    ceilings = [(f"violations.{kind}", count, 0) for kind, count in violations.items() if kind not in WAITS]
    ceilings += [
        ("stray_packets", report["stray_packets"], 0),
        ("connections.left_hanging", report["connections"]["left_hanging"], 0),
    ]
    ceilings += lenient_ceilings(report, margins)
    floors = [(each["key"], each["value"], each["min"]) for each in report["expectations"] if "min" in each]

    failures = [f"{name} is {value:g}, above {most:g}" for name, value, most in ceilings if value > most]
    failures += [f"{name} is {value:g}, below {least:g}" for name, value, least in floors if value < least]
    if report["verdict"] == "void" and margins.stall_ms < STALL_THAT_VOIDS_MS:
        failures.append(f"the run is void: {report['void_reason']}")
    return failures


def main(program: str, scenario: str, *options: str) -> int:
    stated = tomllib.loads(Path(scenario).read_text())
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "report.json"
        command = [program, "drill", scenario, "--report", path, *options]
        status = subprocess.run(command, check=False).returncode
        if status not in STATUS_OF.values() or not path.exists():
            print(f"FAILED the drill ended with status {status}, and no verdict")
            return 1
        report = json.loads(path.read_text())
    print(margins_of(report, stated))
    failures = failures_in(report, stated)
    for failure in failures:
        print("FAILED", failure)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
