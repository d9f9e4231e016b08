"""An agent that is silent on a live machine keeps its players, since its kernel answers for it."""

import select
from collections.abc import Iterator
from socket import socket

import pytest
from harness import Lab, readable
from one_host import HOST, exchange, firewall, one_host_lab, players
from running_clock import Stopwatch


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with one_host_lab(tmp_path_factory.mktemp("stalled_agent")) as running:
        yield running


def assert_reset_within(sockets: list[socket], seconds: float) -> None:
    stopwatch = Stopwatch()
    for player in sockets:
        assert readable([player], seconds - stopwatch.running_s), "it was not reset in time"
        with pytest.raises((ConnectionResetError, ConnectionRefusedError)):
            player.recv(1)


def test_its_players_outlast_a_pause_of_four_seconds(lab: Lab) -> None:
    with players(lab) as sockets:
        with lab.frozen(lab.backend(1, 0)):
            assert not select.select(sockets, [], [], 4)[0]
        for player in sockets:
            exchange(player)


def test_they_outlast_a_slow_restart(lab: Lab) -> None:
    with players(lab) as sockets:
        lab.do("agent_restart", site=1, backend=0, restart_after_ms=2500)
        assert not select.select(sockets, [], [], 6)[0]
        for player in sockets:
            exchange(player)


def test_they_are_reset_within_seven_seconds_if_it_stays_away(lab: Lab) -> None:
    with players(lab) as sockets, lab.frozen(lab.backend(1, 0)):
        assert not select.select(sockets, [], [], 4.5)[0]
        assert_reset_within(sockets, 2.5)


def test_an_agent_that_runs_and_hears_nothing_lets_no_kernel_answer_for_it(lab: Lab) -> None:
    port = lab.fabric_port(lab.backend(1, 0), "address")
    with players(lab) as sockets, firewall(lab, HOST, "input", f"udp dport {port} drop"):
        lab.run(HOST, "nft", "add chain inet wall out { type filter hook output priority 0; policy drop; }")
        assert_reset_within(sockets, 2)
