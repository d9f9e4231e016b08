"""For a test of a stream that must lose nothing: the moments at which a hitch may rightly have cost it."""

import time

from running_clock import Stopwatch

IN_THE_FABRIC_S = 0.85  # A datagram may wait so long there, and so meet a hitch that comes later.
RUNS_AFTER_S = 0.02  # Until the clock has run so long, a hitch may have begun that has yet to show.


class Hitches:
    def __init__(self) -> None:
        self.spans: list[tuple[float, float]] = []
        self.since = Stopwatch()

    def look(self) -> None:
        """To be called often, since a hitch counts for all the time since the last call."""
        if self.since.met_hitch:
            began = self.since.began_at
            if self.spans and began <= self.spans[-1][1] + RUNS_AFTER_S:
                began = self.spans.pop()[0]
            self.spans.append((began, time.monotonic()))
        if self.since.running_s > RUNS_AFTER_S:
            self.since = Stopwatch()

    def explain(self, at: float, within_s: float = 0) -> bool:
        """Whether that moment lies in a hitch or its aftermath, or so long after."""
        return any(began - IN_THE_FABRIC_S <= at <= ended + within_s for began, ended in self.spans)
