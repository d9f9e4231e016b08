"""A game server's host as operators keep it: with NAT, containers and a firewall."""

import contextlib
import json
import os
import select
import socket
import struct
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import ECHO_PORT, TUN, Lab, assert_echoes, let_nodes_look, read_greeting, readable, wait_until
from running_clock import rest
from strict_host import (
    HOST,
    OWN_PORT,
    PORTS,
    TCP,
    UDP,
    UDP_TIMEOUT,
    V4,
    V6,
    agent_status,
    assert_go_on,
    both_families,
    every_nat,
    exchange,
    flush_conntrack,
    open_server,
    own_address,
    players,
    restart_agent,
    shell,
    strict_host_lab,
    wait_for_hosts,
)


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with strict_host_lab(tmp_path_factory.mktemp("host")) as running:
        yield running


@both_families
@every_nat
def test_a_large_transfer_passes_the_hosts_nat(lab, family, port):
    with lab.connect(family, place="nat-client", port=port) as tcp:
        read_greeting(tcp)
        assert_echoes(tcp, 3 << 20)


@both_families
@every_nat
def test_datagrams_and_their_fragments_pass_the_hosts_nat(lab, family, port):
    with lab.connect(family, UDP, port=port) as udp:
        seen = json.loads(exchange(udp, b"who"))
        assert (seen["address"], seen["port"]) == udp.getsockname()[:2]
        for size in (0, 100, 1400, 5000):
            assert exchange(udp, data := os.urandom(size)) == data


def test_flows_go_on_when_the_hosts_nat_has_forgotten_them(lab):
    timeouts = (
        "sysctl -q net.netfilter.nf_conntrack_udp_timeout={} net.netfilter.nf_conntrack_udp_timeout_stream={}"
    )
    shell(lab, timeouts.format(1, 1))
    with players(lab, PORTS.values()) as resting:
        time.sleep(1.5)
        assert_go_on(resting)
    shell(lab, timeouts.format(30, 120))


# It alone covers keepalives through the host's NAT, and is off for its length.
# Turn it on after changing either. It has no measured gain, and no journal entry.
@pytest.mark.skipif("FLOWFABRIC_SLOW" not in os.environ, reason="it takes three minutes")
def test_flows_go_on_after_a_rest_with_keepalives(lab):
    with players(lab, PORTS.values()) as resting:
        time.sleep(170)
        assert_go_on(resting)
    assert agent_status(lab)["counters"]["probes"]["keepalive"] > 0


@both_families
@pytest.mark.parametrize("port", [53, 1023])
def test_a_player_on_a_low_port_is_answered_from_the_anycast_address(lab, family, port):
    with lab.open(family, UDP) as udp:
        udp.bind(("", port))
        udp.join((lab.vips[family], ECHO_PORT))
        assert exchange(udp, b"low") == b"low"


@both_families
def test_a_wildcard_socket_that_connects_to_its_player_goes_on_hearing_it(lab, family):
    with open_server(lab, family) as server, lab.connect(family, UDP, port=OWN_PORT) as udp:
        udp.send(b"first")
        server.connect(server.recvfrom(100)[1])
        assert_talk(server, udp)


def assert_talk(server: socket.socket, player: socket.socket) -> None:
    for sender, receiver in [(player, server), (server, player)] * 2:
        for data in (b"more", os.urandom(4000)):
            sender.send(data)
            assert receiver.recv(5000) == data


@contextlib.contextmanager
def mapped_port(lab: Lab) -> Iterator[int]:
    """It leads to OWN_PORT."""
    chain = f"type nat hook prerouting priority dstnat; udp dport 7101 dnat to :{OWN_PORT};"
    shell(lab, f"nft 'table inet own {{ chain c {{ {chain} }}; }}'")
    try:
        yield 7101
    finally:
        shell(lab, "nft delete table inet own")


@both_families
def test_so_does_one_behind_a_mapped_port(lab: Lab, family: int) -> None:
    with (
        mapped_port(lab) as port,
        open_server(lab, family) as server,
        lab.connect(family, UDP, port=port) as udp,
    ):
        udp.send(b"first")
        server.connect(server.recvfrom(100)[1])
        assert_talk(server, udp)


