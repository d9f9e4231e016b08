"""Nodes beside other programs that filter, tidy up, freeze them or share their host."""

import collections
import contextlib
import os
import re
import socket
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from socket import AF_INET, AF_INET6, SOCK_DGRAM

import pytest
from containers import start_container
from harness import PROGRAM, TUN, Lab, read_greeting, wait_until
from one_host import (
    FORWARDER,
    HOST,
    SilenceError,
    assert_served,
    exchange,
    one_host_lab,
    served_or_refused,
    shell,
)

both_families = pytest.mark.parametrize("family", [AF_INET, AF_INET6], ids=["v4", "v6"])


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with one_host_lab(tmp_path_factory.mktemp("neighbours")) as running:
        yield running


@contextlib.contextmanager
def firewall(lab: Lab, place: str, hook: str, rules: str) -> Iterator[None]:
    shell(
        lab, place, f"nft 'table inet wall {{ chain c {{ type filter hook {hook} priority 0; {rules}; }}; }}'"
    )
    try:
        yield
    finally:
        shell(lab, place, "nft delete table inet wall")


def announced(lab: Lab) -> set[int]:
    """The metrics of the routes that BIRD reads."""
    routes = shell(lab, FORWARDER, "ip -4 route show table all; ip -6 route show table all")
    return {int(metric) for metric in re.findall(r"table 7100 .*metric (\d+)", routes)}


def forwarder_status(lab: Lab) -> dict:
    return lab.status(lab.info["forwarders"][0])


@pytest.mark.parametrize("rules", ["policy drop", "ct state invalid drop", "meta nfproto ipv6 drop"])
def test_a_forwarder_whose_firewall_drops_players_is_a_last_resort(lab: Lab, rules: str) -> None:
    with firewall(lab, FORWARDER, "forward", rules):
        wait_until(lambda: announced(lab) == {200}, "it is a last resort", patience_s=5)
        status = forwarder_status(lab)
        assert not status["ready"]
        assert "firewall" in status["fault"]
    wait_until(lambda: announced(lab) == {100}, "it is preferred again")
    assert_served(lab)


@pytest.mark.parametrize("flag", ["-4", "-6"])
def test_so_is_one_that_has_lost_its_default_route(lab: Lab, flag: str) -> None:
    route = shell(lab, FORWARDER, f"ip {flag} route show default").strip()
    shell(lab, FORWARDER, f"ip {flag} route delete default")
    try:
        wait_until(lambda: announced(lab) == {200}, "it is a last resort", patience_s=2)
        status = forwarder_status(lab)
        assert not status["ready"]
        assert "no default route" in status["fault"]
    finally:
        shell(lab, FORWARDER, f"ip {flag} route add {route}")
    wait_until(lambda: announced(lab) == {100}, "it is preferred again")
    assert_served(lab)


def test_its_successor_is_a_last_resort_from_the_start(lab: Lab) -> None:
    with firewall(lab, FORWARDER, "forward", "policy drop"):
        wait_until(lambda: announced(lab) == {200}, "it is a last resort", patience_s=5)
        changes = lab.start(FORWARDER, "timeout", "4", "ip", "monitor", "route")
        before = lab.handovers()
        lab.do("forwarder_upgrade", site=0, forwarder=0)
        wait_until(lambda: lab.handovers() > before, "the handover")
        assert not re.search(r"table 7100 .*metric 100", changes.stdout.read())
    wait_until(lambda: announced(lab) == {100}, "it is preferred again")


def test_a_firewall_that_passes_only_a_games_protocol_is_no_fault(lab: Lab) -> None:
    with firewall(lab, FORWARDER, "forward", f"policy drop; iif eth0 oif {TUN} meta l4proto udp accept"):
        time.sleep(2)
        assert forwarder_status(lab)["fault"] == ""


def test_a_firewall_that_drops_the_sites_own_addresses_is_no_fault(lab: Lab) -> None:
    with firewall(lab, FORWARDER, "forward", "ip saddr 198.18.0.0/15 drop; ip6 saddr fd00::/8 drop"):
        time.sleep(2)
        assert forwarder_status(lab)["fault"] == ""


