"""A host that may not send from the anycast addresses, and has `replies = "forwarder"`."""

import contextlib
import os
import socket
import struct
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from socket import AF_INET, AF_INET6, SOCK_DGRAM, SOCK_STREAM

import pytest
from harness import (
    ECHO_PORT,
    SMALLEST_TOPOLOGY,
    TRIAL,
    Lab,
    assert_echoes,
    is_answered,
    processes_that_mention,
    readable,
    receive_exactly,
    wait_until,
)
from newcomers import Tries, events_of
from one_host import (
    HOST,
    add_setting,
    both_ends,
    exchange,
    fault,
    one_host_lab,
    players,
    restart_agent,
    shell,
)
from running_clock import Stopwatch
from source_checks import at_switch, no_anycast_source

ETH_P_ALL = 3
UDP_SEGMENT = 103
REPLY_MARKER = 0x26
OUTER_BYTES, HEADER_BYTES = 28, 24


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with (
        one_host_lab(
            tmp_path_factory.mktemp("exits"), SMALLEST_TOPOLOGY + 'replies = "forwarder"'
        ) as running,
        at_switch(running, [HOST], no_anycast_source(running)),
    ):
        yield running


def relayed(lab: Lab, site: int = 1) -> tuple[int, int]:
    """By the kernel and by the process of an exit that takes no players."""
    counters = lab.forwarder_statuses(site)[0]["counters"]
    return counters["kernel_packets"], counters["relayed_replies"] - counters["kernel_packets"]


def wait_for_kernels(lab: Lab, traffic: Callable[[], None], replies: int) -> None:
    """Until so many replies of one round pass both kernels, and none passes the exit's process."""

    def passes() -> bool:
        def count() -> tuple[int, int, int]:
            time.sleep(0.05)  # The processes collect their kernels' counts every 10 ms.
            host = lab.status(lab.backend(1, 0))["counters"]
            return *relayed(lab), host["kernel_packets"] - host["delivered_packets"]

        before = count()
        traffic()
        kernel, process, host = (now - then for now, then in zip(count(), before, strict=True))
        print(f"{kernel=} {process=} {host=}")
        return process == 0 and min(kernel, host) >= replies

    wait_until(passes, "both kernels carry the replies")


def play(sockets: list[socket.socket]) -> None:
    for player in sockets * 10:
        exchange(player)
        time.sleep(0.002)


def test_both_kernels_carry_tcp_and_udp_of_both_families(lab: Lab) -> None:
    with players(lab) as sockets:
        wait_for_kernels(lab, lambda: play(sockets), replies=40)


@pytest.mark.parametrize("family", [AF_INET, AF_INET6])
def test_a_long_write_passes_both_kernels(lab: Lab, family: int) -> None:
    with both_ends(lab, family) as (client, server):

        def download() -> None:
            server.sendall(data := os.urandom(30_000))
            assert receive_exactly(client, len(data)) == data

        wait_for_kernels(lab, download, replies=1)
        # Linux now cuts the segments before they leave, as it does for most cards.
        shell(lab, HOST, "ethtool -K eth0 tx off >/dev/null")
        wait_for_kernels(lab, download, replies=20)
        shell(lab, HOST, "ethtool -K eth0 tx on >/dev/null")


@pytest.mark.parametrize("mtu", [1400, 1500])
def test_replies_of_every_size_arrive(lab: Lab, mtu: int) -> None:
    shell(lab, HOST, f"ip route replace {lab.info['forwarders'][1]['address']} dev eth0 mtu {mtu}")
    restart_agent(lab)  # It would otherwise notice within half a second.
    with players(lab) as sockets:
        wait_for_kernels(lab, lambda: play(sockets), replies=40)
        for player in sockets:
            if player.type == SOCK_STREAM:
                assert_echoes(player, 500_000)
                continue
            for size in [0, 1, *range(1290, 1480, 7), 4000, 60_000]:
                player.send(data := os.urandom(size))
                assert player.recv(65536) == data


@pytest.mark.parametrize("family", [AF_INET, AF_INET6])
def test_datagrams_that_a_server_sends_in_one_call_arrive_apart(lab: Lab, family: int) -> None:
    with (
        lab.open(family, SOCK_DGRAM, place=HOST) as server,
        lab.connect(family, SOCK_DGRAM, port=7521) as player,
    ):
        server.bind(("", 7521))
        for _ in range(10):
            player.send(b"more")
            parts = [os.urandom(1200) for _ in range(5)]
            segments = [(socket.IPPROTO_UDP, UDP_SEGMENT, struct.pack("H", 1200))]
            server.sendmsg(parts, segments, 0, server.recvfrom(9)[1])
            assert [player.recv(9000) for _ in parts] == parts
            time.sleep(0.04)