@both_families
@pytest.mark.parametrize("is_mapped", [False, True], ids=["plain", "mapped"])
def test_such_a_socket_hears_that_its_player_has_gone(lab: Lab, family: int, is_mapped: bool) -> None:
    with mapped_port(lab) as port, open_server(lab, family) as server:
        with lab.connect(family, UDP, port=port if is_mapped else OWN_PORT) as udp:
            udp.send(b"first")
            server.connect(server.recvfrom(100)[1])
            assert_talk(server, udp)
        server.settimeout(2)
        server.send(b"state")
        with pytest.raises(ConnectionRefusedError):
            server.recv(100)


@contextlib.contextmanager
def talk_from_a_second_address(lab: Lab) -> Iterator[tuple[socket.socket, socket.socket]]:
    """A connected server and its player."""
    shell(
        lab,
        "ip address add 198.18.9.4/16 dev eth0; ip route add 203.0.113.0/24 via 198.18.0.1 src 198.18.9.4",
    )
    try:
        let_nodes_look()
        with open_server(lab, V4) as server, lab.connect(V4, UDP, port=OWN_PORT) as udp:
            udp.send(b"first")
            server.connect(server.recvfrom(100)[1])
            assert server.getsockname()[0] == "198.18.9.4"
            yield server, udp
    finally:
        shell(lab, "ip route delete 203.0.113.0/24; ip address delete 198.18.9.4/16 dev eth0")


def test_so_does_one_whose_route_has_another_source(lab: Lab) -> None:
    with talk_from_a_second_address(lab) as (server, udp):
        assert_talk(server, udp)


def test_such_a_socket_hears_all_after_its_agents_restart(lab: Lab) -> None:
    with talk_from_a_second_address(lab) as (server, udp):
        assert_talk(server, udp)
        restart_agent(lab)
        assert_talk(server, udp)


def test_so_does_one_whose_host_gets_a_newer_address(lab: Lab) -> None:
    with open_server(lab, V6) as server, lab.connect(V6, UDP, port=OWN_PORT) as udp:
        udp.send(b"first")
        server.connect(server.recvfrom(100)[1])
        shell(lab, "ip address add fd00::9104/64 dev eth0 nodad")
        try:
            let_nodes_look()
            assert_talk(server, udp)
        finally:
            shell(lab, "ip address delete fd00::9104/64 dev eth0")


def test_so_does_a_bound_one_that_nat_leads_to_a_second_address(lab: Lab) -> None:
    chain = f"type nat hook prerouting priority dstnat; udp dport {OWN_PORT} dnat to 198.18.9.5;"
    shell(lab, f"ip address add 198.18.9.5/16 dev eth0; nft 'table ip own {{ chain c {{ {chain} }}; }}'")
    try:
        let_nodes_look()
        with open_server(lab, V4, "198.18.9.5") as server, lab.connect(V4, UDP, port=OWN_PORT) as udp:
            udp.send(b"first")
            server.connect(server.recvfrom(100)[1])
            assert_talk(server, udp)
            restart_agent(lab)
            assert_talk(server, udp)
    finally:
        shell(lab, "nft delete table ip own; ip address delete 198.18.9.5/16 dev eth0")


@both_families
def test_a_connected_socket_behind_a_redirect_goes_on_hearing(lab: Lab, family: int) -> None:
    chain = f"type nat hook prerouting priority dstnat; udp dport {OWN_PORT} redirect;"
    shell(lab, f"nft 'table inet own {{ chain c {{ {chain} }}; }}'")
    try:
        with open_server(lab, family) as server, lab.connect(family, UDP, port=OWN_PORT) as udp:
            udp.send(b"first")
            server.connect(server.recvfrom(100)[1])
            server.settimeout(1)
            assert_talk(server, udp)
            restart_agent(lab)
            assert_talk(server, udp)
    finally:
        shell(lab, "nft delete table inet own")


@both_families
def test_a_reply_comes_from_the_address_that_was_asked(lab, family):
    with lab.open(family, UDP, place="router") as asker:
        for address in [own_address(lab, family), lab.vips[family]] * 2:
            asker.sendto(b"?", (address, ECHO_PORT))
            assert asker.recvfrom(10)[1][:2] == (address, ECHO_PORT)


class WrongSourceError(Exception):
    pass


def ask_both_addresses(lab: Lab, family: int, port: int, answer: Callable[[], None], order: int = 1) -> None:
    """From one socket. `answer` is called once both questions have left."""
    addresses = [own_address(lab, family), lab.vips[family]][::order]
    with lab.open(family, UDP, place="router") as asker:
        for _ in range(3):
            for address in addresses:
                asker.sendto(address.encode(), (address, port))
                time.sleep(0.1)  # A question counts as unanswered for only a second.
            answer()
            answers = {data.decode(): source[0] for data, source in (asker.recvfrom(100) for _ in addresses)}
            if answers != {address: address for address in addresses}:
                raise WrongSourceError(answers)


