"""The nudge, for the kernel's own TCP: what it gains, and that it harms no ordinary socket."""

import errno
import select
import socket
import time
from pathlib import Path

import pytest
from gap import FAMILIES, PLACES, PLAYERS_SITE, PORT, Arena, topology, worst_net_delay_s
from harness import Lab, readable, receive_exactly
from running_clock import Stopwatch, excused_s, rest
from stalls import STRICT

GAP_MS = 700
RTT_MS = 20
SO_SNDBUFFORCE = 32
RECVERR = {socket.AF_INET: (socket.IPPROTO_IP, 11), socket.AF_INET6: (socket.IPPROTO_IPV6, 25)}


def assert_carries(match):
    for one, other in [(match.client, match.server), (match.server, match.client)]:
        one.connection.sendall(b"on")
        assert receive_exactly(other.connection, 2) == b"on"


@pytest.mark.parametrize("nudge", [True, False])
def test_a_slow_router_costs_under_a_second_only_with_the_nudge(tmp_path, nudge):
    """It costs about 0.94 s with it and 1.15 s without. NudgerTest has the exact times of the nudges."""
    with Lab(tmp_path, topology=topology(GAP_MS, RTT_MS, nudge)) as lab:
        arena = Arena(lab)
        matches = arena.join_every_kind(2)
        stood_s = arena.play(matches)
        assert (arena.nudges() > 0) == nudge
    assert [match for match in matches if match.client.error or match.server.error] == []
    worst_s = max(match.added_delay_s for match in matches)
    print(f"worst added delay: {worst_s:.3f} s; the machine stood for {stood_s:.3f} s")
    assert worst_s > GAP_MS / 1000
    if nudge:
        assert worst_net_delay_s(matches, stood_s) <= (1 if STRICT else 1.05)
    else:
        assert worst_s > 1.05 - (0 if STRICT else stood_s)


class SoftError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=SoftError)
def test_known_issue_a_socket_that_asks_for_errors_gets_none_in_a_failover(tmp_path: Path) -> None:
    with Lab(tmp_path, topology=topology(GAP_MS, RTT_MS, True)) as lab:
        connection = Arena(lab).join("quiet", "nat-client", socket.AF_INET).client.connection
        connection.setsockopt(*RECVERR[socket.AF_INET], 1)
        lab.do("site_down", site=PLAYERS_SITE)
        rest(2.5)
        if connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == errno.EHOSTUNREACH:
            raise SoftError


def test_only_a_socket_that_asks_for_icmp_errors_is_woken_and_all_go_on(tmp_path):
    with Lab(tmp_path, topology=topology(GAP_MS, RTT_MS, True)) as lab:
        arena = Arena(lab)
        plain = [arena.join("quiet", "nat-client", family) for family in FAMILIES]
        curious = [arena.join("quiet", "nat-client", family) for family in FAMILIES]
        for match in curious:
            match.client.connection.setsockopt(*RECVERR[match.client.connection.family], 1)
        connecting = [lab.open(family) for family in FAMILIES]
        lab.do("site_down", site=PLAYERS_SITE)
        for connection in connecting:
            connection.setblocking(False)
            assert connection.connect_ex((lab.vips[connection.family], PORT)) == errno.EINPROGRESS
        rest(2.5)

        for connection in connecting:
            assert connection.getpeername()[1] == PORT
        ends = [end.connection for match in plain for end in (match.client, match.server)]
        assert select.select(ends, [], [], 0)[0] == []
        for match in curious:
            with pytest.raises(OSError, match=r"No route to host|Network is unreachable"):
                match.client.connection.recv(1)
        for match in plain + curious:
            assert_carries(match)


def test_both_ends_go_on_soon_after_a_slow_restart_of_the_agent(tmp_path):
    """The start itself takes 0.25 to 0.8 s, by the machine's load. NudgerTest has the deadline from there."""
    with Lab(tmp_path, topology=topology(GAP_MS, RTT_MS, True)) as lab:
        arena = Arena(lab)
        matches = arena.join_every_kind(2)
        stood_s = arena.play(matches, "agent_restart", site=1, backend=0, restart_after_ms=600)
        assert arena.nudges() > 0
    assert [match for match in matches if match.client.error or match.server.error] == []
    worst_s = max(match.added_delay_s for match in matches)
    print(f"worst added delay: {worst_s:.3f} s; the machine stood for {stood_s:.3f} s")
    assert worst_s > 0.6
    assert worst_net_delay_s(matches, stood_s) <= (1 if STRICT else 1.5)


def test_a_window_that_reopens_in_a_gap_costs_under_a_second(tmp_path: Path) -> None:
    size = 400_000
    with Lab(tmp_path, topology=topology(300, RTT_MS, True)) as lab:
        arena = Arena(lab)
        matches = [arena.join("quiet", place, family) for place in PLACES for family in FAMILIES]
        for match in matches:
            match.server.connection.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 20)
            match.server.connection.sendall(bytes(size))
        time.sleep(4.5)  # The servers' next probes of the shut windows are then about 3 s away.
        lab.do("site_down", site=PLAYERS_SITE)
        time.sleep(0.02)
        stopwatch = Stopwatch()
        left = {match.client.connection: size - len(match.client.connection.recv(size)) for match in matches}
        assert all(left.values()), "a window never shut"
        for connection in left:
            assert select.select([connection], [], [], 10)[0]
        stall_s = stopwatch.running_s
        for connection, rest in left.items():
            assert receive_exactly(connection, rest) == bytes(rest)
    print(f"stall: {stall_s:.3f} s")
    assert stall_s <= 1