def test_a_joined_datagram_that_fits_every_device_is_not_split(lab: Lab) -> None:
    route = shell(lab, "client", "ip -6 route show default").strip()
    with contextlib.ExitStack() as stack:
        shell(lab, "client", f"ip -6 route change {route} mtu lock 1280")
        stack.callback(shell, lab, "client", f"ip -6 route change {route}")
        stack.enter_context(firewall(lab, HOST, "input", "exthdr frag exists drop"))
        server = stack.enter_context(lab.open(AF_INET6, SOCK_DGRAM, place=HOST))
        server.bind(("", 7500))
        stack.enter_context(lab.connect(AF_INET6, SOCK_DGRAM, port=7500)).send(data := os.urandom(1350))
        assert server.recv(2000) == data


def test_a_whole_datagram_is_not_split_for_an_idle_narrow_device(lab: Lab) -> None:
    shell(lab, HOST, "ip link add narrow up mtu 1280 type veth")
    with firewall(lab, HOST, "input", "exthdr frag exists drop"), lab.connect(AF_INET6, SOCK_DGRAM) as udp:
        time.sleep(0.5)
        udp.send(data := os.urandom(1400))
        assert udp.recv(2000) == data
    shell(lab, HOST, "ip link delete narrow")


def test_a_game_hosts_firewall_is_noticed(lab: Lab) -> None:
    assert_served(lab)
    with firewall(lab, HOST, "input", "tcp dport 7000 drop"), lab.open(AF_INET) as tcp:
        time.sleep(2)
        tcp.settimeout(2)
        with served_or_refused():
            tcp.connect((lab.vips[AF_INET], 7000))


def refused_unanswered(lab: Lab) -> int:
    return lab.status(lab.backend(1, 0))["counters"]["refused_connections"]["unanswered"]


@both_families
def test_a_port_that_a_game_host_drops_costs_only_its_own_clients(lab: Lab, family: int) -> None:
    before = refused_unanswered(lab)
    with firewall(lab, HOST, "input", "tcp dport 7022 drop"):
        for port in (7023, 7022):  # The host itself refuses the first, which is closed.
            with pytest.raises(ConnectionRefusedError):
                lab.connect(family, port=port)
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
    with firewall(lab, HOST, "input", "udp dport 7000 drop"), lab.connect(family, SOCK_DGRAM) as udp:
        udp.settimeout(2)
        with pytest.raises(ConnectionRefusedError):
            exchange(udp)


def keep_sending(udp: socket.socket, seconds: float) -> None:
    """It raises any error that comes."""
    for _ in range(int(seconds * 20)):
        udp.send(b"move")
        time.sleep(0.05)


@both_families
def test_so_is_one_that_begins_to_drop_a_flow_which_goes_on_afterwards(lab: Lab, family: int) -> None:
    with lab.connect(family, SOCK_DGRAM) as udp:
        for _ in range(3):
            exchange(udp)
        with firewall(lab, HOST, "input", "udp dport 7000 drop"), pytest.raises(ConnectionRefusedError):
            keep_sending(udp, 2)
        time.sleep(0.5)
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


@pytest.mark.xfail(strict=True, raises=SilenceError, reason="journal/unanswered-syns.md")
def test_known_issue_a_firewall_before_a_connected_udp_socket_is_noticed(lab: Lab) -> None:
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


@contextlib.contextmanager
def both_ends(lab: Lab, family: int) -> Iterator[tuple[socket.socket, socket.socket]]:
    """Of a TCP connection to port 7520 that has been used: the client's and the server's."""
    with lab.open(family, place=HOST) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind(("", 7520))
        listener.listen()
        with lab.connect(family, port=7520) as client, listener.accept()[0] as server:
            server.settimeout(10)
            assert_both_hear(client, server)
            time.sleep(0.3)
            yield client, server


def assert_both_hear(client: socket.socket, server: socket.socket) -> None:
    for sender, receiver in [(client, server), (server, client)] * 3:
        sender.send(b"on")
        assert receiver.recv(2) == b"on"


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


