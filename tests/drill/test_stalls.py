"""The watchers on whose word a strict test excuses a wait."""

import os
import signal
import time

import pytest
from stalls import DeadWatcherError, stalls_so_far, watchers, watching_cores


def test_a_watcher_that_cannot_be_woken_sees_a_stall() -> None:
    def is_seen(process: int) -> bool:
        os.kill(process, signal.SIGSTOP)
        began = time.monotonic()
        time.sleep(0.3)
        ended = time.monotonic()
        os.kill(process, signal.SIGCONT)
        return stalls_so_far().during(began, ended) > 0.1

    with watching_cores():
        # One that begins in the moment between two naps goes unseen, which excuses less and not more.
        assert any(is_seen(watchers[0].process.pid) for _ in range(50))
    assert stalls_so_far().during(0, time.monotonic()) == 0


def test_a_dead_watcher_fails_the_test() -> None:
    with pytest.raises(DeadWatcherError), watching_cores():
        watchers[-1].process.kill()
        watchers[-1].process.join()
        time.sleep(0.02)
        with pytest.raises(DeadWatcherError):
            stalls_so_far()
