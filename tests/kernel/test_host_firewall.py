"""A game host's firewall drops players, who must be told; those whom it passes must not be."""

import contextlib
import select
import socket
import time
from collections.abc import Iterator
from socket import AF_INET, AF_INET6, SOCK_DGRAM

import pytest
from containers import start_container
from harness import Lab, let_nodes_look, read_greeting, readable
from newcomers import Tries
from one_host import (
    HOST,
    SilenceError,
    assert_both_hear,
    assert_served,
    both_ends,
    exchange,
    firewall,
    one_host_lab,
    served_or_refused,
    shell,
)
from running_clock import Stopwatch, excused_s, rest, turns

# An agent drops the datagrams for a container whose link has changed, until that has answered it twice.
DOUBTED_FOR_S = 2
both_families = pytest.mark.parametrize("family", [AF_INET, AF_INET6], ids=["v4", "v6"])


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with one_host_lab(tmp_path_factory.mktemp("host_firewall")) as running:
        yield running


def test_a_game_hosts_firewall_is_noticed(lab: Lab) -> None:
    assert_served(lab)
    with firewall(lab, HOST, "input", "tcp dport 7000 drop"), lab.open(AF_INET) as tcp:
        time.sleep(2)
        stopwatch = Stopwatch()
        with served_or_refused():
            tcp.connect((lab.vips[AF_INET], 7000))
        assert stopwatch.running_s <= 2


def refused_unanswered(lab: Lab) -> int:
    return lab.status(lab.backend(1, 0))["counters"]["refused_connections"]["unanswered"]


@both_families
def test_a_port_that_a_game_host_drops_costs_only_its_own_clients(lab: Lab, family: int) -> None:
    before = refused_unanswered(lab)
    with firewall(lab, HOST, "input", "tcp dport 7022 drop"):
        with pytest.raises(ConnectionRefusedError):
            lab.knock(family, port=7023)  # The host itself refuses this one, which is closed.
        tries = Tries()
        while True:
            with pytest.raises(ConnectionRefusedError):
                lab.knock(family, port=7022)
            if refused_unanswered(lab) > before or not tries.allow_another():  # A forwarder may have refused.
                break
        assert_served(lab)
    assert refused_unanswered(lab) == before + 1


def test_a_client_whose_first_syn_a_game_host_drops_is_served(lab: Lab) -> None:
    with lab.open(AF_INET) as tcp:
        with firewall(lab, HOST, "input", "tcp dport 7000 drop"):
            tcp.setblocking(False)
            tcp.connect_ex((lab.vips[AF_INET], 7000))
            time.sleep(0.2)
        tcp.settimeout(3)
        read_greeting(tcp)


@both_families
def test_a_game_hosts_firewall_that_drops_udp_is_noticed(lab: Lab, family: int) -> None:
    with firewall(lab, HOST, "input", "udp dport 7000 drop"), lab.knock(family, SOCK_DGRAM) as udp:
        udp.settimeout(2)
        with pytest.raises(ConnectionRefusedError):
            exchange(udp)


def keep_sending(udp: socket.socket, seconds: float, datagram: bytes = b"move") -> None:
    """It raises any error that comes."""
    for _ in turns(seconds, every_s=0.05):
        udp.send(datagram)


@both_families
def test_so_is_one_that_begins_to_drop_a_flow_which_goes_on_afterwards(lab: Lab, family: int) -> None:
    with lab.connect(family, SOCK_DGRAM) as udp:
        for _ in range(3):
            exchange(udp)
        with firewall(lab, HOST, "input", "udp dport 7000 drop"), pytest.raises(ConnectionRefusedError):
            keep_sending(udp, 2)
        let_nodes_look()
        udp.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        exchange(udp)


def test_a_few_dropped_datagrams_end_no_flow(lab: Lab) -> None:
    with lab.connect(AF_INET, SOCK_DGRAM) as udp:
        exchange(udp)
        time.sleep(0.3)
        with firewall(lab, HOST, "input", "udp dport 7000 drop"):
            for _ in range(3):
                udp.send(b"lost")
                time.sleep(0.6)
        exchange(udp)