def echo(*servers: socket.socket) -> None:
    for server in servers:
        data, info, _, peer = server.recvmsg(100, 100)
        server.sendmsg([data], info, 0, peer)


@both_families
def test_a_socket_on_the_hosts_own_address_keeps_its_source(lab: Lab, family: int) -> None:
    with lab.open(family, UDP, place=HOST) as direct, lab.open(family, UDP, place=HOST) as anycast:
        direct.bind((own_address(lab, family), OWN_PORT))
        anycast.bind((lab.vips[family], OWN_PORT))
        ask_both_addresses(lab, family, OWN_PORT, lambda: echo(direct, anycast))


@both_families
def test_a_containers_direct_answers_keep_their_source(lab: Lab, family: int) -> None:
    ask_both_addresses(lab, family, PORTS["container"], lambda: None)


def open_server_with_packet_info(lab: Lab, family: int) -> socket.socket:
    ip_pktinfo = 8
    server = open_server(lab, family)
    option = (
        (socket.IPPROTO_IP, ip_pktinfo) if family == V4 else (socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO)
    )
    server.setsockopt(*option, 1)
    return server


def echo_in_reverse(server: socket.socket) -> None:
    for data, info, _, peer in reversed([server.recvmsg(100, 100) for _ in range(2)]):
        server.sendmsg([data], info, 0, peer)


@both_families
@pytest.mark.parametrize("order", [1, -1], ids=["host-first", "anycast-first"])
@pytest.mark.parametrize("opener", [open_server, open_server_with_packet_info], ids=["plain", "pktinfo"])
def test_a_wildcard_socket_answers_both_addresses_at_once(
    lab: Lab, family: int, order: int, opener: Callable[[Lab, int], socket.socket]
) -> None:
    with opener(lab, family) as server:
        ask_both_addresses(lab, family, OWN_PORT, lambda: echo(server, server), order)


@both_families
@pytest.mark.parametrize("order", [1, -1], ids=["host-first", "anycast-first"])
def test_one_that_names_its_sources_may_answer_in_any_order(lab: Lab, family: int, order: int) -> None:
    with open_server_with_packet_info(lab, family) as server:
        with lab.connect(family, UDP, port=OWN_PORT) as earlier:
            earlier.send(b"?")
            echo(server)
        ask_both_addresses(lab, family, OWN_PORT, lambda: echo_in_reverse(server), order)


@pytest.mark.xfail(strict=True, raises=WrongSourceError, reason="journal/replies-from-the-wrong-source.md")
def test_known_issue_a_plain_wildcard_socket_may_answer_in_any_order(lab: Lab) -> None:
    with open_server(lab, V4) as server:
        ask_both_addresses(lab, V4, OWN_PORT, lambda: echo_in_reverse(server))


def test_a_containers_late_datagram_keeps_the_anycast_source_when_nat_has_forgotten_its_flow(
    lab: Lab,
) -> None:
    chain = f"type nat hook prerouting priority dstnat; udp dport {OWN_PORT} dnat to 172.17.0.2;"
    shell(lab, f"nft 'table ip own {{ chain c {{ {chain} }}; }}'; sysctl -q {UDP_TIMEOUT}=1")
    try:
        with lab.open(V4, UDP, place="container 0 0") as server, lab.connect(V4, UDP, port=OWN_PORT) as udp:
            server.bind(("", OWN_PORT))
            udp.send(b"join")
            player = server.recvfrom(100)[1]
            time.sleep(2)
            server.sendto(b"match found", player)
            assert udp.recv(100) == b"match found"
    finally:
        shell(lab, f"nft delete table ip own; sysctl -q {UDP_TIMEOUT}=30")


def test_so_does_one_whose_player_once_asked_the_host_itself(lab: Lab) -> None:
    chain = f"type nat hook prerouting priority dstnat; udp dport {OWN_PORT} dnat to 172.17.0.2;"
    shell(lab, f"nft 'table ip own {{ chain c {{ {chain} }}; }}'; sysctl -q {UDP_TIMEOUT}=1")
    try:
        with lab.open(V4, UDP, place="container 0 0") as server, lab.open(V4, UDP, place="router") as udp:
            server.bind(("", OWN_PORT))
            for address in (lab.vips[V4], own_address(lab, V4), lab.vips[V4]):
                udp.sendto(b"join", (address, OWN_PORT))
                player = server.recvfrom(100)[1]
                time.sleep(1.5)
            server.sendto(b"match found", player)
            if (source := udp.recvfrom(100)[1][0]) != lab.vips[V4]:
                raise WrongSourceError(source)
    finally:
        shell(lab, f"nft delete table ip own; sysctl -q {UDP_TIMEOUT}=30")


