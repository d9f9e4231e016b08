"""The agent maps a service's ports to the targets that its file or a claim names, or that NAT has shown."""

import contextlib
import itertools
import json
import os
import socket
import subprocess
import time
from collections.abc import Iterator

import pytest
from containers import add_container
from echo_matches import INNER_PORT, ask_agent, at, backend_target, hand_over, matches_lab
from echo_matches import claim as claim_with
from harness import (
    ECHO_PORT,
    Lab,
    assert_echoes,
    let_nodes_look,
    read_greeting,
    wait_until,
)
from running_clock import rest
from strict_host import (
    HOST,
    TCP,
    UDP,
    V4,
    V6,
    agent_status,
    both_families,
    exchange,
    flush_conntrack,
    nat_rules,
    own_address,
    restart_agent,
    shell,
)

BOX = "container 0 0"
OTHER_BOX = "container 0 3"
STRANGERS = {V4: "198.19.77.1", V6: "fd77::1"}  # The router's. The host reaches them by its default route.
both_kinds = pytest.mark.parametrize("kind", [TCP, UDP], ids=["tcp", "udp"])
Ends = tuple[socket.socket, socket.socket]


def claim(lab: Lab, ports: int | str, targets: list[str]) -> None:
    """One server has all of these ports."""
    claim_with(lab, ports, targets, "--shared")


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("targets")) as running:
        add_container(running, HOST, OTHER_BOX, 3)
        for address in STRANGERS.values():
            shell(running, f"ip address add {address} dev lo", "router")
        yield running


def listen(lab: Lab, family: int, kind: int, place: str = BOX, port: int = INNER_PORT) -> socket.socket:
    listener: socket.socket = lab.open(family, kind, place=place)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    if family == V6:
        listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
    listener.bind(("", port))
    if kind == TCP:
        listener.listen()
    return listener


@contextlib.contextmanager
def joined(
    lab: Lab, family: int, kind: int, asked: int, place: str = BOX, port: int = INNER_PORT
) -> Iterator[Ends]:
    """A player and its server's connected socket. A TCP connection has carried no byte."""
    with listen(lab, family, kind, place, port) as server, lab.connect(family, kind, port=asked) as player:
        if kind == UDP:
            player.send(b"join")
            server.connect(server.recvfrom(10)[1])
            yield player, server
        else:
            with server.accept()[0] as accepted:
                server.close()
                accepted.settimeout(10)
                yield player, accepted


def talk(player: socket.socket, server: socket.socket) -> None:
    """The server speaks first. A long datagram goes in fragments."""
    assert server.getpeername()[:2] == player.getsockname()[:2]
    for size, (sender, receiver) in itertools.product((50, 3000), [(server, player), (player, server)]):
        sender.send(data := os.urandom(size))
        received = receiver.recv(size)
        while receiver.type == TCP and len(received) < size:
            received += receiver.recv(size)
        assert received == data


def talk_through_trouble(lab: Lab, sessions: list[Ends]) -> None:
    for trouble in (flush_conntrack, restart_agent, hand_over, restart_agent):
        trouble(lab)
        for player, server in sessions:
            talk(player, server)
        flush_conntrack(lab)


def every_kind(stack: contextlib.ExitStack, lab: Lab, asked: int, *where: str | int) -> list[Ends]:
    kinds = itertools.product([V4, V6], [TCP, UDP])
    return [stack.enter_context(joined(lab, family, kind, asked, *where)) for family, kind in kinds]  # type: ignore[arg-type]


def test_a_backends_target_gets_its_players_and_netfilter_tracks_none(lab: Lab) -> None:
    with backend_target(lab, at(2, ECHO_PORT)):
        for family in (V4, V6):
            with lab.connect(family, port=7300) as tcp, lab.connect(family, UDP, port=7301) as udp:
                assert read_greeting(tcp)["port"] == tcp.getsockname()[1]
                assert_echoes(tcp, 3 << 20)
                for size in (0, 1400, 5000):
                    assert exchange(udp, data := os.urandom(size)) == data
                assert f"={udp.getsockname()[0]} " not in shell(lab, "cat /proc/net/nf_conntrack")
    with pytest.raises(ConnectionRefusedError):
        lab.knock(V4, port=7300)