def test_a_forged_or_old_tunnel_is_not_sent_on(lab: Lab) -> None:
    with (
        lab.connect(AF_INET, SOCK_DGRAM) as player,
        lab.open(socket.AF_PACKET, SOCK_DGRAM, socket.htons(ETH_P_ALL), place=HOST) as capture,
        lab.open(AF_INET, SOCK_DGRAM, place="router") as forger,
    ):
        wait_for_kernels(lab, lambda: play([player]), replies=10)
        exit_address = socket.inet_aton(lab.info["forwarders"][1]["address"])

        def answers_to(data: bytes) -> Iterator[bool]:
            while readable([player], 0.2):
                yield player.recv(99) == data

        def copy_a_tunnel() -> tuple[bytes, bytearray] | None:
            """A true copy that passes shows that the forgeries reach the exit."""
            while events_of([capture]):
                capture.recv(1)
            player.send(data := TRIAL + os.urandom(8))
            if not any(answers_to(data)):
                return None
            while events_of([capture]):
                seen = capture.recv(2000)
                if seen.endswith(data) and seen[OUTER_BYTES] == REPLY_MARKER and seen[16:20] == exit_address:
                    forger.connect((socket.inet_ntoa(exit_address), int.from_bytes(seen[22:24])))
                    tunnel = bytearray(seen[OUTER_BYTES:])
                    tunnel[HEADER_BYTES + 26 : HEADER_BYTES + 28] = bytes(2)  # A checksum, left to the card.
                    forger.send(tunnel)
                    return (data, tunnel) if any(answers_to(data)) else None
            return None

        # After a hitch, a reply may go sealed or by another exit, and a true copy may be too old.
        tries = Tries()
        while not (copied := copy_a_tunnel()):
            assert tries.allow_another(), "no true copy has passed"
        seen_at, (genuine, tunnel) = time.monotonic(), copied

        def assert_dropped(forgeries: list[bytearray]) -> None:
            def dropped() -> int:
                counters = lab.forwarder_statuses(1)[0]["counters"]["dropped_datagrams"]
                return counters["unauthenticated"] + counters["misaddressed"]

            stopwatch, due = Stopwatch(), dropped() + len(forgeries)
            for forgery in forgeries:
                forger.send(forgery)
            wait_until(lambda: dropped() >= due, "the exit has dropped them all")
            assert dropped() == due or stopwatch.met_hitch  # The host's own tunnels may then be too old.
            assert not any(answers_to(genuine))

        ends = range(HEADER_BYTES + 12, HEADER_BYTES + 24)
        places = [*range(4, HEADER_BYTES), *ends]
        assert_dropped([tunnel[:at] + bytes([tunnel[at] ^ 1]) + tunnel[at + 1 :] for at in places])
        time.sleep(max(0, seen_at + 1.6 - time.monotonic()))
        assert_dropped([tunnel])
        exchange(player)


def answers(player: socket.socket) -> bool:
    if player.type == SOCK_DGRAM:
        return is_answered(player)
    exchange(player)
    return True


def test_replies_wait_for_a_paused_agent_once_its_pass_is_stale(lab: Lab) -> None:
    with both_ends(lab, AF_INET) as (client, server):

        def download() -> None:
            server.sendall(b"tick")
            assert receive_exactly(client, 4) == b"tick"

        def dropped() -> int:
            return int(lab.forwarder_statuses(1)[0]["counters"]["dropped_datagrams"]["unauthenticated"])

        wait_for_kernels(lab, download, replies=1)
        before = dropped()
        with lab.frozen(lab.backend(1, 0)):
            time.sleep(1.8)
            server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            server.close()
            time.sleep(0.1)
        with pytest.raises(ConnectionResetError):
            client.recv(1)
        assert dropped() == before


def test_replies_go_sealed_while_the_network_drops_tunnels(lab: Lab) -> None:
    with players(lab) as sockets:
        with at_switch(lab, [HOST], "udp checksum 0 drop", name="middlebox"):
            wait_until(lambda: all(map(answers, sockets)), "the players are answered")
        wait_for_kernels(lab, lambda: play(sockets), replies=40)