@both_families
def test_a_container_goes_on_sending_from_the_hosts_address_to_a_player_that_asks_both(
    lab: Lab, family: int
) -> None:
    with own_container_port(lab, family, UDP) as server, lab.open(family, UDP, place="router") as udp:
        sides = {}
        for address in (own_address(lab, family), lab.vips[family]) * 2:
            udp.sendto(b"join", (address, OWN_PORT))
            sides[address] = server.recvfrom(100)[1]
        for address, player in [*sides.items()] * 3:
            server.sendto(data := os.urandom(3000), player)
            received, source = udp.recvfrom(4000)
            assert (received, source[0]) == (data, address)


@contextlib.contextmanager
def own_container_port(lab: Lab, family: int, kind: socket.SocketKind) -> Iterator[socket.socket]:
    chain = "type nat hook prerouting priority dstnat;"
    for target in ("ip to 172.17.0.2", "ip6 to fd17::2"):
        chain += f" fib daddr type local meta l4proto {{ tcp, udp }} th dport {OWN_PORT} dnat {target};"
    shell(lab, f"nft 'table inet own {{ chain c {{ {chain} }}; }}'")
    try:
        with lab.open(family, kind, place="container 0 0") as server:
            server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            server.bind(("", OWN_PORT))
            yield server
    finally:
        shell(lab, "nft delete table inet own")


@both_families
def test_a_containers_udp_players_keep_their_ports_through_flushes_of_nat(lab: Lab, family: int) -> None:
    with own_container_port(lab, family, UDP) as server, lab.connect(family, UDP, port=OWN_PORT) as udp:
        udp.send(b"join")
        player = server.recvfrom(100)[1]
        for server_is_first in (True, False, True):
            flush_conntrack(lab)
            for turn in range(10):
                if server_is_first or turn > 0:
                    server.sendto(b"state", player)
                    assert udp.recv(100) == b"state"
                udp.send(data := os.urandom(3000 if turn == 5 else 50))
                assert server.recvfrom(4000) == (data, player)


class UnheardServerError(Exception):
    """A client did not get what its server sent."""


def test_a_containers_tcp_server_can_speak_first_after_a_flush_of_nat(lab: Lab) -> None:
    with own_container_port(lab, V4, TCP) as listener:
        listener.listen()
        with lab.connect(V4, port=OWN_PORT) as tcp, listener.accept()[0] as server:
            server.send(b"hello")
            assert tcp.recv(100) == b"hello"
            let_nodes_look()
            flush_conntrack(lab)
            server.send(b"state")
            if not readable([tcp], 1):
                raise UnheardServerError
            assert tcp.recv(100) == b"state"


@both_families
@pytest.mark.parametrize("nat", ["container", "redirect", "new-port"])
def test_busy_tcp_connections_go_on_through_flushes_of_nat(lab: Lab, family: int, nat: str) -> None:
    """The server speaks first, and the client just behind it."""
    target = {"container": "dnat ip to 172.17.0.2:7105", "redirect": "redirect to 7105"}.get(
        nat, "dnat to :7105"
    )
    if family == V6:
        target = target.replace("ip to 172.17.0.2", "ip6 to [fd17::2]")
    chain = f"type nat hook prerouting priority dstnat; tcp dport 7104 {target};"
    shell(lab, f"nft 'table inet own {{ chain c {{ {chain} }}; }}'")
    try:
        with lab.open(family, TCP, place="container 0 0" if nat == "container" else HOST) as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind(("", 7105))
            listener.listen()
            with lab.connect(family, port=7104) as tcp, listener.accept()[0] as server:
                server.settimeout(5)
                for _ in range(2):
                    flush_conntrack(lab)
                    server.send(b"state")
                    tcp.send(b"move")
                    assert (tcp.recv(100), server.recv(100)) == (b"state", b"move")
                    rest(0.3)
    finally:
        shell(lab, "nft delete table inet own")


