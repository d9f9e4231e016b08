"""When the machine took a core away, so that a strict test can take just that off a wait.

A real-time process on each core sleeps, and notes how late it wakes. The time that it then spends in the
kernel's run queue does not count. So neither a node's load nor its system calls can pass for a stall.
"""

import contextlib
import ctypes
import multiprocessing
import os
import time
from collections.abc import Iterator

STRICT = os.environ.get("STRICT") == "1"  # See "Tests and real time" in docs/internals/testing.md.

NAP_S = 0.005
SHORTEST_STALL_S = 0.01
MOST_STALLS = 4096  # On one core. Later ones excuse nothing.
PATIENCE_S = 10
ABOVE_THE_LABS_PRIORITY = 2
SUSPICIOUS_S = 0.1  # Nodes may suspect each other after a stall so long...
SUSPECTED_FOR_S = 1  # ...and have heard each other again within this.

Span = tuple[float, float]  # By time.monotonic().


class DeadWatcherError(Exception):
    pass


class Notes(ctypes.Structure):
    _fields_ = (
        ("woke_at", ctypes.c_double),
        ("count", ctypes.c_int),
        ("stalls", ctypes.c_double * 2 * MOST_STALLS),
    )


class CoreWatcher:
    def __init__(self, core: int) -> None:
        self.notes = multiprocessing.RawValue(Notes)
        fork = multiprocessing.get_context("fork")
        self.process = fork.Process(target=self.watch, args=[core, os.getpid()], daemon=True)
        self.process.start()

    def watch(self, core: int, parent: int) -> None:
        os.sched_setaffinity(0, [core])
        with contextlib.suppress(PermissionError):  # It then queues for longer, and so sees fewer stalls.
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(ABOVE_THE_LABS_PRIORITY))
        statistics = os.open("/proc/self/schedstat", os.O_RDONLY)

        def queued_s() -> float:
            return int(os.pread(statistics, 100, 0).split()[1]) / 1e9

        notes = self.notes
        while os.getppid() == parent:
            before_s = queued_s()
            due = time.monotonic() + NAP_S
            time.sleep(NAP_S)
            woke_at = time.monotonic()
            roused_at = woke_at - (queued_s() - before_s)
            if roused_at - due >= SHORTEST_STALL_S and notes.count < MOST_STALLS:
                notes.stalls[notes.count][:] = due, roused_at
                notes.count += 1
            notes.woke_at = woke_at

    def stalls_until(self, asked_at: float) -> list[Span]:
        while self.notes.woke_at + NAP_S + SHORTEST_STALL_S < asked_at:
            if not self.process.is_alive() or time.monotonic() > asked_at + PATIENCE_S:
                raise DeadWatcherError
            time.sleep(0.001)
        return [(began, ended) for began, ended in self.notes.stalls[: self.notes.count]]


watchers: list[CoreWatcher] = []


class Stalls:
    def __init__(self, by_core: list[list[Span]]) -> None:
        self.by_core = by_core

    def during(self, began: float, ended: float) -> float:
        """For how long the worst core was away in that time."""
        overlaps = (
            sum(max(min(end, ended) - max(start, began), 0) for start, end in core) for core in self.by_core
        )
        return max(overlaps, default=0)

    def explain_suspicion(self, began: float, ended: float) -> bool:
        """Whether a node may have had cause, in that time, to doubt another and refuse a player."""
        return any(
            end - start >= SUSPICIOUS_S and start <= ended and began <= end + SUSPECTED_FOR_S
            for core in self.by_core
            for start, end in core
        )


def stalls_so_far() -> Stalls:
    now = time.monotonic()
    return Stalls([watcher.stalls_until(now) for watcher in watchers])


def net_s(began: float, ended: float) -> float:
    """A wait, less the stalls that overlap it."""
    return ended - began - stalls_so_far().during(began, ended)


def worst_added_s(waits: list[Span]) -> float:
    """By how much the longest of a connection's net waits exceeds its shortest wait."""
    stalls = stalls_so_far()
    usual_s = min(ended - began for began, ended in waits)
    return max(ended - began - stalls.during(began, ended) for began, ended in waits) - usual_s


@contextlib.contextmanager
def watching_cores() -> Iterator[None]:
    """Outside this, there are no stalls."""
    watchers.extend(CoreWatcher(core) for core in os.sched_getaffinity(0))
    try:
        stalls_so_far()
        yield
        if not all(watcher.process.is_alive() for watcher in watchers):
            raise DeadWatcherError
    finally:
        for watcher in watchers:
            watcher.process.kill()
            watcher.process.join()
        watchers.clear()


def watching_if_strict() -> contextlib.AbstractContextManager[None]:
    return watching_cores() if STRICT else contextlib.nullcontext()
