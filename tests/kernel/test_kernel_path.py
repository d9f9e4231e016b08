"""Open connections stay in the kernel, and leave it when something is wrong."""

import contextlib
import json
import os
import re
import select
import socket
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import TUN, Lab, assert_echoes, is_answered, processes_that_mention, read_greeting, wait_until
from one_host import (
    FORWARDER,
    HOST,
    both_ends,
    exchange,
    firewall,
    is_in_kernel,
    kernel_packets,
    one_host_lab,
    players,
)
from running_clock import Stopwatch
from source_checks import at_switch
from stalls import STRICT

V4, V6, TCP, UDP = socket.AF_INET, socket.AF_INET6, socket.SOCK_STREAM, socket.SOCK_DGRAM
IN_KERNEL_WITHIN_S = 2 if STRICT else 20


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with one_host_lab(tmp_path_factory.mktemp("path")) as running:
        yield running


def wait_for_answer(player):
    """For UDP, which may lose some."""
    if player.type == TCP:
        return exchange(player)
    return wait_until(lambda: is_answered(player), "an answer", patience_s=1)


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
            wait_until(lambda player=player: all_skip(player), "it stays in the kernel", IN_KERNEL_WITHIN_S)


def test_a_download_goes_on_past_what_the_kernel_may_pass_alone(lab):
    with lab.connect(V4) as tcp:
        read_greeting(tcp)
        assert_echoes(tcp, 40 << 20)


@contextlib.contextmanager
def udp_flow(lab, replies_only=False):
    """Its two ends, each connected to the other."""
    with lab.open(V4, UDP, place=HOST) as server, lab.connect(V4, UDP, port=7100) as client:
        wait_until(lambda: lab.status(lab.info["forwarders"][0])["hosts_accepting"] == 1, "the host is back")
        server.bind((lab.vips[V4], 7100))
        client.send(b"join")
        server.connect(server.recvfrom(100)[1])
        wait_until(lambda: is_in_kernel(lab, client, server, replies_only), "the kernels carry the flow")
        yield server, client


def has_stopped(node: dict[str, str]) -> bool:
    threads = [Path(f"/proc/{process}/task") for process in processes_that_mention(node["config"])]
    with contextlib.suppress(OSError):  # One is just ending.
        states = [stat.read_text().rpartition(") ")[2][0] for task in threads for stat in task.glob("*/stat")]
        return set(states) <= set("TZX")
    return False


def assert_passes_until_the_lease_ends(
    node: dict[str, str], sender: socket.socket, receiver: socket.socket, lease_s: float
) -> None:
    """For a node that has just been told to stop. No stall can make a packet pass that was sent too late."""
    stopwatch = Stopwatch()
    wait_until(lambda: has_stopped(node), "the node has stopped")
    stopped_at = time.monotonic()
    heard = []
    while (sent_at := time.monotonic() - stopped_at) < lease_s + 0.2:
        sender.send(b"%f" % sent_at)
        with contextlib.suppress(ConnectionRefusedError):  # The verdict on a host that stays away.
            if select.select([receiver], [], [], 0.02)[0]:
                heard.append(float(receiver.recv(100)))
    last_s = max(heard)
    print(f"the last passed after {last_s:.3f} s")
    assert last_s + stopped_at - stopwatch.began_at > lease_s - 0.4 - stopwatch.stood_s
    assert last_s <= lease_s


def test_a_frozen_agents_kernel_that_nobody_asks_passes_replies_only_until_the_lease_ends(lab):
    with (
        udp_flow(lab) as (server, client),
        at_switch(lab, [f"forwarder {site} 0" for site in range(3)], "@th,64,8 & 0xe0 == 0xc0 drop"),
        lab.frozen(lab.backend(1, 0)),
    ):
        assert_passes_until_the_lease_ends(lab.backend(1, 0), server, client, 0.9)


def test_a_frozen_forwarders_kernel_tunnels_only_until_the_lease_ends(lab):
    with udp_flow(lab) as (server, client), lab.frozen(lab.info["forwarders"][0]):
        assert_passes_until_the_lease_ends(lab.info["forwarders"][0], client, server, 0.9)


def test_datagrams_stay_in_the_kernel_for_as_long_as_their_tunnel_fits(lab: Lab) -> None:
    with udp_flow(lab) as (server, client):

        def tunnelled(size: int) -> int:
            before = kernel_packets(lab)[0]
            for _ in range(5):
                client.send(data := os.urandom(size))
                assert server.recv(2000) == data
                time.sleep(0.01)
            return kernel_packets(lab)[0] - before

        wait_until(lambda: tunnelled(1400) == 5, "the longest stay")
        assert tunnelled(1401) == 0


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


