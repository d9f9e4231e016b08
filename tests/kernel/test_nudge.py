"""The nudge, for the kernel's own TCP: it harms no ordinary socket. test_slow_router.py has its gain."""

import errno
import select
import socket
import time
from pathlib import Path

import pytest
from gap import FAMILIES, GAP_MS, PLACES, PLAYERS_SITE, PORT, RTT_MS, Arena, topology, worst_net_delay_s
from harness import Lab, readable, receive_exactly
from one_host import add_setting
from running_clock import Stopwatch, rest
from stalls import STRICT

RECVERR = {socket.AF_INET: (socket.IPPROTO_IP, 11), socket.AF_INET6: (socket.IPPROTO_IPV6, 25)}
SOFT_ERRORS = (errno.EHOSTUNREACH, errno.ENETUNREACH)


def assert_carries(match):
    for one, other in [(match.client, match.server), (match.server, match.client)]:
        one.connection.sendall(b"on")
        assert receive_exactly(other.connection, 2) == b"on"


def test_a_slow_router_costs_over_a_second_without_the_nudge(tmp_path: Path) -> None:
    """It costs about 1.15 s. On busy cores it can cost less, since a longer timeout may just span the gap."""
    with Lab(tmp_path, topology=topology(GAP_MS, RTT_MS, False)) as lab:
        arena = Arena(lab)
        matches = arena.join_every_kind(2)
        stood_s = arena.play(matches)
        assert arena.nudges() == 0
    assert [match for match in matches if match.client.error or match.server.error] == []
    worst_s = max(match.added_delay_s for match in matches)
    print(f"worst added delay: {worst_s:.3f} s; the machine stood for {stood_s:.3f} s")
    assert worst_s > GAP_MS / 1000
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


def test_behind_a_quick_router_a_socket_that_asks_for_errors_gets_none(tmp_path: Path) -> None:
    with Lab(tmp_path, topology=topology(100, RTT_MS, True)) as lab:
        arena = Arena(lab)
        matches = [arena.join("quiet", place, family) for place in PLACES for family in FAMILIES]
        for match in matches:
            match.client.connection.setsockopt(*RECVERR[match.client.connection.family], 1)
        stopwatch = Stopwatch()
        lab.do("site_down", site=PLAYERS_SITE)
        rest(2.5)
        assert probes(lab, "canary") > 0 or stopwatch.met_hitch
        if not STRICT and stopwatch.stood_s > 0.05:
            pytest.skip("the machine stood still, so the gap may have been a long one")
        assert arena.nudges() == 0
        for match in matches:
            assert match.client.connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0
            assert_carries(match)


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
            client = match.client.connection
            with pytest.raises(OSError, match=r"No route to host|Network is unreachable"):
                client.recv(1)
            # It was heard lately, so it is nudged every 500 ms until it sends.
            client.setsockopt(*RECVERR[client.family], 0)
            assert client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) in (0, *SOFT_ERRORS)
        stopwatch = Stopwatch()
        for match in plain + curious:
            assert_carries(match)

        for match in curious:
            match.client.connection.setsockopt(*RECVERR[match.client.connection.family], 1)
        rest(1.2)
        try:
            for match in curious:
                assert_carries(match)
        except OSError as error:
            # The nudges have ended, unless a hitch has made a new gap.
            assert error.errno in SOFT_ERRORS
            assert stopwatch.met_hitch


def leave_all_to_agent(lab: Lab) -> None:
    """Its kernel would carry these connections while it is away."""
    add_setting(lab, "in_kernel = false")
    lab.take_agent_away(1, 0, for_ms=0)
    lab.wait_for_agent(1, 0)
    assert lab.status(lab.backend(1, 0))["packet_path"] == "user_space"


def test_both_ends_go_on_soon_after_a_slow_restart_of_the_agent(tmp_path):
    """The start itself takes 0.25 to 0.8 s, by the machine's load. NudgerTest has the deadline from there."""
    with Lab(tmp_path, topology=topology(GAP_MS, RTT_MS, True)) as lab:
        leave_all_to_agent(lab)
        arena = Arena(lab)
        matches = arena.join_every_kind(2)
        stood_s = arena.play(matches, "agent_restart", site=1, backend=0, restart_after_ms=600)
        assert arena.nudges() > 0
    assert [match for match in matches if match.client.error or match.server.error] == []
    worst_s = max(match.added_delay_s for match in matches)
    print(f"worst added delay: {worst_s:.3f} s; the machine stood for {stood_s:.3f} s")
    assert worst_s > 0.6
    assert worst_net_delay_s(matches) <= 1 if STRICT else worst_s - stood_s <= 1.5


class LateError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=LateError, reason="journal/strict-tests.md")
def test_known_issue_an_agent_that_is_started_within_the_second_is_in_time(tmp_path: Path) -> None:
    with Lab(tmp_path, topology=topology(GAP_MS, RTT_MS, True)) as lab:
        leave_all_to_agent(lab)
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


def test_a_split_resets_no_idle_young_far_client(tmp_path: Path) -> None:
    with Lab(tmp_path, topology=topology(5000, 170, True)) as lab:
        arena = Arena(lab)
        matches = [arena.join("quiet", place, family) for place in PLACES for family in FAMILIES]
        time.sleep(5)
        stopwatch = Stopwatch()
        lab.do("site_isolate", site=PLAYERS_SITE, for_ms=2000)
        time.sleep(4)
        assert probes(lab, "canary") > 0 or stopwatch.met_hitch  # The hosts may have slept through the split.
        for match in matches:
            assert_carries(match)


def probes(lab: Lab, cause: str) -> int:
    hosts = [host for host in lab.info["backends"] if host["site"] != PLAYERS_SITE]
    return sum(lab.status(host)["counters"]["probes"][cause] for host in hosts)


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
    for client in clients:
        assert select.select([], [client], [], 60)[1], "it was neither accepted nor refused"
        client.settimeout(10)
        if client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            assert stopwatch.met_hitch, "it was refused"
            client.join((lab.vips[socket.AF_INET], PORT))
    servers = [readable(arena.listeners, 10)[0].accept()[0] for _ in clients]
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
# that the agent leaves them by themselves. It goes by their handshakes, which a hitch makes longer.
def test_a_shut_window_makes_no_client_without_sack_late(tmp_path: Path) -> None:
    with Lab(tmp_path, topology=topology(300, 240, True, site_rtt_ms=60)) as lab:
        lab.run("client", "sysctl", "net.ipv4.tcp_sack=0")
        stopwatch = Stopwatch()
        delay_of_two_early_writes(lab, way_s=0.135)
        assert probes(lab, "young_client") == 0 or stopwatch.met_hitch


def test_a_shut_window_makes_no_client_with_a_delayed_ack_late(tmp_path: Path) -> None:
    with Lab(tmp_path, topology=topology(700, 120, True, site_rtt_ms=60)) as lab:
        stopwatch = Stopwatch()
        delay_of_two_early_writes(lab, way_s=0.075, prompt_ack=False)
        assert probes(lab, "young_client") == 0 or stopwatch.met_hitch


@pytest.mark.xfail(strict=True, raises=LateError, reason="journal/loss-probes.md")
def test_known_issue_a_young_far_connection_behind_a_slower_router_is_in_time(tmp_path: Path) -> None:
    """The probe is lost too, and the timeout comes five handshakes after the writes."""
    with Lab(tmp_path, topology=topology(750, 220, True, site_rtt_ms=30)) as lab:
        if (added_s := delay_of_two_early_writes(lab, way_s=0.118)) > 1:
            raise LateError(added_s)
