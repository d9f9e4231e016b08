"""Holds a drill to every limit of its promises and its scenario, less the stalls that each wait met."""

import collections
import csv
import math
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from stalls import Stalls

Tree = dict[str, Any]

PROMISED_S = {"violations.late": 1, "violations.blackholed": 2, "violations.unanswered": 2}
# The history has every wait of these figures that is longer than so many milliseconds.
LISTED_ABOVE_MS = {"setup_ms": 0, "reset_ms": 0, "added_delay_ms": 1000}
SHARE_ABOVE = {"max": 0, "p999": 0.001, "p99": 0.01, "p50": 0.5}


@dataclass
class Wait:
    conn: int
    figure: str
    began: float
    ended: float
    usual_s: float = 0

    @property
    def added_s(self) -> float:
        return self.ended - self.began - self.usual_s


def read_waits(history: Path) -> list[Wait]:
    """Of every machine's history in that folder."""
    suspended_s = time.clock_gettime(time.CLOCK_BOOTTIME) - time.monotonic()
    paths = list(history.rglob("waits.csv"))
    assert paths, f"{history} has no history"
    return [
        Wait(
            int(row["conn"]),
            row["figure"],
            int(row["from_us"]) / 1e6 - suspended_s,
            int(row["to_us"]) / 1e6 - suspended_s,
            int(row["usual_us"]) / 1e6,
        )
        for path in paths
        for row in csv.DictReader(path.read_text().splitlines())
    ]


class StrictJudge:
    """It starts from the report, so a wait that the history lacks is not excused."""

    def __init__(self, report: Tree, waits: list[Wait], stalls: Stalls) -> None:
        self.report = report
        self.stalls = stalls
        self.waits = collections.defaultdict(list)
        for wait in waits:
            self.waits[wait.figure].append(wait)

    def ceilings(self) -> list[tuple[str, float, float]]:
        """The name, value and limit of each figure that a stall can raise."""
        report, issues = self.report, self.report["known_issues"]
        missed = sum(report["violations"][figure.partition(".")[2]] for figure in PROMISED_S)
        allowed = sum(issue["count"] for issue in issues) + sum(map(self.count_explained, PROMISED_S))
        needless = "connections.refused_needlessly"
        return [
            ("the count of missed deadlines", missed, allowed),
            ("wrong_refusals", report["wrong_refusals"], self.count_explained(needless)),
            *((issue["test"], issue["count"], issue["max"]) for issue in issues),
            *((each["key"], each["value"], self.ceiling_of(each)) for each in report["expectations"]),
        ]

    def ceiling_of(self, expectation: Tree) -> float:
        key, stated = expectation["key"], expectation.get("max", math.inf)
        figure, _, quantile = key.partition(".")
        if quantile not in SHARE_ABOVE or figure not in LISTED_ABOVE_MS or stated < LISTED_ABOVE_MS[figure]:
            return stated + self.count_explained(key)
        above = [wait for wait in self.waits[figure] if wait.added_s > stated / 1000]
        still_above = sum(self.net_s(wait) > stated / 1000 for wait in above)
        is_explained = len(above) > still_above <= SHARE_ABOVE[quantile] * len(self.waits[figure])
        return math.inf if is_explained else stated

    def count_explained(self, figure: str) -> int:
        """The connections that the figure would not count, but for stalls."""
        waits = self.waits[figure]
        unexplained = {wait.conn for wait in waits if not self.is_explained(wait)}
        return len({wait.conn for wait in waits} - unexplained)

    def is_explained(self, wait: Wait) -> bool:
        if wait.figure.startswith("connections.refused"):
            return self.stalls.explain_suspicion(wait.began, wait.ended)
        return wait.figure in PROMISED_S and self.net_s(wait) <= PROMISED_S[wait.figure] < wait.added_s

    def net_s(self, wait: Wait) -> float:
        return wait.added_s - self.stalls.during(wait.began, wait.ended)