@both_families
def test_a_udp_server_that_never_answers_is_not_taken_for_a_firewall(lab: Lab, family: int) -> None:
    """The address that each binds, and whether it connects. The last port is reached by NAT."""
    vip = lab.vips[family]
    kinds = {7510: ("", False), 7511: ("", True), 7512: (vip, True), 7513: (vip, True)}
    chain = "type nat hook prerouting priority dstnat; udp dport 7514 dnat to :7513;"
    with contextlib.ExitStack() as stack:
        shell(lab, HOST, f"nft 'table inet ports {{ chain c {{ {chain} }}; }}'")
        stack.callback(shell, lab, HOST, "nft delete table inet ports")
        crowd = []
        for port, (address, connects) in kinds.items():
            server = stack.enter_context(lab.open(family, SOCK_DGRAM, place=HOST))
            server.bind((address, port))
            crowd.append(stack.enter_context(lab.connect(family, SOCK_DGRAM, port=port + (port == 7513))))
            crowd[-1].send(b"join")
            player = server.recvfrom(10)[1]
            if connects:
                server.connect(player)
        for player in crowd * 25:
            player.send(b"move")
            time.sleep(0.025)


def test_a_firewall_before_a_connected_udp_socket_is_noticed(lab: Lab) -> None:
    with (
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as server,
        lab.connect(AF_INET, SOCK_DGRAM, port=7515) as udp,
    ):
        server.bind(("", 7515))
        udp.send(b"join")
        server.connect(server.recvfrom(10)[1])
        with firewall(lab, HOST, "input", "udp dport 7515 drop"), contextlib.suppress(ConnectionRefusedError):
            keep_sending(udp, 2)
            raise SilenceError


@both_families
@pytest.mark.parametrize(
    ("hook", "rule", "writers"),
    [("input", "dport", [0]), ("input", "dport", [1]), ("input", "dport", [0, 1]), ("output", "sport", [0])],
    ids=["client-writes", "server-writes", "both-write", "replies-dropped"],
)
def test_an_open_connection_that_the_firewall_drops_is_reset(
    lab: Lab, family: int, hook: str, rule: str, writers: list[int]
) -> None:
    with both_ends(lab, family) as ends, firewall(lab, HOST, hook, f"tcp {rule} 7520 drop"):
        for writer in writers:
            ends[writer].send(b"x")
        ends[0].settimeout(2)
        if 1 in writers:
            assert ends[0].recv(1) == b"x"
        with pytest.raises(ConnectionResetError):
            ends[0].recv(1)


def test_so_is_one_whose_server_streams(lab: Lab) -> None:
    with both_ends(lab, AF_INET) as (client, server), firewall(lab, HOST, "input", "tcp dport 7520 drop"):
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client.send(b"x")
        for _ in range(40):
            server.send(b"news")
            time.sleep(0.01)
        client.settimeout(5)
        with pytest.raises(ConnectionResetError):
            while client.recv(1000):
                pass


def test_and_in_time_though_its_client_is_far(lab: Lab) -> None:
    """The server's timer is that of a round trip of 200 ms."""
    shell(lab, HOST, "ip route add 203.0.113.0/24 via 198.18.0.1 rto_min 400ms")
    try:
        with both_ends(lab, AF_INET) as (client, server), firewall(lab, HOST, "input", "tcp dport 7520 drop"):
            server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with pytest.raises(ConnectionResetError):
                for _ in turns(2, every_s=0):
                    server.send(b"news")
                    time.sleep(0.1)
                    while select.select([client], [], [], 0)[0]:
                        client.recv(1000)
    finally:
        shell(lab, HOST, "ip route delete 203.0.113.0/24")


