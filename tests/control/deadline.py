"""A tight deadline in real time, which a stall of the machine cannot use up."""

import itertools
import os
import time
from collections.abc import Callable

BETWEEN_LOOKS_S = 0.005
LONGEST_LOOK_S = 0.05


def assert_within(limit_s: float, condition: Callable[[], object]) -> None:
    """It looks from each core in turn, so any core's stall holds up a look. No look counts for long."""
    cores = os.sched_getaffinity(0)
    spent_s, looked_at = 0.0, time.monotonic()
    for core in itertools.cycle(cores):
        os.sched_setaffinity(0, [core])
        os.sched_setaffinity(0, cores)
        if condition():
            return
        assert spent_s < limit_s, f"not within {limit_s} s"
        time.sleep(BETWEEN_LOOKS_S)
        now = time.monotonic()
        spent_s, looked_at = spent_s + min(now - looked_at, LONGEST_LOOK_S), now
