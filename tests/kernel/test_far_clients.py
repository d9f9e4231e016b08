"""Linux's own TCP, far from its server, loses a write and what follows it as its site is lost."""

import socket
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from gap import FAMILIES, PLACES, PLAYERS_SITE, Arena, Match, topology
from harness import ECHO_PORT, Lab, receive_exactly, wait_until
from stalls import STRICT

SITE_RTT_MS = 260
ACCESS_RTT_MS = 20
WAY_S = (SITE_RTT_MS + ACCESS_RTT_MS) / 2000
FAR = topology(280, ACCESS_RTT_MS + SITE_RTT_MS // 2, True, site_rtt_ms=SITE_RTT_MS)


def counted(lab: Lab, kind: str, name: str, cause: str) -> int:
    nodes = [node for node in lab.info[kind] if node["site"] != PLAYERS_SITE]
    return sum(lab.status(node)["counters"][name][cause] for node in nodes)


def keep_busy(lab: Lab, sockets: list[socket.socket]) -> None:
    """An agent notices a site's silence only among many new connections."""
    for one in sockets:
        one.setblocking(False)
        one.connect_ex((lab.vips[one.family], ECHO_PORT))
        time.sleep(0.003)


def join_all(arena: Arena) -> list[Match]:
    """Each has had an answer, so the kernel has its connection."""
    matches = [arena.join("quiet", place, family) for place in PLACES for family in FAMILIES for _ in "ab"]
    for match in matches:
        match.client.connection.sendall(b"0")
    for match in matches:
        assert receive_exactly(match.server.connection, 1) == b"0"
    return matches


def close(connection: socket.socket) -> None:
    connection.shutdown(socket.SHUT_WR)


def write(connection: socket.socket) -> None:
    connection.sendall(b"second")


@pytest.mark.parametrize(("then", "expected"), [(close, b"first"), (write, b"firstsecond")])
def test_two_lost_segments_arrive_whole(
    tmp_path: Path, then: Callable[[socket.socket], None], expected: bytes
) -> None:
    """A busy machine hides the site's silence, so only a strict run demands the SACK and the second."""
    with Lab(tmp_path, topology=FAR) as lab:
        matches = join_all(Arena(lab))
        crowd = threading.Thread(target=keep_busy, args=[lab, [lab.open(socket.AF_INET) for _ in range(900)]])
        crowd.start()
        time.sleep(2.4)
        lab.do("site_down", site=PLAYERS_SITE)
        began = time.monotonic()
        for match in matches:
            match.client.connection.sendall(b"first")
            then(match.client.connection)
        for match in matches:
            match.server.connection.settimeout(10)
            assert receive_exactly(match.server.connection, len(expected)) == expected
            assert then is write or match.server.connection.recv(1) == b""
        added_s = time.monotonic() - began - WAY_S
        crowd.join()
        sacks = counted(lab, "forwarders", "early_sacks", "sent")
    print(f"added delay: {added_s:.3f} s, with {sacks} early SACKs")
    assert not STRICT or (sacks >= len(matches) and added_s <= 1)


@pytest.mark.skipif(not STRICT, reason="a busy machine shuts no window, and may start an agent too late")
def test_an_agent_that_dies_leaves_no_window_shut(tmp_path: Path) -> None:
    with Lab(tmp_path, topology=FAR) as lab:
        matches = join_all(Arena(lab))
        lab.do("site_down", site=PLAYERS_SITE)
        clients = [match.client.connection for match in matches]
        for client in clients:
            client.sendall(b"lost")
        shut: set[socket.socket] = set()
        ends = time.monotonic() + 2
        while len(shut) < len(clients) and time.monotonic() < ends:
            shut |= {client for client in clients if peers_window(client) == 0}
            time.sleep(0.01)
        assert len(shut) == len(clients)
        for site in (1, 2):
            lab.do("agent_restart", site=site, backend=0, restart_after_ms=0)
        wait_until(lambda: all(peers_window(client) for client in clients), "open windows")
        for match in matches:
            match.client.connection.sendall(b"on")
            assert receive_exactly(match.server.connection, 6) == b"loston"


def peers_window(connection: socket.socket) -> int:
    snd_wnd_at = 228
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, snd_wnd_at + 4)
    return int.from_bytes(info[snd_wnd_at:], "little")