def test_a_tcp_server_in_another_zone_can_speak_first_after_a_flush(lab: Lab) -> None:
    zones = f"tcp dport {OWN_PORT} ct zone set 5; tcp sport {OWN_PORT} ct zone set 5"
    shell(
        lab, f"nft 'table ip zones {{ chain c {{ type filter hook prerouting priority raw; {zones}; }}; }}'"
    )
    try:
        test_a_containers_tcp_server_can_speak_first_after_a_flush_of_nat(lab)
    finally:
        shell(lab, "nft delete table ip zones")


def expect_state_after_a_flush(lab: Lab, tcp: socket.socket, server: socket.socket) -> None:
    flush_conntrack(lab)
    server.send(b"state")
    if not readable([tcp], 2):
        raise UnheardServerError


def test_so_can_one_whose_client_has_a_second_connection_from_its_port(lab: Lab) -> None:
    with own_container_port(lab, V4, TCP) as listener, lab.open(V4) as tcp, lab.open(V4) as second:
        listener.listen()
        for client in (tcp, second):
            client.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            client.bind(("", 19_000))
        tcp.join((lab.vips[V4], OWN_PORT))
        with listener.accept()[0] as server:
            server.send(b"hello")
            assert tcp.recv(100) == b"hello"
            let_nodes_look()
            second.join((lab.vips[V4], PORTS["container"]))
            read_greeting(second)
            expect_state_after_a_flush(lab, tcp, server)


def test_so_can_one_that_has_been_silent_since_before_its_agent_started(lab: Lab) -> None:
    with own_container_port(lab, V4, TCP) as listener:
        listener.listen()
        with lab.connect(V4, port=OWN_PORT) as tcp, listener.accept()[0] as server:
            let_nodes_look()
            restart_agent(lab)
            time.sleep(3)
            expect_state_after_a_flush(lab, tcp, server)


@contextlib.contextmanager
def flushed_connection(lab: Lab) -> Iterator[tuple[socket.socket, socket.socket]]:
    """The client's end, and that of its server in a container."""
    with own_container_port(lab, V4, TCP) as listener:
        listener.listen()
        with lab.connect(V4, port=OWN_PORT) as tcp, listener.accept()[0] as server:
            server.send(b"hello")
            assert tcp.recv(100) == b"hello"
            rest(0.3)
            flush_conntrack(lab)
            yield tcp, server


def test_a_flush_that_takes_netfilters_mistaken_entry_too_ends_no_connection(lab: Lab) -> None:
    with flushed_connection(lab) as (tcp, server):
        with lab.frozen(lab.backend(0, 0)):
            server.send(b"state")
            flush_conntrack(lab)
        assert tcp.recv(100) == b"state"


def test_both_ends_first_segments_may_cross_after_a_flush(lab: Lab) -> None:
    """The rule stands for the moment in which the server's has passed netfilter, but not yet the program."""
    chain = f"type filter hook egress device eth0 priority 0; ip saddr != {lab.vips[V4]} tcp flags psh drop;"
    with flushed_connection(lab) as (tcp, server):
        shell(lab, f"nft 'table netdev late {{ chain c {{ {chain} }}; }}'")
        try:
            flush_conntrack(lab)  # In case a stray segment has brought the entry back meanwhile.
            server.send(b"state")
            tcp.send(b"move")
            time.sleep(0.5)
        finally:
            shell(lab, "nft delete table netdev late")
        assert tcp.recv(100) == b"state"


def close_after_a_flush(lab: Lab) -> None:
    with flushed_connection(lab) as (tcp, server):
        server.close()
        if not readable([tcp], 2):
            raise UnheardServerError
        assert tcp.recv(100) == b""


@contextlib.contextmanager
def invalid_packets_pass(lab: Lab) -> Iterator[None]:
    rule = shell(lab, "nft --echo --handle insert rule inet docker through iifname docker0 accept")
    try:
        yield
    finally:
        shell(lab, f"nft delete rule inet docker through handle {rule.splitlines()[0].split()[-1]}")


def test_a_containers_tcp_server_can_close_after_a_flush_of_nat(lab: Lab) -> None:
    with invalid_packets_pass(lab):
        close_after_a_flush(lab)


def test_it_can_also_abort(lab: Lab) -> None:
    with invalid_packets_pass(lab), flushed_connection(lab) as (tcp, server):
        server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        server.close()
        tcp.settimeout(2)
        with pytest.raises(ConnectionResetError):
            tcp.recv(100)