def test_one_whose_data_alone_is_dropped_for_a_while_goes_on(lab: Lab) -> None:
    with both_ends(lab, AF_INET) as (client, server):
        with firewall(lab, HOST, "input", "tcp dport 7520 meta length > 100 drop"):
            client.send(bytes(100))
            time.sleep(2)
        assert server.recv(100) == bytes(100)
        assert_both_hear(client, server)


@pytest.mark.parametrize("script", ["ip route flush table 7100", "ip link set ff-announce0 down"])
def test_a_removed_announcement_is_put_back(lab: Lab, script: str) -> None:
    shell(lab, FORWARDER, script)
    routes = "ip -4 route show table all"
    wait_until(lambda: "table 7100" in shell(lab, FORWARDER, routes), "the route is back", patience_s=5)


def test_a_forwarder_that_is_frozen_as_a_whole_loses_its_route_until_it_runs(lab: Lab) -> None:
    with lab.frozen(lab.info["forwarders"][0]):
        wait_until(lambda: not announced(lab), "the route goes", patience_s=2)
    wait_until(lambda: announced(lab) == {100}, "it is preferred again")
    assert_served(lab)


def test_no_first_datagram_comes_twice_through_a_forwarder_that_has_just_woken(lab: Lab) -> None:
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(lab.open(AF_INET, SOCK_DGRAM, place=HOST))
        server.bind(("", 7300))
        server.settimeout(1)
        senders = collections.Counter()
        for _ in range(4):
            crowd = [stack.enter_context(lab.connect(AF_INET, SOCK_DGRAM, port=7300)) for _ in range(30)]
            with lab.frozen(lab.info["forwarders"][0]):
                time.sleep(1)
            for player in crowd:
                player.send(b"join")
                time.sleep(0.005)
            with contextlib.suppress(TimeoutError):
                while True:
                    senders[server.recvfrom(10)[1]] += 1
    assert set(senders.values()) == {1}


def test_a_second_agent_that_cannot_start_harms_nobody(lab: Lab) -> None:
    config = Path(lab.backend(1, 0)["config"])
    text = re.sub(r"(?m)^state_dir = .*", 'state_dir = "second"', config.read_text())
    second = config.with_name("second.toml")
    second.write_text(text.replace(TUN, "flowfabric1"))
    failed = lab.start(HOST, PROGRAM, "agent", "--config", second, stderr=subprocess.STDOUT)
    assert failed.wait(20) == 1
    assert "in use" in failed.stdout.read()
    assert_served(lab)


@both_families
def test_each_of_two_servers_answers_one_socket_from_its_own_port(lab: Lab, family: int) -> None:
    """With packet steering, as on any real card, the second arrives before the first is delivered."""
    cpus = f"{1 << max(os.sched_getaffinity(0)):0256x}"
    mask = ",".join(re.findall(".{8}", cpus)).lstrip("0,")
    steering = f"mount -t sysfs none /sys; echo {mask} >/sys/class/net/eth0/queues/rx-0/rps_cpus"
    lab.run(HOST, "unshare", "--mount", "sh", "-ec", steering)
    with contextlib.ExitStack() as stack:
        player = stack.enter_context(lab.open(family, SOCK_DGRAM))
        servers = {
            port: stack.enter_context(lab.open(family, SOCK_DGRAM, place=HOST)) for port in (7100, 7101)
        }
        for port, server in servers.items():
            server.bind(("", port))
        for _ in range(300):
            for port in servers:
                player.sendto(b"?", (lab.vips[family], port))
            for port, server in servers.items():
                server.sendto(b"%d" % port, server.recvfrom(10)[1])
                data, source = player.recvfrom(10)
                assert int(data) == source[1]


