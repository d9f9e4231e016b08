"""A real client's first answer, with and without a map of the players' networks."""

import socket
import statistics
import time
from collections.abc import Callable
from pathlib import Path

from harness import ECHO_PORT, Lab
from running_clock import running_time

FAR_MS = 160
# The players come in at the first site, which has one neighbour. Three other sites lie together far away, so
# three shards in five have no voter in the players' region.
WORLD = f"""
[topology]
sites = 5
forwarders_per_site = 1
backends_per_site = 1
site_rtt_ms = {[[0 if a == b else 4 if (a < 2) == (b < 2) else FAR_MS for b in range(5)] for a in range(5)]}
site_share = [1000000, 1, 1, 1, 1]
client_rtt_ms = 2
placement = "nearest"
copies = 3
"""


def first_answer_ms(lab: Lab, family: int, kind: int, clock: Callable[[], float]) -> float:
    with lab.open(family, kind) as player:
        began = clock()
        try:
            player.connect((lab.vips[family], ECHO_PORT))
            if kind == socket.SOCK_DGRAM:
                player.send(b"hello")
                assert player.recv(100) == b"hello"
        except (ConnectionRefusedError, TimeoutError):  # A machine that stands still can cause these.
            return float("inf")
        return (clock() - began) * 1000


def first_answers_ms(folder: Path, topology: str, clock: Callable[[], float]) -> list[float]:
    folder.mkdir()
    with Lab(folder, topology=topology) as lab:
        lab.serve_echo([(0, 0), (1, 0)])
        return [
            first_answer_ms(lab, family, kind, clock)
            for family in [socket.AF_INET, socket.AF_INET6] * 12
            for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM)
        ]


def test_with_a_map_a_player_waits_for_no_far_site(tmp_path: Path) -> None:
    # A standstill of the machine must not shorten the first waits, nor lengthen the second.
    plain = first_answers_ms(tmp_path / "plain", WORLD, time.monotonic)
    mapped = first_answers_ms(tmp_path / "mapped", WORLD + "network_map = true\n", running_time)
    print(f"medians: {statistics.median(plain):.0f} ms with no map, {statistics.median(mapped):.0f} with one")
    # With no map 29 of the 48 are due to be slow, and fewer than 14 once in 250,000 runs.
    assert sum(wait >= FAR_MS for wait in plain) >= 14, plain
    assert sum(wait >= FAR_MS for wait in mapped) < 14, mapped