def test_so_it_can_if_the_firewall_drops_invalid_packets(lab: Lab) -> None:
    close_after_a_flush(lab)


@both_families
def test_what_the_host_sends_of_its_own_from_a_services_port_is_left_alone(lab, family):
    with (
        open_server(lab, family) as server,
        lab.connect(family, UDP, port=OWN_PORT) as udp,
        lab.open(family, UDP) as directory,
    ):
        udp.send(b"join")
        player = server.recvfrom(100)[1]
        directory.bind((player[0], 0))
        for data in (b"I am here", os.urandom(4000)):
            server.sendto(data, directory.getsockname())
            received, source = directory.recvfrom(5000)
            assert (received, source[0]) == (data, own_address(lab, family))


@both_families
@pytest.mark.parametrize("action", ["agent_restart", "agent_upgrade"])
def test_a_wildcard_server_can_speak_first_under_a_new_agent(lab, family, action):
    with open_server(lab, family) as server, lab.connect(family, UDP, port=OWN_PORT) as udp:
        udp.send(b"join")
        player = server.recvfrom(100)[1]
        handovers = lab.handovers()
        filter_before = shell(lab, f"tc filter show dev {TUN} ingress")
        lab.do(action, site=0, backend=0, **({"restart_after_ms": 0} if action == "agent_restart" else {}))
        wait_until(lambda: shell(lab, f"tc filter show dev {TUN} ingress") != filter_before, "a new program")
        wait_until(lambda: server.sendto(b"news", player) and select.select([udp], [], [], 0.1)[0], "news", 2)
        assert udp.recv(100) == b"news"
    wait_until(lambda: lab.handovers() == handovers + (action == "agent_upgrade"), "the handover")
    lab.wait_for_agent(0, 0)
    wait_for_hosts(lab, 1)


@both_families
def test_so_can_one_behind_a_mapped_port(lab: Lab, family: int) -> None:
    with (
        mapped_port(lab) as port,
        open_server(lab, family) as server,
        lab.connect(family, UDP, port=port) as udp,
    ):
        udp.send(b"join")
        player = server.recvfrom(100)[1]
        for _ in range(2):
            let_nodes_look()
            before = shell(lab, f"tc filter show dev {TUN} ingress")
            lab.do("agent_restart", site=0, backend=0, restart_after_ms=0)
            wait_until(
                lambda old=before: shell(lab, f"tc filter show dev {TUN} ingress") != old, "a new program"
            )
            lab.wait_for_agent(0, 0)
        let_nodes_look()
        server.sendto(b"news", player)
        assert udp.recv(100) == b"news"
    wait_for_hosts(lab, 1)


def test_a_starting_agent_does_not_wait_to_write_its_targets(lab: Lab) -> None:
    """A pipe with no reader stands for a slow disk."""
    config = Path(lab.backend(0, 0)["config"])
    draft = config.parent / tomllib.loads(config.read_text())["agent"]["state_dir"] / "target-stations.new"
    with players(lab) as old:
        os.mkfifo(draft)
        try:
            restart_agent(lab)
            assert_go_on(old)
        finally:
            reader = os.open(draft, os.O_RDONLY | os.O_NONBLOCK)
            draft.unlink()
            os.close(reader)


def test_a_starting_agent_does_not_list_a_busy_hosts_nat(lab: Lab) -> None:
    """That would take most of the second that a restart has. It still learns of its own players' NAT."""
    chains = f"""chain c {{ type nat hook prerouting priority dstnat; udp dport {OWN_PORT} redirect; }}
        chain busy {{ type nat hook output priority -100; ip daddr 127.9.0.0/16 dnat to 127.0.0.1; }}"""
    shell(lab, f"nft 'table ip own {{ {chains}; }}'")
    try:
        with lab.open(V4, UDP, place=HOST) as crowd:
            for port in range(10_000, 50_000):
                crowd.sendto(b"", ("127.9.0.1", port))
        with lab.open(V4, UDP) as earlier:  # Too many to ask about singly at a start.
            for port in range(20_000, 23_000):
                earlier.sendto(b"join", (lab.vips[V4], port))
                time.sleep(0.0003)
        with open_server(lab, V4) as server, lab.connect(V4, UDP, port=OWN_PORT) as udp:
            udp.send(b"first")
            server.connect(server.recvfrom(100)[1])
            assert_talk(server, udp)
            restart_agent(lab)
            assert_talk(server, udp)
    finally:
        shell(lab, "nft delete table ip own")
        flush_conntrack(lab)
