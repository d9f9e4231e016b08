"""Networks that lose only some of a game's packets: the long ones, or those of one address or one exit."""

import contextlib
import errno
import functools
import itertools
import tomllib
from collections.abc import Iterator
from pathlib import Path
from socket import AF_INET, AF_INET6, IPPROTO_IP, SO_ERROR, SO_MARK, SOCK_DGRAM, SOL_SOCKET, socket

import pytest
from harms import nobody_ended
from harness import ECHO_PORT, PROGRAM, SMALLEST_TOPOLOGY, Lab, let_nodes_look, wait_until
from one_host import (
    HOST,
    SilenceError,
    add_setting,
    assert_served,
    exchange,
    fault,
    kernel_packets,
    one_host_lab,
    restart_agent,
    served_or_refused,
    shell,
)
from running_clock import Stopwatch, rest, turns
from source_checks import at_switch, no_anycast_source
from test_services import apply, service

OWN_PORT = 7521
EVERY_SOURCE = "ip saddr != 198.18.0.0/16 drop"


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with one_host_lab(tmp_path) as running:
        yield running


def give_the_host(seconds: float) -> None:
    """A deadline, and so wholly in running time."""
    for _ in turns(seconds, every_s=0.01):
        pass


def player_at(lab: Lab, address: str, knocks: bool = False) -> socket:
    player = lab.open(AF_INET, SOCK_DGRAM)
    player.bind((address, 0))
    (player.connect if knocks else player.join)((lab.vips[AF_INET], ECHO_PORT))
    player.settimeout(2)
    return player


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


def test_a_wildcard_udp_server_learns_a_narrow_paths_mtu(lab: Lab) -> None:
    with lab.connect(AF_INET, SOCK_DGRAM) as player:
        route = shell(lab, "router", f"ip route get {player.getsockname()[0]}").split(" src ")[0]
    shell(lab, "router", f"ip route add {route} mtu lock 1400")
    demand_a_long_reply(lab, HOST, 1420)
    assert "mtu 1400" in shell(lab, HOST, "ip route show table 7200")
    restart_agent(lab, "ip route flush cache")
    wait_until(lambda: "mtu" not in shell(lab, HOST, "ip route show table 7200"), "it forgets as Linux does")


@pytest.mark.parametrize("connects", [False, True])
def test_so_does_one_of_ipv6(lab: Lab, connects: bool) -> None:
    def long_reply_arrives() -> bool:
        for reply in (bytes(1400), b"short"):
            server.send(reply) if connects else server.sendto(reply, address)
        return bool(list(iter(functools.partial(player.recv, 1400), b"short")))

    def is_served() -> bool:
        server.getsockopt(SOL_SOCKET, SO_ERROR)
        with contextlib.suppress(OSError):  # A connected socket is told of each error.
            return long_reply_arrives()
        return False

    with (
        lab.open(AF_INET6, SOCK_DGRAM, place=HOST) as server,
        lab.connect(AF_INET6, SOCK_DGRAM, port=OWN_PORT) as player,
    ):
        route = shell(lab, "router", f"ip route get {player.getsockname()[0]}").split(" src ")[0]
        shell(lab, "router", f"ip route add {route.replace('from ::', '')} mtu lock 1400")
        server.bind(("", OWN_PORT))
        player.send(b"more")
        address = server.recvfrom(9)[1]
        if connects:
            server.connect(address)
        wait_until(is_served, "a long reply arrives", patience_s=3)


def test_so_does_one_that_forbids_fragments_and_is_asked_at_the_hosts_own_address(lab: Lab) -> None:
    ip_mtu_discover, ip_pmtudisc_do = 10, 2

    def is_told() -> bool:
        player.sendto(b"more", (lab.backend(1, 0)["address"], 7522))
        address = server.recvfrom(9)[1]
        try:
            server.sendto(bytes(1420), address)
        except OSError as error:
            return error.errno == errno.EMSGSIZE
        return False

    shell(lab, "backend 2 0", "ip address add 198.19.7.2/32 dev lo")
    shell(lab, "router", f"ip route add 198.19.7.2 via {lab.backend(2, 0)['address']} mtu lock 1400")
    with (
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as server,
        lab.open(AF_INET, SOCK_DGRAM, place="backend 2 0") as player,
    ):
        server.setsockopt(IPPROTO_IP, ip_mtu_discover, ip_pmtudisc_do)
        server.bind(("", 7522))
        player.bind(("198.19.7.2", 0))
        wait_until(is_told, "its datagram is too long", patience_s=3)


