"""Open connections stay in the kernel, and leave it when something is wrong."""

import contextlib
import itertools
import os
import select
import socket
import time

import pytest
from harness import Lab, assert_echoes, read_greeting, wait_until

V4, V6, TCP, UDP = socket.AF_INET, socket.AF_INET6, socket.SOCK_STREAM, socket.SOCK_DGRAM
TOPOLOGY = """
[topology]
sites = 3
forwarders_per_site = 1
backends_per_site = 1
site_rtt_ms = 2
client_rtt_ms = 2
"""
HOST = "backend 1 0"  # The only one that takes players. They come in at site 0.


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with Lab(tmp_path_factory.mktemp("path"), "--bgp", topology=TOPOLOGY) as running:
        for site in (0, 2):
            running.do("backend_drain", site=site, backend=0)
        running.serve_echo([(1, 0)])
        forwarder = running.info["forwarders"][0]
        running.run(
            "router", "ip", "route", "add", running.vips[V4], "via", forwarder["address"], "metric", 1
        )
        running.run(
            "router", "ip", "route", "add", running.vips[V6], "via", link_address(running), "metric", 1
        )
        wait_until(lambda: running.status(forwarder)["hosts_accepting"] == 1, "one host takes players")
        wait_until(lambda: running.status(forwarder)["packet_path"] == "kernel", "the programs are loaded")
        yield running


def link_address(lab):
    return lab.run("forwarder 0 0", "ip", "-6", "-brief", "address", "show", "eth0").split()[2].split("/")[0]


def kernel_packets(lab):
    time.sleep(0.1)  # The nodes collect their programs' counts now and then.
    nodes = (lab.info["forwarders"][0], lab.backend(1, 0))
    return [lab.status(node)["counters"]["kernel_packets"] for node in nodes]


@contextlib.contextmanager
def players(lab, place="client"):
    forwarder = lab.info["forwarders"][0]
    wait_until(lambda: lab.status(forwarder)["hosts_accepting"] == 1, "the host takes players")
    with contextlib.ExitStack() as stack:
        kinds = itertools.product([V4, V6], [TCP, UDP])
        sockets = [stack.enter_context(lab.connect(family, kind, place=place)) for family, kind in kinds]
        for player in sockets:
            if player.type == TCP:
                read_greeting(player)
            for _ in range(3):
                exchange(player)
        yield sockets


def exchange(player):
    player.send(data := os.urandom(101))
    assert player.recv(200) == data


def wait_for_answer(player):
    """For UDP, which may lose some."""
    if player.type == TCP:
        return exchange(player)
    return wait_until(
        lambda: player.send(b"again") and select.select([player], [], [], 0.02)[0] and player.recv(200),
        "an answer",
        patience_s=1,
    )


@pytest.mark.parametrize("place", ["nat-client", "router"], ids=["checksummed", "offloaded"])
def test_every_packet_of_an_open_connection_skips_both_processes(lab, place):
    def all_skip(player):
        """After a false alarm, as on a busy machine, a packet or two take the other path."""
        before = kernel_packets(lab)
        for _ in range(20):
            exchange(player)
        forwarder, host = (b - a for a, b in zip(before, kernel_packets(lab), strict=True))
        return forwarder >= 20 and host >= 40

    with players(lab, place) as sockets:
        for player in sockets:
            wait_until(
                lambda player=player: all_skip(player), "20 exchanges stay in the kernel", patience_s=2
            )


def test_a_download_goes_on_past_what_the_kernel_may_pass_alone(lab):
    with lab.connect(V4) as tcp:
        read_greeting(tcp)
        assert_echoes(tcp, 40 << 20)


def test_a_frozen_agents_kernel_passes_replies_only_until_the_lease_ends(lab):
    with lab.open(V4, UDP, place=HOST) as server, lab.connect(V4, UDP, port=7100) as udp:
        server.bind(("", 7100))
        for _ in range(3):
            udp.send(b"join")
            player = server.recvfrom(100)[1]
            server.sendto(b"welcome", player)
            assert udp.recv(100) == b"welcome"
        with lab.frozen(lab.backend(1, 0)):
            frozen_at = time.monotonic()
            heard = []
            while (sent_at := time.monotonic() - frozen_at) < 1:
                server.sendto(b"%f" % sent_at, player)
                if select.select([udp], [], [], 0.02)[0]:
                    heard.append(float(udp.recv(100)))
        assert 0.5 < max(heard) <= 0.9


def test_a_killed_agents_successor_knows_its_busy_connections(lab):
    with players(lab) as sockets:
        for player in sockets * 20:
            exchange(player)
        before = lab.run(HOST, "tc", "filter", "show", "dev", "eth0", "ingress")
        lab.do("agent_restart", site=1, backend=0, restart_after_ms=0)
        wait_until(
            lambda: lab.run(HOST, "tc", "filter", "show", "dev", "eth0", "ingress") != before, "a new agent"
        )
        for player in sockets:
            wait_for_answer(player)


@pytest.mark.parametrize("place", ["client", "router"], ids=["checksummed", "offloaded"])
def test_a_broken_path_is_gone_round_and_taken_again(lab, place):
    forwarder = lab.info["forwarders"][0]
    port = lab.fabric_port(lab.backend(1, 0), "wan_address")
    rule = f"type filter hook prerouting priority raw; ip saddr {forwarder['address']} udp dport {port} drop;"
    with players(lab, place) as sockets:
        lab.run("router", "nft", f"table inet cut {{ chain in {{ {rule} }}; }}")
        cut_at = time.monotonic()
        for player in sockets:
            wait_for_answer(player)
        assert 0.1 < time.monotonic() - cut_at <= 1
        lab.run("router", "nft", "delete table inet cut")
        before = kernel_packets(lab)[0]
        wait_until(
            lambda: exchange(sockets[0]) or kernel_packets(lab)[0] > before, "the kernel tunnels again"
        )


def test_the_user_space_path_can_be_chosen(lab):
    lab.leave_kernel(0)
    with players(lab) as sockets:
        for player in sockets * 5:
            exchange(player)
    assert kernel_packets(lab)[0] == 0
    assert lab.status(lab.backend(0, 0))["packet_path"] == "user_space"
