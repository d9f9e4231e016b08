"""A clock that stands while the machine does, so that a deadline judges the product and not its machine.

A virtual machine's cores are taken away for a tenth of a second now and then. And all network namespaces
share one lock on changes, which another lab's end can hold for half a second. A watcher visits each core in
turn and takes that lock there. That is lenient: a node's own load, or its hold on the lock, stops the clock
too. With STRICT=1 it stands only for the stalls of stalls.py.
"""

import contextlib
import fcntl
import itertools
import math
import multiprocessing
import os
import time
from collections.abc import Iterator

from stalls import STRICT, DeadWatcherError, stalls_so_far, watching_cores

TUNGETIFF = 0x800454D2
BETWEEN_VISITS_S = 0.002
LONGEST_VISIT_S = 0.015
# The nodes suspect each other after a hitch so long, and TCP doubles its timers. Both then count anew.
HITCH_S = 0.1
AFTERMATH_S = 1.5

lost_s = multiprocessing.RawValue("d", 0)
aftermaths_s = multiprocessing.RawValue("d", 0)  # The part of that in which the machine did run.
stands_at = multiprocessing.RawValue("d", math.inf)  # Unless the watcher has made another visit by then.
calm_at = multiprocessing.RawValue("d", 0)  # When the last hitch's aftermath ends.


def running_time() -> float:
    if STRICT:
        now = time.monotonic()
        return now - stalls_so_far().during(0, now)
    return min(stands_at.value, time.monotonic() - lost_s.value)


def excused_s(began: float, ended: float, stood_s: float) -> float:
    """What to take off a wait: the stalls that it met, or leniently all that the clock stood in the test."""
    return stalls_so_far().during(began, ended) if STRICT else stood_s


def visits(parent: int) -> Iterator[None]:
    for core in itertools.cycle(os.sched_getaffinity(0)):
        if os.getppid() != parent:
            return
        os.sched_setaffinity(0, [core])
        time.sleep(BETWEEN_VISITS_S)
        yield


def watch_for_hitches(parent: int) -> None:
    """It takes no lock, since a hitch during a wait for one would go unseen."""
    last = time.monotonic()
    for _ in visits(parent):
        if (now := time.monotonic()) - last > HITCH_S:
            calm_at.value = now + AFTERMATH_S
        last = now


def keep_time(parent: int) -> None:
    tun = os.open("/dev/net/tun", os.O_RDWR)
    last = time.monotonic()
    for _ in visits(parent):
        with contextlib.suppress(OSError):  # It takes the lock before it finds that there is no device.
            fcntl.ioctl(tun, TUNGETIFF, bytes(40))
        now = time.monotonic()
        stalled_s = max(now - last - LONGEST_VISIT_S, 0)
        aftermath_s = now - last - stalled_s if now < calm_at.value else 0
        lost_s.value += stalled_s + aftermath_s
        aftermaths_s.value += aftermath_s
        stands_at.value = now - lost_s.value + LONGEST_VISIT_S
        last = now


def watching() -> contextlib.AbstractContextManager[None]:
    """Outside this, the clock never stands."""
    return watching_cores() if STRICT else watching_leniently()


@contextlib.contextmanager
def watching_leniently() -> Iterator[None]:
    fork = multiprocessing.get_context("fork")
    watchers = [fork.Process(target=job, args=[os.getpid()]) for job in (keep_time, watch_for_hitches)]
    for watcher in watchers:
        watcher.start()
    try:
        yield
        if not all(watcher.is_alive() for watcher in watchers):
            raise DeadWatcherError
    finally:
        for watcher in watchers:
            watcher.kill()
            watcher.join()
        stands_at.value = math.inf


class Stopwatch:
    def __init__(self) -> None:
        self.began_at = time.monotonic()
        self.began_running_at = running_time()

    @property
    def running_s(self) -> float:
        if STRICT:
            now = time.monotonic()
            return now - self.began_at - stalls_so_far().during(self.began_at, now)
        return running_time() - self.began_running_at

    @property
    def stood_s(self) -> float:
        return max(time.monotonic() - self.began_at - self.running_s, 0)

    @property
    def met_hitch(self) -> bool:
        """Or its aftermath."""
        if STRICT:
            return stalls_so_far().explain_suspicion(self.began_at, time.monotonic())
        return self.began_at < calm_at.value or self.stood_s >= HITCH_S


def turns(seconds: float, every_s: float) -> Iterator[None]:
    """For so much running time."""
    stopwatch = Stopwatch()
    while stopwatch.running_s < seconds:
        yield
        time.sleep(every_s)


def for_a_while(seconds: float, every_s: float) -> Iterator[None]:
    """Like turns(), where that is no deadline. Aftermaths add only so much, since hitches may never end."""
    stopwatch, limit_s = Stopwatch(), aftermaths_s.value + AFTERMATH_S + 2 * seconds
    while stopwatch.running_s + max(aftermaths_s.value - limit_s, 0) < seconds:
        yield
        time.sleep(every_s)


def rest(seconds: float) -> None:
    for _ in for_a_while(seconds, 0.01):
        pass