def test_one_whose_data_alone_is_dropped_for_a_while_goes_on(lab: Lab) -> None:
    with both_ends(lab, AF_INET) as (client, server):
        with firewall(lab, HOST, "input", "tcp dport 7520 meta length > 100 drop"):
            client.send(bytes(100))
            time.sleep(2)
        assert server.recv(100) == bytes(100)
        assert_both_hear(client, server)


def test_a_firewall_before_a_tcp_connections_first_bytes_is_noticed(lab: Lab) -> None:
    with lab.open(AF_INET, place=HOST) as listener:
        listener.bind(("", 7521))
        listener.listen()
        with (
            lab.connect(AF_INET, port=7521) as client,
            listener.accept()[0],
            firewall(lab, HOST, "input", "tcp dport 7521 drop"),
        ):
            client.send(b"x")
            if not readable([client], 3):
                raise SilenceError


def test_it_is_noticed_in_time_though_the_client_resends_seldom(lab: Lab) -> None:
    """After 0.7 s, and after 2.1 s. A slow handshake adds to both, and the first must stay under 1 s."""
    route = shell(lab, "client", "ip route show default").strip().replace("default", lab.vips[AF_INET])
    shell(lab, "client", f"ip route add {route} rto_min 700ms; sysctl -q net.ipv4.tcp_early_retrans=0")
    try:
        with lab.open(AF_INET, place=HOST) as listener:
            listener.bind(("", 7522))
            listener.listen()
            stopwatch = Stopwatch()
            with (
                lab.connect(AF_INET, port=7522) as client,
                firewall(lab, HOST, "input", "tcp dport 7522 drop"),
            ):
                began = time.monotonic()
                client.send(b"x")
                assert readable([client], 10)
                ended = time.monotonic()
                assert ended - began - excused_s(began, ended, stopwatch.stood_s) <= 2
    finally:
        shell(lab, "client", f"ip route delete {route}; sysctl -q net.ipv4.tcp_early_retrans=3")


@contextlib.contextmanager
def prerouting(lab: Lab, kind: str, priority: str, rules: str) -> Iterator[None]:
    chain = f"type {kind} hook prerouting priority {priority}; {rules};"
    shell(lab, HOST, f"nft 'table inet {priority}_ {{ chain c {{ {chain} }}; }}'")
    try:
        yield
    finally:
        shell(lab, HOST, f"nft delete table inet {priority}_")


def assert_all_arrive_and_draw_no_error(server: socket.socket, player: socket.socket) -> None:
    for _ in range(50):
        player.send(b"move")
        server.connect(server.recvfrom(10)[1])
        time.sleep(0.05)


@both_families
@pytest.mark.parametrize("rule", ["udp dport set 7517 notrack", "ct zone set 5"], ids=["stateless", "zone"])
def test_a_silent_connected_socket_behind_any_nat_is_left_alone(lab: Lab, family: int, rule: str) -> None:
    with (
        prerouting(lab, "filter", "raw", f"udp dport 7516 {rule}"),
        prerouting(lab, "nat", "dstnat", "udp dport 7516 dnat to :7517"),
        lab.open(family, SOCK_DGRAM, place=HOST) as server,
        lab.connect(family, SOCK_DGRAM, port=7516) as udp,
    ):
        server.bind((lab.vips[family], 7517))
        assert_all_arrive_and_draw_no_error(server, udp)


@contextlib.contextmanager
def joined(
    lab: Lab, family: int, port: int, place: str = HOST
) -> Iterator[tuple[socket.socket, socket.socket]]:
    """A player and its server, which has heard it once. NAT leads port 7531 to the server's."""
    with (
        prerouting(lab, "nat", "dstnat", "udp dport 7531 dnat to :7530"),
        lab.open(family, SOCK_DGRAM, place=place) as server,
        lab.connect(family, SOCK_DGRAM, port=port) as udp,
    ):
        server.bind(("", 7530 if place == HOST else 7000))
        udp.send(b"join")
        assert server.recv(10) == b"join"
        yield udp, server