@contextlib.contextmanager
def shaper_and_mapped_port(lab: Lab, match: str = "u32 0 0") -> Iterator[None]:
    """What comes in is queued, and port 7003 leads to 7000."""
    if subprocess.run(
        ["unshare", "--net", "ip", "link", "add", "type", "ifb"], capture_output=True
    ).returncode:
        pytest.skip("this kernel has no module for `ifb`")
    redirect = f"protocol all u32 match {match} action mirred egress redirect dev ifb9"
    script = f"""ip link add ifb9 up type ifb; tc qdisc add dev ifb9 root tbf rate 5mbit burst 1600 limit 1m
        tc filter add dev eth0 ingress priority 60000 {redirect}
        nft 'table ip ports {{ chain c {{ type nat hook prerouting priority dstnat;
            udp dport 7003 dnat to :7000; }}; }}'"""
    shell(lab, HOST, script)
    try:
        yield
    finally:
        shell(lab, HOST, "tc filter delete dev eth0 ingress priority 60000; ip link delete ifb9")
        shell(lab, HOST, "nft delete table ports")


@pytest.mark.parametrize("size", [1000, 2000], ids=["whole", "fragments"])
@pytest.mark.parametrize(
    "ports", [[7003] * 5 + [7600], [7600, 7600, 7003, 7600] * 2], ids=["first", "between"]
)
def test_behind_a_shaper_one_socket_hears_a_mapped_port_and_another(
    lab: Lab, ports: list[int], size: int
) -> None:
    with shaper_and_mapped_port(lab), lab.open(AF_INET, SOCK_DGRAM) as player:
        sources = []
        for _ in range(3):
            for port in ports:
                player.sendto(bytes(size), (lab.vips[AF_INET], port))
            sources += [player.recvfrom(2000)[1] for _ in range(ports.count(7003))]
    assert set(sources) == {(lab.vips[AF_INET], 7003)}


def test_so_does_one_whose_other_port_has_a_server_too(lab: Lab) -> None:
    with (
        shaper_and_mapped_port(lab),
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as server,
        lab.open(AF_INET, SOCK_DGRAM) as player,
    ):
        server.bind(("", 7601))
        ports = [7601, 7601, 7601, 7003, 7601, 7601]
        for port in ports * 3:
            player.sendto(b"%1000d" % port, (lab.vips[AF_INET], port))
        for _ in range(3 * ports.count(7601)):
            server.sendto(*server.recvfrom(1000))
        for data, source in (player.recvfrom(1000) for _ in ports * 3):
            assert source == (lab.vips[AF_INET], int(data))


def test_a_spectator_behind_a_shapers_queue_is_not_reset(lab: Lab) -> None:
    """Each burst delays its ACKs, so the server resends. The queue then delays the agent's questions."""
    with (
        shaper_and_mapped_port(lab, f"ip dst {lab.vips[AF_INET]}"),
        both_ends(lab, AF_INET) as (client, server),
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as sink,
        lab.connect(AF_INET, SOCK_DGRAM, port=7602) as uploader,
    ):
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sink.bind(("", 7602))
        uploader.send(b"join")
        sink.recv(10)
        for _ in range(10):
            ends = time.monotonic() + 1.2
            while time.monotonic() < ends:
                server.send(bytes(200))
                time.sleep(0.01)
                with contextlib.suppress(BlockingIOError):
                    os.read(client.fileno(), 1 << 16)
            for _ in range(400):
                uploader.send(bytes(1200))
        server.send(b"end")
        while not client.recv(1 << 16).endswith(b"end"):
            pass


def test_a_mapped_port_is_answered_on_a_host_that_shapes_what_comes_in(lab: Lab) -> None:
    with shaper_and_mapped_port(lab), contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(lab.connect(AF_INET, SOCK_DGRAM, port=7003)) for _ in range(40)]
        for player in crowd:
            player.send(bytes(500))
        assert [player.recv(1000) for player in crowd] == [bytes(500)] * len(crowd)


