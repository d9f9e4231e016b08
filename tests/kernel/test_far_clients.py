"""Linux's own TCP, far from its server, loses a write and what follows it as its site is lost."""

import errno
import os
import select
import socket
import threading
import time
from pathlib import Path

import pytest
from gap import FAMILIES, PLACES, PLAYERS_SITE, PORT, Arena, Match, topology
from harness import ECHO_PORT, Lab, processes_that_mention, readable, receive_exactly, wait_until
from running_clock import turns
from stalls import STRICT

# With 260 ms between the sites, or a router of 280 ms, the second is often missed: journal/stolen-cores.md.
SITE_RTT_MS = 130
ACCESS_RTT_MS = 155
WAY_S = (SITE_RTT_MS + ACCESS_RTT_MS) / 2000
ABSENCE_ALLOWED_S = 5
FAR = topology(150, ACCESS_RTT_MS + SITE_RTT_MS // 2, True, site_rtt_ms=SITE_RTT_MS)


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


def join_at_once(arena: Arena, count: int) -> tuple[list[socket.socket], list[socket.socket]]:
    """The clients, and their servers in any order. A fabric refuses some while its machine stands still."""
    for listener in arena.listeners:
        listener.listen(count)
    clients: list[socket.socket] = []
    for _ in range(10):
        trying = [arena.lab.open(FAMILIES[number % 2]) for number in range(count - len(clients))]
        for client in trying:
            client.setblocking(False)
            client.connect_ex((arena.lab.vips[client.family], PORT))
        for client in trying:
            assert select.select([], [client], [], 60)[1], "it was neither accepted nor refused"
            error = client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
            assert error == 0 or (error == errno.ECONNREFUSED and not STRICT)
            if error == 0:
                clients.append(client)
            else:
                print("a client was refused")
    assert len(clients) == count
    return clients, [readable(arena.listeners, 10)[0].accept()[0] for _ in clients]


def lose_site(lab: Lab) -> threading.Thread:
    """Returns as its forwarder ends. The command itself may outlast the router's gap."""
    ending = os.pidfd_open(processes_that_mention(lab.info["forwarders"][PLAYERS_SITE]["config"])[0])
    loss = threading.Thread(target=lab.do, args=["site_down"], kwargs={"site": PLAYERS_SITE})
    loss.start()
    assert select.select([ending], [], [], 60)[0]
    os.close(ending)
    return loss


def test_two_lost_segments_arrive_whole(tmp_path: Path) -> None:
    with Lab(tmp_path, topology=FAR) as lab:
        matches = join_all(Arena(lab))
        closing = matches[::2]
        crowd = threading.Thread(target=keep_busy, args=[lab, [lab.open(socket.AF_INET) for _ in range(900)]])
        crowd.start()
        time.sleep(2.4)
        loss = lose_site(lab)
        began = time.monotonic()
        for match in matches:
            client = match.client.connection
            client.sendall(b"first")
            client.shutdown(socket.SHUT_WR) if match in closing else client.sendall(b"second")
        for match in matches:
            server = match.server.connection
            server.settimeout(10)
            assert receive_exactly(server, 5) == b"first"
            assert server.recv(1) == b"" if match in closing else receive_exactly(server, 6) == b"second"
        added_s = time.monotonic() - began - WAY_S
        crowd.join()
        loss.join()
    print(f"added delay: {added_s:.3f} s")


def test_an_agent_that_dies_leaves_no_window_shut(tmp_path: Path) -> None:
    """The clients are idle, so no server's answer opens it. Those that serve as canaries keep theirs."""
    with Lab(tmp_path, topology=topology(150, 90, True, site_rtt_ms=140)) as lab:
        clients, servers = join_at_once(Arena(lab), 240)
        hosts = [lab.backend(site, 0) for site in (1, 2)]
        lab.do("site_down", site=PLAYERS_SITE)
        for _ in turns(2, 0.01):
            if not all(map(peers_window, clients)):
                break
        left_at = time.monotonic()
        with lab.frozen(hosts[0]), lab.frozen(hosts[1]):
            time.sleep(2 * WAY_S)
            shut = [client for client in clients if peers_window(client) == 0]
            print(f"{len(shut)} of {len(clients)} windows were shut")
            assert shut or not STRICT
            for host in hosts:
                lab.take_agent_away(host["site"], 0, for_ms=0)
        for host in hosts:
            lab.wait_for_agent(host["site"], 0)
        if not STRICT and time.monotonic() - left_at > ABSENCE_ALLOWED_S:
            pytest.skip("the agents were away for so long that their clients are owed a reset")
        wait_until(lambda: all(map(peers_window, clients)), "open windows")
        for client in clients:
            client.sendall(b"on")
        for server in servers:
            server.settimeout(10)
            assert receive_exactly(server, 2) == b"on"


def peers_window(connection: socket.socket) -> int:
    snd_wnd_at = 228
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, snd_wnd_at + 4)
    return int.from_bytes(info[snd_wnd_at:], "little")