@pytest.mark.parametrize("place", [BOX, HOST], ids=["container", "host"])
def test_its_server_can_speak_first_after_flushes_restarts_and_a_handover(lab: Lab, place: str) -> None:
    own = [f"{own_address(lab, V4)}:{INNER_PORT}", f"[{own_address(lab, V6)}]:{INNER_PORT}"]
    with backend_target(lab, at(2) if place == BOX else own), contextlib.ExitStack() as stack:
        talk_through_trouble(lab, every_kind(stack, lab, 7302, place))


def test_so_can_those_of_claims_whose_inner_ports_repeat(lab: Lab) -> None:
    for first in range(10_000, 12_000, 100):
        claim(lab, f"{first}-{first + 99}", at(2 + first // 11_000, 8000 + first % 1000))
    with contextlib.ExitStack() as stack:
        sessions = []
        for offset, (place, first) in itertools.product((0, 517, 999), [(BOX, 10_000), (OTHER_BOX, 11_000)]):
            sessions += every_kind(stack, lab, first + offset, place, 8000 + offset)
        talk_through_trouble(lab, sessions)


@both_families
def test_errors_pass_a_mapping_both_ways(lab: Lab, family: int) -> None:
    claim(lab, 7303, at(2))
    for closing in (0, 1):
        with joined(lab, family, UDP, 7303) as ends:
            talk(*ends)
            ends[closing].close()
            ends[1 - closing].send(b"anybody?")
            with pytest.raises(ConnectionRefusedError):
                ends[1 - closing].recv(10)


@both_families
@pytest.mark.parametrize("port", [7001, 7304], ids=["learnt", "claimed"])
def test_a_containers_server_learns_of_a_narrow_path(lab: Lab, family: int, port: int) -> None:
    claim(lab, 7304, at(2, ECHO_PORT))
    ip = "ip -4" if family == V4 else "ip -6"
    with lab.connect(family, port=port) as tcp:
        read_greeting(tcp)
        player = tcp.getsockname()[0]
        device = json.loads(shell(lab, f"{ip} -json route get {player}", "router"))[0]["dev"]
        shell(lab, f"{ip} route add {player} dev {device} mtu lock 1280", "router")
        try:
            assert_echoes(tcp, 100_000)
            route = lab.inside(BOX, lambda: subprocess.check_output([*ip.split(), "route", "get", player]))
            assert b"mtu 1280" in route
        finally:
            shell(lab, f"{ip} route delete {player}", "router")
            lab.inside(BOX, lambda: subprocess.run([*ip.split(), "route", "flush", "cache"], check=True))


def test_a_player_learns_of_a_narrow_link_to_its_target(lab: Lab) -> None:
    claim(lab, 7316, at(2))
    shell(lab, "ip link set docker0 mtu 1400")
    let_nodes_look()
    try:
        with listen(lab, V6, UDP) as server, lab.connect(V6, UDP, port=7316) as udp:
            with pytest.raises(OSError, match="too long"):
                exchange(udp, bytes(1420))
            udp.send(data := os.urandom(1420))
            assert server.recv(2000) == data
    finally:
        shell(lab, "ip link set docker0 mtu 1500")
        shell(lab, "ip -6 route flush cache", "client")
        let_nodes_look()


def test_the_hosts_firewall_sees_a_targets_players(lab: Lab) -> None:
    claim(lab, 7305, at(2, ECHO_PORT))
    ban = "type filter hook forward priority -1; ip daddr 172.17.0.2 drop;"
    shell(lab, f"nft 'table ip ban {{ chain c {{ {ban} }}; }}'")
    try:
        with lab.knock(V4, UDP, port=7305) as udp, pytest.raises(ConnectionRefusedError):
            exchange(udp, b"join")
    finally:
        shell(lab, "nft delete table ip ban")


@both_families
def test_a_targets_other_traffic_is_left_alone(lab: Lab, family: int) -> None:
    claim(lab, 7306, at(2))
    with (
        listen(lab, family, UDP) as server,
        lab.connect(family, UDP, port=7306) as udp,
        lab.open(family, UDP, place="router") as directory,
    ):
        udp.send(b"join")
        server.recv(10)
        directory.bind((STRANGERS[family], 0))
        for data in (os.urandom(4000), b"I am here"):
            server.sendto(data, directory.getsockname())
            received, source = directory.recvfrom(5000)
            assert (received, source[0]) == (data, own_address(lab, family))
            directory.sendto(b"noted", source)
            assert server.recv(10) == b"noted"
    with listen(lab, family, TCP) as listener, lab.open(family, place=HOST) as check:
        lab.connect(family, port=7306).close()
        listener.accept()[0].close()
        check.connect(("172.17.0.2" if family == V4 else "fd17::2", INNER_PORT))
        with listener.accept()[0] as accepted:
            talk(check, accepted)


def test_open_connections_stay_when_their_port_gets_another_target(lab: Lab) -> None:
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(joined(lab, V4, kind, 7307, HOST, 7307)) for kind in (TCP,)]
        for place, number in ((BOX, 2), (OTHER_BOX, 3)):
            with nat_rules(lab, f"tcp dport 7307 dnat ip to {at(number)[0]}"):
                sessions.append(stack.enter_context(joined(lab, V4, TCP, 7307, place)))
        for port in (7197, 7198):
            claim(lab, 7307, at(2, port))
            sessions.append(stack.enter_context(joined(lab, V4, TCP, 7307, BOX, port)))
        ask_agent(lab, "release", 7307)
        let_nodes_look()
        talk_through_trouble(lab, sessions)


def test_so_do_those_of_the_hosts_own_server_when_its_port_gets_one(lab: Lab) -> None:
    with contextlib.ExitStack() as stack:
        sessions = every_kind(stack, lab, 7317, HOST, 7317)
        claim(lab, 7317, at(2))
        sessions += every_kind(stack, lab, 7317)
        let_nodes_look()
        talk_through_trouble(lab, sessions)


def test_a_udp_flow_follows_its_server_to_a_new_target_and_keeps_its_port(lab: Lab) -> None:
    claim(lab, 7308, at(2))
    with joined(lab, V4, UDP, 7308) as (player, first), listen(lab, V4, UDP, OTHER_BOX) as moved:
        talk(player, first)
        claim(lab, 7308, at(3))
        moved.connect(player.getsockname())
        talk(player, moved)
        talk_through_trouble(lab, [(player, moved)])


def test_a_second_connection_that_its_target_could_not_tell_apart_harms_no_first(lab: Lab) -> None:
    for port in (7309, 7310):
        claim(lab, port, at(2))
    with listen(lab, V4, TCP) as listener, lab.open(V4) as first, lab.open(V4) as second:
        for player in (first, second):
            player.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            player.bind(("", 19_001))
        first.join((lab.vips[V4], 7309))
        with listener.accept()[0] as server:
            with pytest.raises(ConnectionRefusedError):
                second.connect((lab.vips[V4], 7310))
            talk(first, server)


@pytest.mark.parametrize("rule", ["redirect to", "dnat to :"])
def test_a_server_behind_the_hosts_own_redirect_can_speak_first_too(lab: Lab, rule: str) -> None:
    rules = f"meta l4proto {{ tcp, udp }} th dport 7311 {rule} {INNER_PORT}"
    with nat_rules(lab, rules), contextlib.ExitStack() as stack:
        talk_through_trouble(lab, every_kind(stack, lab, 7311, HOST))


def test_its_first_segment_and_its_clients_may_cross_after_a_flush(lab: Lab) -> None:
    """The rule stands for the moment in which the server's has passed netfilter, but not yet the program."""
    late = "type filter hook egress device eth0 priority 0; tcp flags psh drop;"
    with (
        nat_rules(lab, f"tcp dport 7312 redirect to {INNER_PORT}"),
        joined(lab, V4, TCP, 7312, HOST) as (player, server),
    ):
        talk(player, server)
        rest(0.3)
        shell(lab, f"nft 'table netdev late {{ chain c {{ {late} }}; }}'")
        flush_conntrack(lab)
        server.send(b"state")
        player.send(b"move")
        time.sleep(0.3)
        shell(lab, "nft delete table netdev late")
        assert (player.recv(10), server.recv(10)) == (b"state", b"move")


@pytest.mark.parametrize("place", [BOX, HOST], ids=["container", "host"])
def test_a_client_can_close_its_half_after_a_flush(lab: Lab, place: str) -> None:
    rule = f"dnat ip to {at(2)[0]}" if place == BOX else f"redirect to {INNER_PORT}"
    with nat_rules(lab, f"tcp dport 7313 {rule}"), joined(lab, V4, TCP, 7313, place) as (player, server):
        talk(player, server)
        rest(0.3)
        flush_conntrack(lab)
        player.shutdown(socket.SHUT_WR)
        assert server.recv(10) == b""
        server.send(b"bye")
        assert player.recv(10) == b"bye"


def test_a_published_ports_udp_flows_count_as_established(lab: Lab) -> None:
    with nat_rules(lab, f"udp dport 7314 dnat ip to {at(2)[0]}"), joined(lab, V4, UDP, 7314) as ends:
        talk(*ends)
        entries = shell(lab, "grep dport=7314 /proc/net/nf_conntrack")
        assert "UNREPLIED" not in entries


def test_the_hosts_own_client_reaches_a_published_port_at_the_anycast_address(lab: Lab) -> None:
    own = "type nat hook output priority -100; udp dport 7001 dnat to 172.17.0.2:7000;"
    shell(lab, f"nft 'table ip hairpin {{ chain c {{ {own} }}; }}'")
    try:
        for place in ("client", HOST):
            with lab.connect(V4, UDP, place=place, port=7001) as udp:
                assert exchange(udp, b"hello") == b"hello"
    finally:
        shell(lab, "nft delete table ip hairpin")


BY_DEVICE = "iifname docker0 meta mark set 9"
BY_CONNECTION = "iifname eth0 ct state new ct mark set 9; iifname docker0 meta mark set ct mark"


@contextlib.contextmanager
def routed_by_mark(lab: Lab, marking: str, forwarding: str = "") -> Iterator[None]:
    """Only a packet with the mark gets to the players."""
    script = f"""ip route add default via 198.18.0.1 table 9; ip rule add fwmark 9 table 9
        ip -6 route add $(ip -6 route show default) table 9; ip -6 rule add fwmark 9 table 9
        ip route add 203.0.113.2 via 198.18.9.99; ip route add 2001:db8:1::2 via fe80::99 dev eth0
        nft 'table inet marks {{
            chain c {{ type filter hook prerouting priority mangle; {marking}; }}
            chain d {{ type filter hook forward priority -1; {forwarding}; }}
        }}'"""
    shell(lab, script)
    try:
        wait_until(lambda: "copies" in shell(lab, "nft list chains"), "the agent's rule")
        yield
    finally:
        script = """nft delete table inet marks; ip route delete 203.0.113.2; ip route delete 2001:db8:1::2
            ip rule delete table 9; ip -6 rule delete table 9
            ip route flush table 9; ip -6 route flush table 9"""
        shell(lab, script)
        wait_until(lambda: "copies" not in shell(lab, "nft list chains"), "the end of that rule")


@pytest.mark.parametrize(
    ("port", "marking"),
    [(7318, BY_DEVICE), (7318, BY_CONNECTION), (7319, BY_DEVICE)],
    ids=["published", "by-connection", "claimed"],
)
def test_a_containers_replies_follow_a_route_that_a_mark_has_chosen(
    lab: Lab, port: int, marking: str
) -> None:
    claim(lab, 7319, at(2))
    rule = "meta l4proto {{ tcp, udp }} th dport 7318 dnat {} to {}"
    published = ";".join(map(rule.format, ("ip", "ip6"), at(2)))
    with nat_rules(lab, published), routed_by_mark(lab, marking), contextlib.ExitStack() as stack:
        sessions = every_kind(stack, lab, port)
        for rest_s in (0, 0.5, 0.6, 2):
            time.sleep(rest_s)
            for ends in sessions:
                talk(*ends)


def test_a_connections_mark_outlives_a_restart(lab: Lab) -> None:
    with (
        nat_rules(lab, f"tcp dport 7318 dnat ip to {at(2)[0]}"),
        routed_by_mark(lab, BY_CONNECTION),
        joined(lab, V4, TCP, 7318) as (player, server),
    ):
        talk(player, server)
        for first, second in ((server, player), (player, server)):
            restart_agent(lab)
            first.send(b"state")
            assert second.recv(10) == b"state"
            talk(player, server)


def test_a_firewall_that_rejects_the_copies_of_those_replies_ends_no_connection(lab: Lab) -> None:
    strict = "iifname docker0 ct state untracked meta l4proto tcp counter reject with tcp reset"
    with routed_by_mark(lab, BY_DEVICE, strict), lab.connect(V4, port=7001) as tcp:
        read_greeting(tcp)
        for _ in range(2):
            time.sleep(1.1)
            assert_echoes(tcp, 100_000)
        assert "packets 0 " not in shell(lab, "nft list chain inet marks d")


@both_kinds
def test_nat_that_spreads_a_port_serves_all_and_a_named_target_overrules_it(lab: Lab, kind: int) -> None:
    spread = "th dport 7315 dnat ip to numgen inc mod 2 map { 0: 172.17.0.2, 1: 172.17.0.3 }"
    with nat_rules(lab, f"meta l4proto {{ tcp, udp }} {spread}"), contextlib.ExitStack() as stack:
        servers = [stack.enter_context(listen(lab, V4, kind, place, 7315)) for place in (BOX, OTHER_BOX)]
        for _ in range(8):
            stack.enter_context(lab.connect(V4, kind, port=7315)).send(b"join")
        for server in servers * 4:
            assert (stack.enter_context(server.accept()[0]) if kind == TCP else server).recv(10) == b"join"
        let_nodes_look()
        assert agent_status(lab)["fault"] == ""
        with backend_target(lab, at(2, ECHO_PORT)), lab.connect(V4, port=7315) as tcp:
            read_greeting(tcp)


@both_families
def test_a_wildcard_server_answers_its_hosts_other_clients_from_the_address_that_they_ask(
    lab: Lab, family: int
) -> None:
    """They come by the default route, so the routing rule gives the socket the anycast address."""
    with listen(lab, family, UDP, HOST) as server, lab.open(family, UDP, place="router") as client:
        client.bind((STRANGERS[family], 0))
        client.connect((own_address(lab, family), INNER_PORT))
        client.send(b"join")
        peer = server.recvfrom(10)[1]
        server.sendto(b"welcome", peer)
        assert client.recv(10) == b"welcome"
        server.connect(peer)
        assert server.getsockname()[0] == lab.vips[family]
        client.send(b"move")
        assert server.recv(10) == b"move"
        talk(client, server)


@both_families
def test_one_that_names_its_sources_may_answer_such_a_client_in_any_order(lab: Lab, family: int) -> None:
    option = (socket.IPPROTO_IP, 8) if family == V4 else (socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO)
    addresses = [own_address(lab, family), lab.vips[family]]
    with listen(lab, family, UDP, HOST) as server, lab.open(family, UDP, place="router") as client:
        server.setsockopt(*option, 1)
        client.bind((STRANGERS[family], 0))
        for address in addresses:
            client.sendto(address.encode(), (address, INNER_PORT))
        for data, info, _, peer in reversed([server.recvmsg(100, 100) for _ in addresses]):
            server.sendmsg([data], info, 0, peer)
            answer, source = client.recvfrom(100)
            assert answer.decode() == source[0]


@both_families
def test_the_routing_rule_follows_the_default_route(lab: Lab, family: int) -> None:
    ip = "ip -4" if family == V4 else "ip -6"
    route = shell(lab, f"{ip} route show default").strip()
    shell(lab, f"{ip} route change {route} mtu 1400; {ip} rule delete priority 32765")
    try:
        player = "203.0.113.2" if family == V4 else "2001:db8:1::2"
        question = f"{ip} route get {player} ipproto udp sport {INNER_PORT}"
        wanted = (f"src {lab.vips[family]} ", "mtu 1400")
        wait_until(lambda: all(part in shell(lab, question) for part in wanted), "the copy", patience_s=2)
    finally:
        shell(lab, f"{ip} route change {route}")