@pytest.fixture
def resets_for_agent(lab: Lab) -> Iterator[None]:
    """The kernel leaves a RST without an ACK to the agent, as it does that of a hold which it has not got."""
    with firewall(lab, HOST, "output", "tcp flags == rst | ack tcp flags set rst"):
        yield


@pytest.mark.usefixtures("resets_for_agent")
def test_a_servers_reset_outlasts_its_agents_restart(lab: Lab) -> None:
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(lab.open(V6, place=HOST))
        listener.bind(("::", 7101))
        listener.listen()
        wait_until(lambda: lab.status(lab.info["forwarders"][0])["hosts_accepting"] == 1, "the host is open")
        pairs = []
        for family in (V4, V6):
            client = stack.enter_context(lab.connect(family, port=7101))
            server = listener.accept()[0]
            for sender, receiver in [(client, server), (server, client)] * 3:
                sender.send(b"x")
                receiver.recv(1)
            client.send(b"unread")  # So that the close is a RST.
            pairs.append((client, server))
        time.sleep(1.5)
        with lab.agent_away(1, 0, for_ms=500):
            for _, server in pairs:
                server.send(b"kicked")  # The kernel passes this, unknown to the table.
                server.close()
        for client, _ in pairs:
            closing = select.poll()
            closing.register(client, select.POLLRDHUP)
            assert closing.poll(5000)


@pytest.mark.usefixtures("resets_for_agent")
def test_so_does_that_of_a_connection_which_the_table_takes_for_unused(lab: Lab) -> None:
    """Only the kernel has seen its server's packets, unless a sweep has just come by."""
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(lab.open(V4, place=HOST))
        listener.bind(("", 7102))
        listener.listen()
        wait_until(lambda: lab.status(lab.info["forwarders"][0])["hosts_accepting"] == 1, "the host is open")
        clients, servers = [stack.enter_context(lab.open(V4)) for _ in range(20)], []
        for client in clients:
            client.join((lab.vips[V4], 7102))
            client.send(b"login")
            servers.append(listener.accept()[0])
            servers[-1].recv(1)  # Not all, so that the close is a RST.
        with lab.agent_away(1, 0, for_ms=500):
            for server in servers:
                server.close()
        for client in clients:
            with pytest.raises(ConnectionResetError):
                client.recv(1)


@pytest.mark.usefixtures("resets_for_agent")
def test_so_does_one_that_the_agents_queue_has_no_room_for(lab: Lab) -> None:
    wait_until(lambda: lab.status(lab.info["forwarders"][0])["hosts_accepting"] == 1, "the host is open")
    with both_ends(lab, V4) as (client, server):
        client.send(b"unread")
        server.recv(1)
        time.sleep(0.3)
        lab.run(HOST, "tc", "qdisc", "add", "dev", TUN, "root", "pfifo", "limit", 0)
        server.close()
        lab.run(HOST, "tc", "qdisc", "delete", "dev", TUN, "root")
        client.settimeout(2)
        with pytest.raises(ConnectionResetError):
            client.recv(1)


@contextlib.contextmanager
def at_router(lab, rule, sets=""):
    """The rule is for the forwarder's datagrams to the host."""
    port = lab.fabric_port(lab.backend(1, 0), "wan_address")
    match = f"ip saddr {lab.info['forwarders'][0]['address']} udp dport {port}"
    chain = f"chain in {{ type filter hook prerouting priority raw; {match} {rule}; }};"
    lab.run("router", "nft", f"table inet test {{ {sets} {chain} }}")
    try:
        yield
    finally:
        lab.run("router", "nft", "delete table inet test")


def assert_all_go_on_within_a_second(sockets):
    stopwatch = Stopwatch()
    for player in sockets:
        wait_for_answer(player)
    # TCP doubles its timer for as long as the hitches last, and may then wait as long again.
    assert stopwatch.running_s <= 1 + (stopwatch.stood_s if stopwatch.met_hitch and not STRICT else 0)


def counted(lab, place="router"):
    return int(lab.run(place, "nft", "list table inet test").split("counter packets")[1].split()[0])


