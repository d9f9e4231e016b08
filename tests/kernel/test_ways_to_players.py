"""Networks that lose only some of a game's packets: the long ones, or those of one address or one exit."""

import contextlib
import functools
import itertools
import time
from collections.abc import Iterator
from pathlib import Path
from socket import AF_INET, AF_PACKET, SOCK_DGRAM, htons, inet_aton, socket

import pytest
from harms import EndedError, nobody_ended
from harness import ECHO_PORT, SMALLEST_TOPOLOGY, Lab, let_nodes_look, wait_until
from one_host import HOST, SilenceError, exchange, fault, one_host_lab, served_or_refused, shell
from running_clock import Stopwatch, rest
from source_checks import at_switch, no_anycast_source
from test_services import apply, service

ETH_P_ALL = 3
OWN_PORT = 7521


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with one_host_lab(tmp_path) as running:
        yield running


def player_at(lab: Lab, address: str) -> socket:
    player: socket = lab.open(AF_INET, SOCK_DGRAM)
    player.bind((address, 0))
    player.connect((lab.vips[AF_INET], ECHO_PORT))
    player.settimeout(2)
    return player


def wait_for_probe(lab: Lab) -> None:
    """With no player, the host sends nothing else from the anycast address."""
    with lab.open(AF_PACKET, SOCK_DGRAM, htons(ETH_P_ALL), place=HOST) as capture:
        while (
            capture.recv(99)[12:18]
            != inet_aton(lab.vips[AF_INET]) + inet_aton(lab.backend(1, 0)["address"])[:2]
        ):
            pass


def demand_a_long_reply(lab: Lab, place: str, size: int) -> None:
    """The first may be lost, since its error teaches the sender."""
    with (
        lab.open(AF_INET, SOCK_DGRAM, place=place) as server,
        lab.connect(AF_INET, SOCK_DGRAM, port=OWN_PORT) as player,
    ):
        server.bind(("", OWN_PORT))
        sizes = set()
        for _ in range(8):
            player.send(b"more")
            address = server.recvfrom(9)[1]
            server.sendto(bytes(size), address)
            rest(0.05)
            server.sendto(b"short", address)
            while (reply := player.recv(size)) != b"short":
                sizes.add(len(reply))
    if size not in sizes:
        raise SilenceError


@pytest.mark.xfail(strict=True, raises=SilenceError, reason="docs/known-issues/udp-path-mtu.toml")
def test_known_issue_a_wildcard_udp_server_learns_a_narrow_paths_mtu(lab: Lab) -> None:
    with lab.connect(AF_INET, SOCK_DGRAM) as player:
        route = shell(lab, "router", f"ip route get {player.getsockname()[0]}").split(" src ")[0]
    shell(lab, "router", f"ip route add {route} mtu lock 1400")
    demand_a_long_reply(lab, HOST, 1420)


@pytest.mark.xfail(strict=True, raises=SilenceError, reason="docs/known-issues/blackholed-players.toml")
def test_known_issue_a_player_in_a_hosts_blackhole_is_answered(lab: Lab) -> None:
    shell(lab, HOST, "ip route add blackhole 203.0.113.128/25")
    let_nodes_look()
    with lab.open(AF_INET) as player, served_or_refused():
        player.bind(("203.0.113.130", 0))
        player.settimeout(2)
        player.connect((lab.vips[AF_INET], ECHO_PORT))


@pytest.mark.xfail(strict=True, raises=EndedError, reason="docs/known-issues/one-filtered-address.toml")
def test_known_issue_a_filtered_address_leaves_the_hosts_other_addresses_open(lab: Lab) -> None:
    new = "192.0.2.99"
    with at_switch(lab, [HOST], f"ip saddr {new} drop"):
        apply(lab, service("game", [*lab.vips.values(), new], ECHO_PORT))
        stopwatch = Stopwatch()
        while stopwatch.running_s < 15:
            with nobody_ended(), lab.connect(AF_INET, SOCK_DGRAM) as player:
                exchange(player)
            rest(0.1)


@pytest.mark.xfail(strict=True, raises=SilenceError, reason="docs/known-issues/new-source-check.toml")
def test_known_issue_a_player_who_comes_as_a_source_check_begins_is_answered_in_time(lab: Lab) -> None:
    """Its next probe is a second away. It then takes a second to be sure, and waits for another."""
    with player_at(lab, "203.0.113.7") as player:
        wait_for_probe(lab)
        began_at = time.monotonic()  # The host's timers go on while the running clock stands still.
        with at_switch(lab, [HOST], no_anycast_source(lab)):
            with served_or_refused():
                exchange(player)
            if time.monotonic() - began_at > 2:
                raise SilenceError


@pytest.mark.xfail(strict=True, raises=SilenceError, reason="docs/known-issues/some-exits-filtered.toml")
def test_known_issue_nobody_hangs_if_one_of_two_exits_is_behind_a_source_check(tmp_path: Path) -> None:
    topology = SMALLEST_TOPOLOGY.replace("forwarders_per_site = 1", "forwarders_per_site = 2")
    with one_host_lab(tmp_path, topology + 'replies = "forwarder"') as lab:
        for exit_number in range(2):  # The host does notice if it is the one that all of its probes take.
            wait_until(lambda: fault(lab) == "", "the host is in order")
            with at_switch(lab, [f"forwarder 1 {exit_number}"], no_anycast_source(lab)):
                rest(3.5)
                for number in range(100, 116):
                    with player_at(lab, f"203.0.113.{number}") as player, served_or_refused():
                        exchange(player)


@pytest.mark.xfail(strict=True, raises=SilenceError, reason="docs/known-issues/narrow-ecmp-member.toml")
def test_known_issue_long_packets_leave_a_narrow_member_of_an_ecmp_group(lab: Lab) -> None:
    """The member has the tunnels' source ports, and not that of the forwarder's socket."""
    forwarder = lab.info["forwarders"][0]
    own = ", ".join({lab.fabric_port(forwarder, key) for key in ("address", "wan_address")})
    rule = f"udp sport != {{ {own} }} meta length > 1000 drop"
    with contextlib.ExitStack() as stack, at_switch(lab, ["forwarder 0 0"], rule):
        crowd = [stack.enter_context(player_at(lab, "203.0.113.7")) for _ in range(8)]
        stopwatch = Stopwatch()
        for player in itertools.takewhile(lambda _: stopwatch.running_s < 10, itertools.cycle(crowd)):
            for _ in range(500):
                exchange(player)
            player.send(bytes(1100))
            player.send(b"short")
            sizes = [len(reply) for reply in iter(functools.partial(player.recv, 1100), b"short")]
            if not sizes and stopwatch.running_s > 3:
                raise SilenceError