def stream_beside(datagram: bytes, udp: socket.socket, server: socket.socket) -> None:
    """For 2 s the player sends that, and hears all that its server sends. It raises any error that comes."""
    for _ in range(40):
        udp.send(datagram)
        server.sendto(b"state", udp.getsockname())
        assert udp.recv(10) == b"state"
        time.sleep(0.05)


plain_and_mapped = pytest.mark.parametrize("port", [7530, 7531], ids=["plain", "mapped"])


@both_families
@plain_and_mapped
def test_a_spectator_whose_keepalives_are_dropped_goes_on(lab: Lab, family: int, port: int) -> None:
    with (
        joined(lab, family, port) as (udp, server),
        firewall(lab, HOST, "input", "udp dport 7530 udp length 8 drop"),
    ):
        stream_beside(b"", udp, server)
        udp.send(b"leave")
        assert server.recv(10) == b"leave"


@both_families
@plain_and_mapped
def test_a_firewall_is_noticed_once_the_server_stops_sending(lab: Lab, family: int, port: int) -> None:
    with joined(lab, family, port) as (udp, server), firewall(lab, HOST, "input", "udp dport 7530 drop"):
        stream_beside(bytes(3000), udp, server)
        with pytest.raises(ConnectionRefusedError):
            keep_sending(udp, 2, bytes(3000))


@pytest.mark.xfail(strict=True, raises=SilenceError, reason="journal/unanswered-syns.md")
def test_known_issue_a_firewall_is_noticed_though_the_server_goes_on_sending(lab: Lab) -> None:
    """It looks like that spectator."""
    with (
        joined(lab, AF_INET, 7530) as (udp, server),
        firewall(lab, HOST, "input", "udp dport 7530 drop"),
        contextlib.suppress(ConnectionRefusedError),
    ):
        stream_beside(bytes(3000), udp, server)
        raise SilenceError


def test_a_silent_server_that_takes_its_datagrams_early_is_left_alone(lab: Lab) -> None:
    """By a transparent proxy's rule, and by a change of their source that netfilter does not track."""
    ip_transparent = 19
    rules = "udp dport 7532 tproxy ip to :7534 notrack; udp dport 7533 udp sport set 9 notrack"
    with (
        prerouting(lab, "filter", "raw", rules),
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as proxy,
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as server,
        lab.connect(AF_INET, SOCK_DGRAM, port=7532) as first,
        lab.connect(AF_INET, SOCK_DGRAM, port=7533) as second,
    ):
        proxy.setsockopt(socket.IPPROTO_IP, ip_transparent, 1)
        proxy.bind(("", 7534))
        server.bind(("", 7533))
        for player, taker in [(first, proxy), (second, server)] * 40:
            player.send(b"move")
            assert taker.recv(10) == b"move"
            time.sleep(0.025)


def test_so_is_a_connected_one_whose_other_datagrams_are_dropped(lab: Lab) -> None:
    """Each may have the buffer that the player's has just left."""
    with (
        firewall(lab, HOST, "output", "udp dport 9 drop"),
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as server,
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as other,
        lab.connect(AF_INET, SOCK_DGRAM, port=7535) as udp,
    ):
        server.bind(("", 7535))
        for _ in range(40):
            udp.send(b"move")
            server.connect(player := server.recvfrom(10)[1])
            with pytest.raises(PermissionError):
                other.sendto(b"log", (player[0], 9))
            time.sleep(0.05)


def test_so_is_one_that_reads_ahead_of_a_drop_rule_and_answers(lab: Lab) -> None:
    port = 7536
    with (
        firewall(lab, HOST, "input", f"udp dport {port} drop"),
        lab.open(socket.AF_PACKET, SOCK_DGRAM, place=HOST) as tap,
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as server,
        lab.connect(AF_INET, SOCK_DGRAM, port=port) as udp,
    ):
        tap.bind(("eth0", 3))  # Every protocol.
        server.bind(("", port))
        for _ in range(40):
            udp.send(b"move")
            while tap.recv(100)[28:] != b"move":
                pass
            server.sendto(b"state", udp.getsockname())
            time.sleep(0.05)


