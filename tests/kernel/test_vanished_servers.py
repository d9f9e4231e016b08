"""UDP players of a container that loses its link, while its port stays published."""

import contextlib
import select
import socket
import time
from collections.abc import Iterator

import pytest
from harness import Lab, wait_until
from strict_host import PORTS, UDP, V4, V6, assert_go_on, is_answered, shell, strict_host_lab


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with strict_host_lab(tmp_path_factory.mktemp("vanished")) as running:
        shell(running, "ip link set docker0 address 02:42:00:00:00:01")  # Or it would change with its ports.
        wait_for_container(running)
        yield running


@contextlib.contextmanager
def open_players(lab: Lab) -> Iterator[list[socket.socket]]:
    port = PORTS["container"]
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(lab.connect(family, UDP, port=port)) for family in (V4, V6) * 8]


@contextlib.contextmanager
def link_away(lab: Lab, is_noticed: bool = True) -> Iterator[None]:
    """The host forgets its neighbours when a bridge loses its last port, but not beside another container."""
    shell(lab, "ip link set box nomaster" + "; ip neighbour flush dev docker0" * is_noticed)
    try:
        yield
    finally:
        shell(lab, "ip link set box master docker0")


def count_told(players: list[socket.socket], seconds: float) -> int:
    """Each sends until it has an error."""
    untold, deadline = set(players), time.monotonic() + seconds
    while untold and time.monotonic() < deadline:
        for player in list(untold):
            try:
                player.send(b"move")
                while select.select([player], [], [], 0)[0]:
                    player.recv(100)
            except ConnectionRefusedError:
                untold.remove(player)
        time.sleep(0.05)
    return len(players) - len(untold)


def wait_for_container(lab: Lab) -> None:
    def answers(family: int) -> bool:
        with lab.connect(family, UDP, port=PORTS["container"]) as udp:
            return bool(is_answered(udp))

    wait_until(lambda: answers(V4) and answers(V6), "the container answers")


def test_a_link_that_is_away_for_a_second_ends_no_flow(lab: Lab) -> None:
    with open_players(lab) as players:
        assert_go_on(players)
        for _ in range(2):
            with link_away(lab):
                assert count_told(players, 0.9) == 0
            assert count_told(players, 3) == 0
        assert_go_on(players)


def test_those_who_send_to_a_vanished_container_are_told_and_those_at_rest_go_on(lab: Lab) -> None:
    with open_players(lab) as old, open_players(lab) as resting, open_players(lab) as new:
        assert_go_on(old + resting)
        time.sleep(1.5)
        with link_away(lab):
            assert count_told(old, 6) == len(old)
            assert count_told(new, 6) == len(new)
        wait_for_container(lab)
        assert count_told(resting, 1) == 0
        assert_go_on(resting)


class UntoldPlayerError(Exception):
    """It has sent for seconds, and has had no error."""


@pytest.mark.xfail(strict=True, raises=UntoldPlayerError, reason="journal/vanished-containers.md")
def test_known_issue_they_are_told_in_time_beside_another_container(lab: Lab) -> None:
    shell(lab, "ip link add next master docker0 up type veth peer name other; ip link set other up")
    try:
        wait_for_container(lab)
        with open_players(lab) as players:
            assert_go_on(players)
            shell(lab, "ip neighbour change 172.17.0.2 dev docker0 nud reachable")  # For 15 s at least.
            with link_away(lab, is_noticed=False):
                if count_told(players, 4) < len(players):
                    raise UntoldPlayerError
    finally:
        shell(lab, "ip link delete next")
