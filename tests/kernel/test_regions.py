"""A real client's first answer, with and without a map of the players' networks."""

import socket
import statistics
from pathlib import Path

from harness import ECHO_PORT, Lab
from running_clock import Stopwatch

FAR_MS = 300
# The players come in at the first site, which has one near neighbour.
WORLD = f"""
[topology]
sites = 7
forwarders_per_site = 1
backends_per_site = 1
site_rtt_ms = {[[0 if a == b else 10 if a + b == 1 else FAR_MS for b in range(7)] for a in range(7)]}
site_share = [1000000, 1, 1, 1, 1, 1, 1]
client_rtt_ms = 10
placement = "nearest"
copies = 3
"""


def first_answer_ms(lab: Lab, family: int, kind: int) -> float:
    with lab.open(family, kind) as player:
        stopwatch = Stopwatch()
        player.connect((lab.vips[family], ECHO_PORT))
        if kind == socket.SOCK_DGRAM:
            player.send(b"hello")
            assert player.recv(100) == b"hello"
        return float(stopwatch.running_s * 1000)


def quartiles_ms(folder: Path, topology: str) -> dict[str, list[float]]:
    folder.mkdir()
    with Lab(folder, topology=topology) as lab:
        lab.serve_echo([(0, 0)])
        return {
            kind.name: statistics.quantiles(
                first_answer_ms(lab, family, kind) for family in [socket.AF_INET, socket.AF_INET6] * 20
            )
            for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM)
        }


def test_with_a_map_a_player_waits_for_no_far_site(tmp_path: Path) -> None:
    plain = quartiles_ms(tmp_path / "plain", WORLD)
    mapped = quartiles_ms(tmp_path / "mapped", WORLD + "network_map = true\n")
    print(f"the first answer's quartiles in ms: {plain} with no map, and {mapped} with one")
    assert all(upper > FAR_MS for _, _, upper in plain.values())
    assert all(upper < FAR_MS / 2 for _, _, upper in mapped.values())