def test_a_silent_container_is_left_alone_and_one_behind_a_firewall_is_noticed(lab: Lab) -> None:
    container = fresh_container(lab)
    with lab.open(AF_INET, SOCK_DGRAM, place=container) as server:
        server.bind(("", 7000))
        with lab.connect(AF_INET, SOCK_DGRAM, port=7001) as udp:
            keep_sending(udp, 2)
        with firewall(lab, HOST, "forward", "drop"), lab.knock(AF_INET, SOCK_DGRAM, port=7001) as udp:
            udp.settimeout(2)
            with pytest.raises(ConnectionRefusedError):
                exchange(udp)
    shell(lab, HOST, "nft delete table inet docker")


def fresh_container(lab: Lab) -> str:
    for command in ("ip link delete docker0", "ip link delete box", "nft delete table inet docker"):
        shell(lab, HOST, f"{command} 2>/dev/null || true")
    container = start_container(lab, 1, 0, published=7001, port=7000)
    rest(DOUBTED_FOR_S)
    return container


def test_so_is_a_silent_container_in_another_zone_that_sees_its_player_masqueraded(lab: Lab) -> None:
    container = fresh_container(lab)
    shell(lab, HOST, "nft add rule inet docker out udp dport 7000 masquerade")
    with (
        prerouting(lab, "filter", "raw", "udp dport 7001 ct zone set 5"),
        lab.open(AF_INET, SOCK_DGRAM, place=container) as server,
        lab.connect(AF_INET, SOCK_DGRAM, port=7001) as udp,
    ):
        server.bind(("", 7000))
        assert_all_arrive_and_draw_no_error(server, udp)
    assert lab.status(lab.backend(1, 0))["fault"] == ""
    assert_served(lab)


def test_so_is_one_that_stateless_nat_reaches_by_a_device_with_no_address(lab: Lab) -> None:
    container = fresh_container(lab)
    script = "nft delete table inet docker; ip link delete docker0; ip route add 172.17.0.2 dev box"
    shell(lab, HOST, script)
    rest(DOUBTED_FOR_S)
    with (
        prerouting(lab, "filter", "raw", "udp dport 7518 ip daddr set 172.17.0.2 notrack"),
        lab.open(AF_INET, SOCK_DGRAM, place=container) as server,
        lab.connect(AF_INET, SOCK_DGRAM, port=7518) as udp,
    ):
        server.bind(("", 7518))
        assert_all_arrive_and_draw_no_error(server, udp)
        with firewall(lab, HOST, "forward", "drop"), pytest.raises(ConnectionRefusedError):
            keep_sending(udp, 2)
    shell(lab, HOST, "ip link delete box")


def test_a_containers_spectator_whose_keepalives_are_dropped_goes_on(lab: Lab) -> None:
    with (
        joined(lab, AF_INET, 7001, fresh_container(lab)) as (udp, server),
        firewall(lab, HOST, "forward", "udp dport 7000 udp length 8 drop"),
    ):
        stream_beside(b"", udp, server)


@pytest.mark.xfail(strict=True, raises=ConnectionRefusedError, reason="journal/full-accept-queue.md")
def test_known_issue_a_client_waits_for_room_in_the_accept_queue(lab: Lab) -> None:
    with lab.open(AF_INET, place=HOST) as listener:
        listener.bind(("", 7529))
        listener.listen(0)
        with lab.connect(AF_INET, port=7529), lab.open(AF_INET) as second:
            assert readable([listener], 10)
            second.setblocking(False)
            second.connect_ex((lab.vips[AF_INET], 7529))
            if readable([second], 3):
                second.recv(1)
            for _ in range(2):
                listener.accept()[0].close()
