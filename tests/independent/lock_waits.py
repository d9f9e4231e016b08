"""When the lock on changes of the network was taken, which all of a machine's namespaces share.

While another lab holds it, BIRD moves no route and no node starts. A node's own hold on it shows here too,
so such a wait proves nothing either way.
"""

import contextlib
import fcntl
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from running_clock import TUNGETIFF
from stalls import Span

SHORTEST_S = 0.1


@contextlib.contextmanager
def watching_lock() -> Iterator[list[Span]]:
    waits: list[Span] = []
    over = threading.Event()

    def watch() -> None:
        with Path("/dev/net/tun").open("rb") as tun:
            while not over.wait(0.02):
                began = time.monotonic()
                with contextlib.suppress(OSError):  # It takes the lock before it finds no device.
                    fcntl.ioctl(tun, TUNGETIFF, bytes(40))
                if time.monotonic() - began > SHORTEST_S:
                    waits.append((began, time.monotonic()))

    (watcher := threading.Thread(target=watch)).start()
    try:
        yield waits
    finally:
        over.set()
        watcher.join()
