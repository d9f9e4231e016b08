"""UDP servers behind a game host's NAT, which speak first when it has forgotten their flows."""

import contextlib
import itertools
import os
import socket
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass

import pytest
from harness import Lab
from strict_host import (
    HOST,
    UDP,
    UDP_TIMEOUT,
    V4,
    V6,
    both_families,
    flush_conntrack,
    own_address,
    restart_agent,
    shell,
    strict_host_lab,
)

BOX = "container 0 0"
# The published port, the server's place, and its port.
WAYS = {
    "redirect": (7110, HOST, 7110),
    "redirect-to-port": (7111, HOST, 7121),
    "container": (7112, BOX, 7112),
    "container-mapped": (7113, BOX, 7123),
    "masquerade-random": (7114, BOX, 7124),
    "no-masquerade": (7115, BOX, 7125),
}
every_way = pytest.mark.parametrize("way", WAYS)

RULES = """nft 'table inet ways {
    map ports {
        type inet_service : inet_service; elements = { 7112: 7112, 7113: 7123, 7114: 7124, 7115: 7125 }
    }
    chain in {
        type nat hook prerouting priority dstnat;
        udp dport 7110 redirect; udp dport 7111 redirect to 7121
        meta l4proto udp dnat ip to 172.17.0.2 : udp dport map @ports
        meta l4proto udp dnat ip6 to [fd17::2] : udp dport map @ports
    }
    chain out {
        type nat hook postrouting priority 90;
        iifname docker0 udp sport 7124 masquerade fully-random
        iifname docker0 udp sport 7125 snat ip to 172.17.0.2
        iifname docker0 udp sport 7125 snat ip6 to fd17::2
    }
}'"""


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with strict_host_lab(tmp_path_factory.mktemp("udp-nat")) as running:
        shell(running, RULES)
        yield running


@dataclass
class Session:
    server: socket.socket
    udp: socket.socket
    player: tuple[str, int]

    def server_speaks(self, size: int = 50) -> None:
        self.server.sendto(data := os.urandom(size), self.player)
        assert self.udp.recv(4000) == data

    def player_speaks(self, size: int = 50) -> None:
        self.udp.send(data := os.urandom(size))
        assert self.server.recvfrom(4000) == (data, self.player)

    def talk(self, first_size: int = 50) -> None:
        for size in (first_size, 50, 3000, 50):
            self.server_speaks(size)
            self.player_speaks(size)


def open_server(lab: Lab, family: int, place: str, port: int) -> socket.socket:
    server: socket.socket = lab.open(family, UDP, place=place)
    if family == V6:
        server.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
    server.bind(("", port))
    return server


@contextlib.contextmanager
def session(lab: Lab, family: int, way: str) -> Iterator[Session]:
    published, place, port = WAYS[way]
    with open_server(lab, family, place, port) as server, lab.connect(family, UDP, port=published) as udp:
        udp.send(b"join")
        yield Session(server, udp, server.recvfrom(100)[1])


@contextlib.contextmanager
def every_session(lab: Lab) -> Iterator[list[Session]]:
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(session(lab, family, way)) for family in (V4, V6) for way in WAYS]
        yield sessions


@contextlib.contextmanager
def short_memory(lab: Lab) -> Iterator[None]:
    shell(lab, f"sysctl -q {UDP_TIMEOUT}=2 {UDP_TIMEOUT}_stream=2")
    try:
        yield
    finally:
        shell(lab, f"sysctl -q {UDP_TIMEOUT}=30 {UDP_TIMEOUT}_stream=120")


def test_a_server_can_speak_first_after_a_rest(lab: Lab) -> None:
    with short_memory(lab), every_session(lab) as sessions:
        for _ in range(2):
            time.sleep(2.5)
            for one in sessions:
                one.talk()


@both_families
@every_way
def test_and_after_flushes(lab: Lab, family: int, way: str) -> None:
    with session(lab, family, way) as one:
        for first_size in (50, 3000):
            flush_conntrack(lab)
            one.talk(first_size)
        flush_conntrack(lab)
        one.player_speaks()
        one.talk()


def test_a_player_that_sends_just_behind_its_server_keeps_its_port(lab: Lab) -> None:
    with every_session(lab) as sessions:
        flush_conntrack(lab)
        for one in sessions:
            one.server.sendto(b"state", one.player)
            one.player_speaks()
            assert one.udp.recv(100) == b"state"


def test_a_flush_that_takes_the_mistaken_entry_too_changes_no_port(lab: Lab) -> None:
    with session(lab, V4, "redirect") as one:
        flush_conntrack(lab)
        with lab.frozen(lab.backend(0, 0)):
            one.server.sendto(b"state", one.player)
            flush_conntrack(lab)
        assert one.udp.recv(100) == b"state"
        one.talk()


def test_an_agents_restart_before_or_after_a_flush_changes_no_port(lab: Lab) -> None:
    with every_session(lab) as sessions:
        restart_agent(lab)
        flush_conntrack(lab)
        for one in sessions:
            one.talk()
        restart_agent(lab)
        for one in sessions:
            one.player_speaks()
            one.talk()