def test_a_player_in_a_hosts_blackhole_is_answered(lab: Lab) -> None:
    shell(lab, HOST, "ip route add blackhole 203.0.113.128/25")
    let_nodes_look()
    with lab.open(AF_INET) as player, pytest.raises(ConnectionRefusedError):
        player.bind(("203.0.113.130", 0))
        player.settimeout(2)
        player.connect((lab.vips[AF_INET], ECHO_PORT))


def demand_answers(lab: Lab, address: str, patience_s: float = 2) -> None:
    """For newcomers from that address. They come for so long that no passing fault can refuse them all."""
    for _ in turns(5, 0.1):
        with served_or_refused(), player_at(lab, address, knocks=True) as player:
            player.settimeout(patience_s)
            exchange(player)


def test_a_player_in_a_blackhole_is_answered_though_the_host_routes_by_marks(lab: Lab) -> None:
    route_by_marks(lab)
    shell(lab, HOST, "ip route add blackhole 203.0.113.128/25")
    let_nodes_look()
    demand_answers(lab, "203.0.113.130")


def route_by_marks(lab: Lab) -> None:
    shell(lab, HOST, "ip route add default via 198.18.0.1 table 9; ip rule add fwmark 9 table 9")


def test_one_whose_servers_mark_leads_round_the_blackhole_goes_on(lab: Lab) -> None:
    route_by_marks(lab)
    shell(lab, HOST, "ip route add blackhole 203.0.113.128/25")
    let_nodes_look()
    with (
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as server,
        player_at(lab, "203.0.113.130", knocks=True) as player,
    ):
        server.setsockopt(SOL_SOCKET, SO_MARK, 9)
        server.bind((lab.vips[AF_INET], OWN_PORT))
        player.connect(server.getsockname())
        for _ in turns(2, every_s=0.4):
            player.send(b"move")
            server.sendto(*server.recvfrom(9))
            assert player.recv(9) == b"move"


@pytest.mark.xfail(strict=True, raises=SilenceError, reason="docs/known-issues/blackholed-players.toml")
def test_known_issue_a_later_blackhole_ends_a_flow_though_the_host_routes_by_marks(lab: Lab) -> None:
    route_by_marks(lab)
    with player_at(lab, "203.0.113.130", knocks=True) as player:
        exchange(player)
        shell(lab, HOST, "ip route add blackhole 203.0.113.128/25")
        with served_or_refused():
            exchange(player)


def ban_at_first_address(lab: Lab, player: str) -> str:
    """Returns the game's other address."""
    new = "192.0.2.99"
    shell(lab, "router", f"ip route replace {new} via {lab.info['forwarders'][0]['address']} metric 1")
    apply(lab, service("game", [*lab.vips.values(), new], ECHO_PORT))
    shell(lab, HOST, f"ip route add prohibit {player} table 9; ip rule add from {lab.vips[AF_INET]} table 9")
    let_nodes_look()
    return new


def test_a_player_who_is_banned_at_one_address_is_answered(lab: Lab) -> None:
    ban_at_first_address(lab, "203.0.113.130")
    demand_answers(lab, "203.0.113.130")


def test_a_ban_at_one_address_spares_the_players_of_another(lab: Lab) -> None:
    new = ban_at_first_address(lab, "198.18.0.1")
    with lab.open(AF_INET, SOCK_DGRAM, place="router") as player:
        player.join((new, ECHO_PORT))
        exchange(player)


@contextlib.contextmanager
def filtered_address(lab: Lab) -> Iterator[str]:
    """The game has one more, and the host has found that it may not send from that."""
    new = "192.0.2.99"
    shell(lab, "router", f"ip route replace {new} via {lab.info['forwarders'][0]['address']} metric 1")
    with at_switch(lab, [HOST], f"ip saddr {new} drop"):
        apply(lab, service("game", [*lab.vips.values(), new], ECHO_PORT))
        wait_until(lambda: new in (fault(lab) or ""), "the host reports it")
        let_nodes_look()
        yield new


