"""Networks that drop packets from the anycast address: a host's replies, or only its probes."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path
from socket import AF_INET, AF_INET6, SOCK_DGRAM

import pytest
from harness import ECHO_PORT, Lab, wait_until
from one_host import (
    HOST,
    SilenceError,
    add_setting,
    assert_refused,
    assert_served,
    exchange,
    fault,
    firewall,
    one_host_lab,
    players,
    restart_agent,
    served_or_refused,
)
from running_clock import Stopwatch
from source_checks import at_switch


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with one_host_lab(tmp_path) as running:
        yield running


@contextlib.contextmanager
def source_check(lab: Lab, also: str = "") -> Iterator[None]:
    """At the host's port of the switch."""
    high, low = map(int, lab.backend(1, 0)["address"].split(".")[2:])
    rule = f"ether saddr 02:00:00:00:{high:02x}:{low:02x} ip saddr {lab.vips[AF_INET]} {also} drop"
    with at_switch(lab, ["backend 1 0"], rule):
        yield


def test_a_host_behind_a_source_check_refuses_its_players_until_that_ends(lab: Lab) -> None:
    with source_check(lab), lab.knock(AF_INET, SOCK_DGRAM) as early:
        early.send(b"move")
        early.settimeout(6)
        with pytest.raises(ConnectionRefusedError):
            early.recv(1)
        assert f"packets from {lab.vips[AF_INET]} do not get out" in fault(lab)
        assert_refused(lab)
    wait_until(lambda: fault(lab) == "", "the fault ends", patience_s=3)
    assert_served(lab)


def test_an_ipv6_player_goes_on_there_and_does_not_reopen_it(lab: Lab) -> None:
    def has_closed() -> bool:
        exchange(tcp)
        return not lab.forwarder_statuses(0)[0]["hosts_accepting"]

    with players(lab, families=[AF_INET6]) as (tcp, _), source_check(lab):
        wait_until(has_closed, "the host closes")
        for _ in range(10):
            time.sleep(0.1)
            assert has_closed()


def test_a_filter_on_the_way_to_the_forwarders_closes_no_host(lab: Lab) -> None:
    rule = f"ip saddr {lab.vips[AF_INET]} ip daddr 198.18.0.0/16 drop"
    with firewall(lab, "router", "prerouting", rule):
        time.sleep(3.5)
        assert fault(lab) == ""
        assert_served(lab)


def test_players_that_hear_the_host_keep_it_open_though_its_probes_are_filtered(lab: Lab) -> None:
    with players(lab, families=[AF_INET]) as sockets, source_check(lab, "ip daddr 198.18.0.0/16"):
        for _ in range(35):
            for player in sockets:
                exchange(player)
            assert fault(lab) == ""
            time.sleep(0.1)


@pytest.mark.parametrize("family", [AF_INET, AF_INET6])
def test_a_tcp_client_is_refused_behind_a_check_that_no_probe_finds(lab: Lab, family: int) -> None:
    rule = f"{'ip' if family == AF_INET else 'ip6'} saddr {lab.vips[family]} meta l4proto tcp drop"
    with at_switch(lab, [HOST], rule), lab.open(family) as tcp:
        tcp.settimeout(10)
        stopwatch = Stopwatch()
        with pytest.raises(ConnectionRefusedError):
            tcp.connect((lab.vips[family], ECHO_PORT))
        assert stopwatch.running_s <= 2
    assert fault(lab) == ""
    assert_served(lab)


@pytest.mark.xfail(strict=True, raises=SilenceError, reason="journal/source-checks.md")
def test_known_issue_a_check_of_the_other_family_is_found(lab: Lab) -> None:
    with firewall(lab, "router", "prerouting", f"ip6 saddr {lab.vips[AF_INET6]} drop"):
        time.sleep(3)
        with lab.knock(AF_INET6, SOCK_DGRAM) as udp, served_or_refused():
            udp.settimeout(2)
            exchange(udp)


def test_the_test_can_be_turned_off(lab: Lab) -> None:
    add_setting(lab, "test_replies = false")
    restart_agent(lab)
    with source_check(lab, "ip daddr 198.18.0.0/16"):
        time.sleep(3.5)
        assert fault(lab) == ""