class LateError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=LateError, reason="journal/strict-tests.md")
def test_known_issue_an_agent_that_is_started_within_the_second_is_in_time(tmp_path: Path) -> None:
    with Lab(tmp_path, topology=topology(GAP_MS, RTT_MS, True)) as lab:
        arena = Arena(lab)
        matches = [arena.join("quiet") for _ in range(32)]
        began = time.monotonic()
        lab.take_agent_away(1, 0, for_ms=950)
        for match in matches:
            match.client.connection.sendall(b"1")
        for match in matches:
            assert readable([match.server.connection, match.client.connection], 20)
        if (away_s := time.monotonic() - began) > 1:
            raise LateError(away_s)


def delay_of_a_young_far_connection(tmp_path: Path, gap_ms: int) -> float:
    """Its first write is lost. A second write just before its timeout can make Linux wait for another."""
    with Lab(tmp_path, topology=topology(gap_ms, 220, True, site_rtt_ms=60)) as lab:
        arena = Arena(lab)
        stopwatch = Stopwatch()  # A slow handshake lengthens the timers.
        matches = [arena.join("quiet") for _ in range(12)]
        control = arena.join("quiet")  # It writes only once.
        time.sleep(0.5)
        lab.do("site_down", site=PLAYERS_SITE)
        began = time.monotonic()
        for match in [control, *matches]:
            match.client.connection.sendall(b"1")
        for number, match in enumerate(matches):
            time.sleep(max(began + 0.4 + 0.025 * number - time.monotonic(), 0))
            match.client.connection.sendall(b"2")
        due = began + 0.2  # The way to the server.
        assert receive_exactly(control.server.connection, 1) == b"1"
        control_s = time.monotonic() - due
        for match in matches:
            assert receive_exactly(match.server.connection, 2) == b"12"
        added_s, stood_s = time.monotonic() - due, stopwatch.stood_s
    print(f"added delay: {added_s:.3f} s, and {control_s:.3f} s with one write; {stood_s=:.3f}")
    assert 0.3 < control_s <= 1 + excused_s(began, due + control_s, stood_s)
    return added_s - excused_s(began, due + added_s, stood_s)


def test_a_young_far_connection_is_under_a_second_late(tmp_path: Path) -> None:
    assert delay_of_a_young_far_connection(tmp_path, 300) <= 1


def test_a_split_resets_no_idle_young_far_client(tmp_path: Path) -> None:
    with Lab(tmp_path, topology=topology(5000, 170, True)) as lab:
        arena = Arena(lab)
        matches = [arena.join("quiet", place, family) for place in PLACES for family in FAMILIES]
        time.sleep(5)
        lab.do("site_isolate", site=PLAYERS_SITE, for_ms=2000)
        time.sleep(4)
        assert young_client_probes(lab) > 0
        for match in matches:
            assert_carries(match)


def young_client_probes(lab: Lab) -> int:
    hosts = [host for host in lab.info["backends"] if host["site"] != PLAYERS_SITE]
    return sum(lab.status(host)["counters"]["probes"]["young_client"] for host in hosts)


def delay_of_two_early_writes(lab: Lab, way_s: float, prompt_ack: bool = True) -> float:
    """The worst of many clients. Their timers count from the writes, so it matters little when those come."""
    arena = Arena(lab)
    clients = [lab.open(socket.AF_INET) for _ in range(24)]
    stopwatch = Stopwatch()
    for client in clients:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, prompt_ack)
        client.setblocking(False)
        client.connect_ex((lab.vips[socket.AF_INET], PORT))
    servers = [select.select(arena.listeners, [], [], 10)[0][0].accept()[0] for _ in clients]
    time.sleep(0.5)
    lab.do("site_down", site=PLAYERS_SITE)
    time.sleep(0.05)
    due = time.monotonic() + way_s
    for byte in (b"1", b"2"):
        for client in clients:
            client.sendall(byte)
        time.sleep(0.03)
    for server in servers:
        server.settimeout(5)
        assert receive_exactly(server, 2) == b"12"
    added_s = time.monotonic() - due - 0.03  # Of the second write.
    print(f"added delay: {added_s:.3f} s")
    assert added_s < 2 + stopwatch.stood_s  # A further timeout would be another bug.
    return added_s


# By themselves these two are within 100 ms of the second, which a busy machine can take up. So the demand is
# that the agent leaves them by themselves.
def test_a_shut_window_makes_no_client_without_sack_late(tmp_path: Path) -> None:
    with Lab(tmp_path, topology=topology(300, 240, True, site_rtt_ms=60)) as lab:
        lab.run("client", "sysctl", "net.ipv4.tcp_sack=0")
        delay_of_two_early_writes(lab, way_s=0.135)
        assert young_client_probes(lab) == 0


def test_a_shut_window_makes_no_client_with_a_delayed_ack_late(tmp_path: Path) -> None:
    with Lab(tmp_path, topology=topology(700, 120, True, site_rtt_ms=60)) as lab:
        delay_of_two_early_writes(lab, way_s=0.075, prompt_ack=False)
        assert young_client_probes(lab) == 0


@pytest.mark.xfail(strict=True, raises=LateError, reason="journal/loss-probes.md")
def test_known_issue_a_young_far_connection_behind_a_slower_router_is_in_time(tmp_path: Path) -> None:
    """The probe is lost too, and the timeout comes five handshakes after the writes."""
    with Lab(tmp_path, topology=topology(750, 220, True, site_rtt_ms=30)) as lab:
        if (added_s := delay_of_two_early_writes(lab, way_s=0.118)) > 1:
            raise LateError(added_s)