@both_families
def test_a_connected_socket_behind_a_redirect_can_speak_first(lab: Lab, family: int) -> None:
    with session(lab, family, "redirect") as one:
        one.server.connect(one.player)
        flush_conntrack(lab)
        one.talk()


@both_families
@pytest.mark.parametrize("place", [HOST, BOX], ids=["host", "container"])
def test_another_sender_to_the_same_player_is_not_taken_for_its_server(
    lab: Lab, family: int, place: str
) -> None:
    published, _, port = WAYS["container-mapped"]
    with (
        open_server(lab, family, BOX, port) as server,
        open_server(lab, family, place, 7130) as other,
        lab.open(family, UDP, place="router") as udp,
    ):
        udp.sendto(b"join", (lab.vips[family], published))
        player = server.recvfrom(100)[1]
        flush_conntrack(lab)
        sources = {other: (own_address(lab, family), 7130), server: (lab.vips[family], published)}
        for sender, source in [*sources.items()] * 2:
            sender.sendto(b"news", player)
            assert udp.recvfrom(100)[1][:2] == source
        udp.sendto(b"move", sources[server])
        assert server.recvfrom(100) == (b"move", player)


# An agent drops the datagrams for an address that has been silent, until it has answered again.
unused_addresses = (f"172.17.0.{number}" for number in itertools.count(3))


def change_second_address(lab: Lab, verb: str, address: str) -> None:
    command = ["ip", "address", verb, f"{address}/24", "dev", "eth0"]
    lab.inside(BOX, lambda: subprocess.run(command, check=True))


@contextlib.contextmanager
def moved_server(lab: Lab, way: str) -> Iterator[Session]:
    """As at a container's restart, it has a new address and NAT a new rule. Its player has gone on."""
    published, _, port = WAYS[way]
    address = next(unused_addresses)
    with session(lab, V4, way) as one, lab.open(V4, UDP, place=BOX) as server:
        one.server.close()
        change_second_address(lab, "add", address)
        chain = f"type nat hook prerouting priority -110; udp dport {published} dnat to {address}:{port};"
        shell(lab, f"nft 'table ip moved {{ chain c {{ {chain} }}; }}'")
        try:
            server.bind((address, port))
            flush_conntrack(lab)
            yield Session(server, one.udp, one.player)
        finally:
            shell(lab, "nft delete table ip moved")
            change_second_address(lab, "delete", address)


def test_a_server_that_has_come_back_at_another_address_can_speak_first(lab: Lab) -> None:
    with moved_server(lab, "container-mapped") as one:
        one.player_speaks()
        flush_conntrack(lab)
        one.talk()


class UnheardServerError(Exception):
    """Its player has not got what it sent."""


def expect_datagrams(one: Session) -> None:
    one.udp.settimeout(1)
    try:
        one.talk()
    except TimeoutError as error:
        raise UnheardServerError from error


def test_a_new_agent_knows_the_servers_of_flows_that_nat_has_forgotten(lab: Lab) -> None:
    with session(lab, V4, "container-mapped") as one:
        flush_conntrack(lab)
        restart_agent(lab)
        expect_datagrams(one)


class WrongPortError(Exception):
    """A datagram has not come from its session's port."""


def test_a_flow_whose_server_has_moved_keeps_its_port_through_a_restart(lab: Lab) -> None:
    with moved_server(lab, "container") as one:
        one.player_speaks()
        one.talk()
        restart_agent(lab)
        one.player_speaks()
        one.talk()


def test_a_container_and_the_host_may_use_one_port_for_one_player(lab: Lab) -> None:
    published, _, port = WAYS["container-mapped"]
    with (
        open_server(lab, V4, BOX, port) as contained,
        open_server(lab, V4, HOST, port) as plain,
        lab.open(V4, UDP) as udp,
    ):
        servers = {published: contained, port: plain}
        for asked, server in servers.items():
            udp.sendto(b"join", (lab.vips[V4], asked))
            player = server.recvfrom(100)[1]
        flush_conntrack(lab)
        for asked in (published, port, published):
            servers[asked].sendto(b"state", player)
            assert udp.recvfrom(100)[1][1] == asked
        flush_conntrack(lab)
        contained.sendto(b"state", player)
        if udp.recvfrom(100)[1][1] != published:
            raise WrongPortError


def test_a_wildcard_servers_replies_count_as_established(lab: Lab) -> None:
    chain = "type filter hook output priority 0; ct state established accept; udp sport 7131 drop;"
    shell(lab, f"nft 'table inet replies {{ chain c {{ {chain} }}; }}'")
    try:
        for address in (lab.vips[V4], ""):
            with lab.open(V4, UDP, place=HOST) as server, lab.connect(V4, UDP, port=7131) as udp:
                server.bind((address, 7131))
                udp.send(b"join")
                one = Session(server, udp, server.recvfrom(100)[1])
                try:
                    one.talk()
                except PermissionError as error:
                    assert address == ""
                    raise UnheardServerError from error
    finally:
        shell(lab, "nft delete table inet replies")