def test_a_port_that_is_both_mapped_and_a_mappings_target_is_not_taken_for_the_source(lab: Lab) -> None:
    rules = "udp dport 7401 dnat to :7400; udp dport 7400 dnat to :7000"
    shell(
        lab,
        HOST,
        f"nft 'table ip ports {{ chain c {{ type nat hook prerouting priority dstnat; {rules}; }}; }}'",
    )
    with lab.open(AF_INET, SOCK_DGRAM, place=HOST) as server, lab.open(AF_INET, SOCK_DGRAM) as player:
        server.bind(("", 7400))
        player.sendto(b"probe", (lab.vips[AF_INET], 7400))
        assert player.recvfrom(10)[1][1] == 7400
        player.sendto(b"join", (lab.vips[AF_INET], 7401))
        server.sendto(*server.recvfrom(10))
        assert player.recvfrom(10)[1][1] == 7401
    shell(lab, HOST, "nft delete table ports")


def test_long_ipv6_datagrams_reach_a_container_with_a_narrow_link(lab: Lab) -> None:
    container = start_container(lab, 1, 0, published=7001, port=7000)
    shell(lab, HOST, "ip link set box mtu 1400; ip link set docker0 mtu 1400")
    with lab.open(AF_INET6, SOCK_DGRAM, place=container) as server, lab.open(AF_INET6, SOCK_DGRAM) as player:
        server.bind(("", 7000))
        server.settimeout(0.2)

        def arrives() -> bool:
            player.sendto(data := os.urandom(1420), (lab.vips[AF_INET6], 7001))
            with contextlib.suppress(TimeoutError):
                return server.recv(2000) == data
            return False

        wait_until(arrives, "a datagram arrives", patience_s=5)
        time.sleep(1)
        wait_until(arrives, "the next ones do too", patience_s=2)
    shell(lab, HOST, "nft delete table inet docker")


def test_a_silent_container_is_left_alone_and_one_behind_a_firewall_is_noticed(lab: Lab) -> None:
    shell(lab, HOST, "ip link delete docker0 || true; ip link delete box || true")
    container = start_container(lab, 1, 0, published=7001, port=7000)
    with lab.open(AF_INET, SOCK_DGRAM, place=container) as server:
        server.bind(("", 7000))
        with lab.connect(AF_INET, SOCK_DGRAM, port=7001) as udp:
            keep_sending(udp, 2)
        with firewall(lab, HOST, "forward", "drop"), lab.connect(AF_INET, SOCK_DGRAM, port=7001) as udp:
            udp.settimeout(2)
            with pytest.raises(ConnectionRefusedError):
                exchange(udp)
    shell(lab, HOST, "nft delete table inet docker")


def receive_round(server: socket.socket, port: int, senders: int) -> list[tuple[bytes, tuple[str, int]]]:
    """Until so many addresses have been heard from `port`. A busy fabric may deliver a datagram twice."""
    received, heard = [], set()
    while len(heard) < senders:
        data, peer = server.recvfrom(100)
        received.append((data, peer))
        if peer[1] == port:
            heard.add(peer)
    return received


def test_with_more_udp_flows_than_the_kernel_remembers_a_fresh_answer_has_the_right_source(lab: Lab) -> None:
    buffer_force, packet_info = 33, 8
    from_each = [
        [(socket.IPPROTO_IP, packet_info, struct.pack("i4s4s", 0, bytes([203, 0, 113, host]), bytes(4)))]
        for host in range(3, 253)
    ]
    service, sources = (lab.vips[AF_INET], 7200), collections.Counter()
    deadline = time.monotonic() + 150
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(lab.open(AF_INET, SOCK_DGRAM, place=HOST))
        crowd = lab.inside("client", lambda: [socket.socket(AF_INET, SOCK_DGRAM) for _ in range(560)])
        for each in (server, *map(stack.enter_context, crowd)):
            each.setsockopt(socket.SOL_SOCKET, buffer_force, 1 << 22)
            each.bind(("", service[1] if each is server else 0))
            each.settimeout(1)
        for player in [player for player in crowd for _ in range(3)] + crowd * 3:
            for source in from_each:
                player.sendmsg([b"move"], source, 0, service)
            assert time.monotonic() < deadline
            with contextlib.suppress(TimeoutError):
                for data, peer in receive_round(server, player.getsockname()[1], len(from_each)):
                    server.sendto(data, peer)
                sources.update(player.recvfrom(10)[1][0] for _ in from_each)
    assert set(sources) == {service[0]}
    assert sources.total() > 500_000