def test_a_filtered_address_leaves_the_hosts_other_addresses_open(lab: Lab) -> None:
    with filtered_address(lab) as new:
        before = kernel_packets(lab)[1]
        assert_served(lab)
        assert kernel_packets(lab)[1] > before
        with lab.open(AF_INET, place="router") as player, pytest.raises(ConnectionRefusedError):
            player.connect((new, ECHO_PORT))


def test_the_players_of_a_filtered_address_go_to_another_host(lab: Lab) -> None:
    lab.do("backend_add", site=1, count=1)
    wait_until(lambda: lab.forwarder_statuses(0)[0]["hosts_accepting"] == 2, "another host")
    lab.serve_echo([(1, 1)])
    with filtered_address(lab) as new:
        for _ in range(40):
            with nobody_ended(), lab.open(AF_INET, place="router") as player:
                player.join((new, ECHO_PORT))


def add_many_services(lab: Lab) -> None:
    """One has no address that a probe can try."""
    config = Path(lab.backend(1, 0)["config"])
    others = {f"g{number}": f"192.0.2.{100 + number}" for number in range(7)} | {"six": "2001:db8:77::1"}
    services = [service(name, [address], ECHO_PORT) for name, address in others.items()]
    apply(lab, service("game", list(lab.vips.values()), ECHO_PORT) + "".join(services))
    for name in others:
        lab.run(HOST, PROGRAM, "backend", "add", name, "--service", name, "--config", config)


def test_a_check_of_every_source_closes_many_services_soon(lab: Lab) -> None:
    add_many_services(lab)
    with at_switch(lab, [HOST], EVERY_SOURCE):
        wait_until(lambda: lab.forwarder_statuses(0)[0]["hosts_accepting"] == 0, "it closes", patience_s=6)


def test_a_host_of_many_services_soon_leaves_four_exits_that_check_every_source(tmp_path: Path) -> None:
    topology = SMALLEST_TOPOLOGY.replace("forwarders_per_site = 1", "forwarders_per_site = 4")
    with one_host_lab(tmp_path, topology) as lab:
        site = tomllib.loads(Path(lab.backend(1, 0)["config"]).read_text())["node"]["site"]
        add_setting(lab, f'replies = "forwarder"\nexit_sites = ["{site}"]')
        restart_agent(lab)
        add_many_services(lab)
        with at_switch(lab, [f"forwarder 1 {number}" for number in range(4)], EVERY_SOURCE):
            give_the_host(6)
            assert fault(lab) == ""
            for number in range(100, 116):
                with player_at(lab, f"203.0.113.{number}") as player:
                    exchange(player)


def test_all_are_served_if_one_of_two_exits_is_behind_a_source_check(tmp_path: Path) -> None:
    topology = SMALLEST_TOPOLOGY.replace("forwarders_per_site = 1", "forwarders_per_site = 2")
    with one_host_lab(tmp_path, topology + 'replies = "forwarder"') as lab:
        for exit_number in range(2):
            wait_until(lambda: fault(lab) == "", "the host is in order")
            with at_switch(lab, [f"forwarder 1 {exit_number}"], no_anycast_source(lab)):
                give_the_host(3.5)
                for number in range(100, 116):
                    with player_at(lab, f"203.0.113.{number}") as player:
                        exchange(player)


def test_a_filtered_exit_is_left_though_only_one_site_is_sound(tmp_path: Path) -> None:
    with (
        one_host_lab(tmp_path, SMALLEST_TOPOLOGY + 'replies = "forwarder"') as lab,
        at_switch(lab, ["forwarder 1 0", "forwarder 2 0"], no_anycast_source(lab)),
    ):
        give_the_host(3)
        demand_answers(lab, "203.0.113.100", patience_s=0.5)


def test_long_packets_leave_a_narrow_member_of_an_ecmp_group(lab: Lab) -> None:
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
