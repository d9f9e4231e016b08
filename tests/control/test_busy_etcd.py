"""A proxy before etcd may put requests off, and say for how long."""

import itertools
import threading
import time

from etcd_link import EtcdLink, behind_a_link
from loopback_fabric import Fabric, eventually

PAUSE_S = 2
BUSY = b"HTTP/1.1 429 Too Many Requests\r\nRetry-After: %d\r\nContent-Length: 0\r\n\r\n" % PAUSE_S


def put_off(link: EtcdLink, words: bytes, count: int) -> list[float]:
    """The next requests that have these words. Their times are added to the list."""
    times: list[float] = []
    lock = threading.Lock()

    def answer(request: bytes) -> bytes | None:
        with lock:
            if words not in request or len(times) == count:
                return None
            times.append(time.monotonic())
            return BUSY

    link.own_answer = answer
    return times


def test_a_command_waits_as_long_as_it_is_told(fabric: Fabric) -> None:
    """A copy and a question about the leader may have left before the first answer."""
    times: list[float] = []

    def answer(request: bytes) -> bytes | None:
        if b"POST" not in request or (times and time.monotonic() > times[0] + PAUSE_S):
            return None
        times.append(time.monotonic())
        return BUSY

    behind_a_link(fabric, "west-forwarder").own_answer = answer
    fabric.run("block", "add", "10.0.0.0/8")
    assert 1 <= len(times) <= 3


def test_so_does_a_watch(files: Fabric) -> None:
    times = put_off(behind_a_link(files, "east-forwarder"), b"/v3/watch", 3)
    files.start_all()
    eventually(lambda: len(times) == 3)
    assert min(later - earlier for earlier, later in itertools.pairwise(times)) > PAUSE_S - 0.1
    files.run("site", "drain", "east", "--force")
    eventually(lambda: files.status("east-forwarder")["draining"])
