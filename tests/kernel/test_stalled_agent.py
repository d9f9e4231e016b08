"""An agent that is silent on a live machine keeps its players, since its kernel answers for it."""

import contextlib
import select
import time
from collections.abc import Iterator
from socket import AF_INET6, SOCK_DGRAM, socket

import pytest
from harness import ECHO_PORT, TRIAL, Lab, bypass_relay, is_answered, readable, wait_until
from one_host import HOST, exchange, fault, firewall, kernel_packets, one_host_lab, players
from running_clock import Stopwatch


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with one_host_lab(tmp_path_factory.mktemp("stalled_agent")) as running:
        bypass_relay(running)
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


def wait_until_in_kernel(lab: Lab, sockets: list[socket]) -> None:
    def are_in_kernel() -> bool:
        before = kernel_packets(lab)
        for player in sockets:
            exchange(player)
        forwarder, host = (b - a for a, b in zip(before, kernel_packets(lab), strict=True))
        return forwarder >= len(sockets) and host >= forwarder + len(sockets)

    wait_until(are_in_kernel, "the kernels carry them")


@pytest.mark.parametrize("absence", ["frozen", "killed"])
def test_its_kernel_carries_them_meanwhile(lab: Lab, absence: str) -> None:
    """After the first lease has ended, and before the agent is back. With no agent, only TCP goes on."""
    wait_until(lambda: fault(lab) == "", "the agent serves")
    with players(lab) as sockets, contextlib.ExitStack() as stack:
        wait_until_in_kernel(lab, sockets)
        stopwatch = Stopwatch()
        if absence == "frozen":
            stack.enter_context(lab.frozen(lab.backend(1, 0)))
        else:
            lab.take_agent_away(1, 0, for_ms=2000)
        time.sleep(1.1)
        for player in sockets * 3:
            if absence == "frozen" or player.type != SOCK_DGRAM:
                exchange(player)
        assert absence == "frozen" or stopwatch.stood_s > 0.3 or lab.has_no_agent(1, 0)
        stack.close()
        lab.wait_for_agent(1, 0)
        for player in sockets:
            wait_until(lambda player=player: player.type != SOCK_DGRAM or is_answered(player), "it goes on")
            exchange(player)


def test_a_new_nat_rule_leads_no_datagram_to_another_server_meanwhile(lab: Lab) -> None:
    rule = f"type nat hook prerouting priority dstnat; udp dport {ECHO_PORT} redirect to 7300;"
    with players(lab) as sockets, lab.open(AF_INET6, SOCK_DGRAM, place=HOST) as other:
        other.bind(("", 7300))
        wait_until_in_kernel(lab, sockets)
        lab.take_agent_away(1, 0, for_ms=2000)
        time.sleep(0.3)
        lab.run(HOST, "nft", f"table inet moved {{ chain in {{ {rule} }}; }}")
        for player in sockets * 5:
            if player.type == SOCK_DGRAM:
                player.send(TRIAL)
        assert not readable([other], 0.3)
        lab.run(HOST, "nft", "delete table inet moved")
        lab.wait_for_agent(1, 0)


def test_they_outlast_a_pause_that_begins_as_it_hears_nobody(lab: Lab) -> None:
    """A crowded machine stops the monitors for a moment, and then the agent."""
    port = lab.fabric_port(lab.backend(1, 0), "address")
    with players(lab) as sockets, contextlib.ExitStack() as pause:
        with firewall(lab, HOST, "input", f"udp dport {port} drop"):
            time.sleep(0.3)
            pause.enter_context(lab.frozen(lab.backend(1, 0)))
        assert not select.select(sockets, [], [], 2)[0]
        pause.close()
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
