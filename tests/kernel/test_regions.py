"""A real client's first answer, before and after the fabric learns and applies a map of networks."""

import json
import socket
import statistics
import time
from collections.abc import Callable
from pathlib import Path

from harness import ECHO_PORT, PROGRAM, Lab, assert_echoes, read_greeting, wait_until
from running_clock import running_time
from stalls import STRICT

FAMILIES = [socket.AF_INET, socket.AF_INET6]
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


def first_answers_ms(lab: Lab, clock: Callable[[], float]) -> list[float]:
    return [
        first_answer_ms(lab, family, kind, clock)
        for family in FAMILIES * 12
        for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM)
    ]


def test_a_learnt_map_comes_into_force_and_a_player_then_waits_for_no_far_site(tmp_path: Path) -> None:
    with Lab(tmp_path, topology=WORLD) as lab:
        lab.serve_echo([(0, 0), (1, 0)])
        # A standstill of the machine must not shorten the first waits, nor lengthen the second.
        plain = first_answers_ms(lab, time.monotonic)
        players = [lab.connect(family) for family in FAMILIES * 4]
        for player in players:
            read_greeting(player)
        file, config = tmp_path / "networks.txt", ("--config", lab.info["config"])
        learnt = json.loads(lab.run("router", PROGRAM, "networks", "learn", file, "--json", *config))
        assert (learnt["networks"], learnt["at_usual_site"]) == (len(FAMILIES), 1)
        applying = lab.start("router", PROGRAM, "networks", "apply", file, *config)
        moving = []
        while applying.poll() is None:
            moving.append(first_answer_ms(lab, socket.AF_INET, socket.SOCK_STREAM, time.monotonic))
            assert_echoes(players[len(moving) % len(players)], 100)
            time.sleep(0.05)
        assert "It is in force" in str(applying.stdout.read())
        wait_until(lambda: lab.forwarder_statuses(0)[0]["panels_in_place"], "the panels are in place")
        mapped = first_answers_ms(lab, running_time)
        for player in players:
            assert_echoes(player, 100)
            player.close()
    print("medians before, during and after:", [round(statistics.median(w)) for w in (plain, moving, mapped)])
    # With no map 29 of the 48 are due to be slow, and fewer than 14 once in 250,000 runs.
    assert sum(wait >= FAR_MS for wait in plain) >= 14, plain
    assert sum(wait >= FAR_MS for wait in mapped) < 14, mapped
    assert not STRICT or float("inf") not in moving