@pytest.mark.parametrize("place", ["client", "router"], ids=["checksummed", "offloaded"])
def test_a_broken_path_is_gone_round_and_taken_again(lab, place):
    with players(lab, place) as sockets:
        with at_router(lab, "counter drop"):
            assert_all_go_on_within_a_second(sockets)
            assert counted(lab) > 0
        before = kernel_packets(lab)[0]
        wait_until(
            lambda: exchange(sockets[0]) or kernel_packets(lab)[0] > before, "the kernel tunnels again"
        )


def test_flows_have_source_ports_of_their_own_and_leave_those_that_fail(lab):
    own_port = lab.fabric_port(lab.info["forwarders"][0], "address")
    with_packet = "udp length > 100"

    def ports_seen(sockets):
        for player in sockets:
            exchange(player)
        listing = json.loads(lab.run("router", "nft", "-j", "list set inet test seen"))
        return len(listing["nftables"][1]["set"].get("elem", []))

    with players(lab) as sockets:
        rule = f"udp sport != {own_port} {with_packet} add @seen {{ udp sport }}"
        with at_router(lab, rule, "set seen { type inet_service; flags dynamic; };"):
            wait_until(lambda: ports_seen(sockets) >= 3, "the flows spread")  # One of them may have port 0.
        with at_router(lab, f"udp sport != {own_port} counter drop"):
            for player in sockets[:2]:
                assert_all_go_on_within_a_second([player])
            wait_until(lambda: exchange(sockets[0]) or counted(lab) > 0, "a port was tried")


def test_tunnels_that_the_network_drops_are_left_and_then_cost_no_packet(lab):
    def all_go_by_tunnels(sockets):
        before = kernel_packets(lab)[0]
        for player in sockets:
            exchange(player)
        return kernel_packets(lab)[0] >= before + len(sockets)

    with players(lab) as old:
        wait_until(lambda: all_go_by_tunnels(old), "the kernel tunnels")
        with at_router(lab, "udp checksum 0 counter drop"):
            assert_all_go_on_within_a_second(old)
            with players(lab) as new:
                before, tries = kernel_packets(lab)[0], counted(lab)
                for player in (old + new) * 25:
                    exchange(player)
                    time.sleep(0.01)
                assert kernel_packets(lab)[0] == before
                assert counted(lab) > tries
        wait_until(lambda: all_go_by_tunnels(old), "the kernel tunnels again")


def test_with_xdp_open_connections_skip_netfilter_and_outlive_an_upgrade(lab):
    def program():
        card = lab.run(FORWARDER, "ip", "link", "show", "eth0")
        return re.findall(r"prog/xdp id (\d+) name tunnelling", card)

    def skip_netfilter(sockets):
        before = counted(lab, FORWARDER)
        for player in sockets * 5:
            exchange(player)
        return counted(lab, FORWARDER) == before

    config = Path(lab.info["forwarders"][0]["config"])
    with_tun = config.read_text()
    config.write_text(with_tun.replace("'tun'", "'xdp'\ngeneric = true").replace(f"'{TUN}'", "'eth0'"))
    lab.do("forwarder_crash", site=0, forwarder=0, restart_after_ms=0)
    wait_until(program, "the program is at the card")
    rule = "type filter hook forward priority filter; counter;"
    lab.run(FORWARDER, "nft", f"table inet test {{ chain through {{ {rule} }}; }}")
    with players(lab) as sockets:
        wait_until(lambda: skip_netfilter(sockets), "the card's program takes every packet")
        assert counted(lab, FORWARDER) > 0
        first = program()
        lab.do("forwarder_upgrade", site=0, forwarder=0)
        wait_until(lambda: exchange(sockets[1]) or program() != first, "the successor's program is there")
        wait_until(lambda: skip_netfilter(sockets), "it takes every packet")
    config.write_text(with_tun)


def test_the_user_space_path_can_be_chosen(lab):
    lab.leave_kernel(0)
    with players(lab) as sockets:
        for player in sockets * 5:
            exchange(player)
    assert kernel_packets(lab)[0] == 0
    assert lab.status(lab.backend(0, 0))["packet_path"] == "user_space"


def test_a_dead_agents_kernel_passes_replies_only_until_the_lease_ends(lab):
    """It comes last, since the host stays away."""
    with udp_flow(lab, replies_only=True) as (server, client):
        lab.do("agent_restart", site=1, backend=0, restart_after_ms=60_000)
        assert_passes_until_the_lease_ends(lab.backend(1, 0), server, client, 4.9)
