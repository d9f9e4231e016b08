"""The promised second, for the kernel's own TCP behind a router that is slow to leave a lost site.

Each deadline is the promise's own, and a wait gains only the stalls that overlap it. So it runs alone.
"""

import select
import socket
import time
from pathlib import Path

import pytest
from gap import FAMILIES, GAP_MS, PLACES, PLAYERS_SITE, RTT_MS, Arena, topology, worst_net_delay_s
from harness import Lab, receive_exactly
from stalls import net_s

pytestmark = pytest.mark.usefixtures("watched_cores")

SO_SNDBUFFORCE = 32


def test_a_slow_router_costs_under_a_second_with_the_nudge(tmp_path: Path) -> None:
    """It costs about 0.94 s. test_nudge.py has the control, and NudgerTest the exact times of the nudges."""
    with Lab(tmp_path, topology=topology(GAP_MS, RTT_MS, True)) as lab:
        arena = Arena(lab)
        matches = arena.join_every_kind(2)
        arena.play(matches)
        assert arena.nudges() > 0
    assert [match for match in matches if match.client.error or match.server.error] == []
    worst_s, worst_net_s = max(match.added_delay_s for match in matches), worst_net_delay_s(matches)
    print(f"worst added delay: {worst_s:.3f} s, and {worst_net_s:.3f} s without stalls")
    assert worst_s > GAP_MS / 1000
    assert worst_net_s <= 1


def test_a_window_that_reopens_in_a_gap_costs_under_a_second(tmp_path: Path) -> None:
    size = 400_000
    with Lab(tmp_path, topology=topology(300, RTT_MS, True)) as lab:
        arena = Arena(lab)
        matches = [arena.join("quiet", place, family) for place in PLACES for family in FAMILIES]
        for match in matches:
            match.server.connection.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 20)
            match.server.connection.sendall(bytes(size))
        time.sleep(4.5)  # The servers' next probes of the shut windows are then about 3 s away.
        lab.do("site_down", site=PLAYERS_SITE)
        time.sleep(0.02)
        began = time.monotonic()
        left = {match.client.connection: size - len(match.client.connection.recv(size)) for match in matches}
        assert all(left.values()), "a window never shut"
        for connection in left:
            assert select.select([connection], [], [], 10)[0]
        stall_s = net_s(began, time.monotonic())
        for connection, rest in left.items():
            assert receive_exactly(connection, rest) == bytes(rest)
    print(f"stall: {stall_s:.3f} s")
    assert stall_s <= 1


def test_a_young_far_connection_is_under_a_second_late(tmp_path: Path) -> None:
    """Its first write is lost. A second write just before its timeout can make Linux wait for another."""
    with Lab(tmp_path, topology=topology(300, 220, True, site_rtt_ms=60)) as lab:
        arena = Arena(lab)
        matches = [arena.join("quiet") for _ in range(12)]
        control = arena.join("quiet")  # It writes only once.
        time.sleep(0.5)
        lab.do("site_down", site=PLAYERS_SITE)
        began = time.monotonic()
        for match in [control, *matches]:
            match.client.connection.sendall(b"1")
        for number, match in enumerate(matches):
            time.sleep(max(began + 0.4 + 0.025 * number - time.monotonic(), 0))
            match.client.connection.sendall(b"2")
        assert receive_exactly(control.server.connection, 1) == b"1"
        control_at = time.monotonic()
        for match in matches:
            assert receive_exactly(match.server.connection, 2) == b"12"
        last_at = time.monotonic()
    way_s = 0.2
    control_s, added_s = control_at - began - way_s, net_s(began, last_at) - way_s
    print(f"added delay: {added_s:.3f} s, and {control_s:.3f} s with one write")
    assert control_s > 0.3
    assert added_s <= 1