def test_replies_leave_from_several_ports_and_avoid_those_that_the_network_drops(lab: Lab) -> None:
    own = int(lab.fabric_port(lab.backend(1, 0), "address"))

    def ports_in_use() -> set[int]:
        with lab.open(socket.AF_PACKET, SOCK_DGRAM, socket.htons(ETH_P_ALL), place=HOST) as capture:
            ports = set()
            for player in crowd:
                player.send(data := TRIAL + os.urandom(8))
                while readable([capture], 0.2):
                    if (seen := capture.recv(2000)).endswith(data) and seen[OUTER_BYTES] == REPLY_MARKER:
                        ports.add(int.from_bytes(seen[20:22]))
                        break
            return ports

    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(lab.open(AF_INET, SOCK_DGRAM)) for _ in range(24)]
        for number, player in enumerate(crowd):
            player.bind((f"203.0.113.{number + 3}", 0))
            player.join((lab.vips[AF_INET], ECHO_PORT))
        wait_until(lambda: ports_in_use() == {own ^ number for number in range(4)}, "all ports are used", 60)
        with at_switch(lab, [HOST], f"udp sport {own ^ 1} drop", name="bundle"):
            wait_until(lambda: own ^ 1 not in ports_in_use(), "the broken port is left")
            wait_for_kernels(lab, lambda: list(map(exchange, crowd)), replies=len(crowd))


def test_a_host_whose_exits_are_behind_the_check_too_finds_one_that_is_not(tmp_path: Path) -> None:
    with one_host_lab(tmp_path) as lab:
        site = tomllib.loads(Path(lab.backend(1, 0)["config"]).read_text())["node"]["site"]
        add_setting(lab, f'replies = "forwarder"\nexit_sites = ["{site}"]')
        restart_agent(lab)
        with (
            players(lab) as sockets,
            at_switch(lab, [HOST, "forwarder 1 0", "forwarder 2 0"], no_anycast_source(lab)),
        ):
            wait_until(lambda: all(map(answers, sockets)), "the players are answered")
            assert fault(lab) == ""


def test_players_go_on_when_the_last_exit_dies_beside_a_forwarder_with_a_source_check(tmp_path: Path) -> None:
    with one_host_lab(tmp_path) as lab:
        site = tomllib.loads(Path(lab.backend(1, 0)["config"]).read_text())["node"]["site"]
        add_setting(lab, f'replies = "forwarder"\nexit_sites = ["{site}"]')
        with at_switch(lab, [HOST, "forwarder 2 0"], no_anycast_source(lab)):
            restart_agent(lab)
            with players(lab) as sockets:
                lab.do("forwarder_crash", site=1, forwarder=0)
                wait_until(lambda: all(map(answers, sockets)), "another site's forwarder serves")
                assert fault(lab) == ""


def test_players_go_on_when_the_exit_dies_and_return_to_its_successor(lab: Lab) -> None:
    def relayed_elsewhere() -> int:
        return sum(sum(relayed(lab, site)) for site in (0, 2))

    with players(lab) as sockets:
        wait_for_kernels(lab, lambda: play(sockets), replies=40)
        before = relayed_elsewhere()
        lab.do("forwarder_crash", site=1, forwarder=0, restart_after_ms=2500)
        wait_until(lambda: all(map(answers, sockets)) and relayed_elsewhere() > before, "another exit serves")
        wait_until(lambda: shell(lab, "forwarder 1 0", "ss -Hltnp | grep flowfabric || true"), "it is back")
        wait_until(lambda: lab.forwarder_statuses(1)[0]["ready"], "it is ready")
        wait_for_kernels(lab, lambda: play(sockets), replies=40)


def test_players_go_on_when_every_forwarder_restarts_without_etcd(tmp_path: Path) -> None:
    with one_host_lab(tmp_path, SMALLEST_TOPOLOGY + 'replies = "forwarder"') as lab, players(lab) as sockets:
        wait_for_kernels(lab, lambda: play(sockets), replies=40)
        old = {pid for node in lab.info["forwarders"] for pid in processes_that_mention(node["config"])}
        lab.do("control_crash", member="all")
        for site in range(3):
            lab.do("forwarder_crash", site=site, forwarder=0, restart_after_ms=0)
        wait_until(lambda: old.isdisjoint(processes_that_mention(lab.folder)), "they have all ended")
        wait_until(lambda: all(map(answers, sockets)), "the players are answered")
