"""The players of a container that loses its link, while its port stays published."""

import contextlib
import select
import socket
import time
from collections.abc import Callable, Iterator

import pytest
from containers import add_container
from harness import (
    TRIAL,
    Lab,
    forget_neighbours,
    is_answered,
    let_nodes_look,
    read_greeting,
    readable,
    wait_until,
)
from running_clock import Stopwatch, rest, running_time
from strict_host import (
    HOST,
    PORTS,
    UDP,
    V4,
    V6,
    assert_go_on,
    flush_conntrack,
    nat_rules,
    shell,
    strict_host_lab,
)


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
    shell(lab, "ip link set box nomaster" + f"; {forget_neighbours('docker0')}" * is_noticed)
    try:
        yield
    finally:
        shell(lab, "ip link set box master docker0")


def times_told(
    players: list[socket.socket], seconds: float, clock: Callable[[], float] = running_time
) -> list[float]:
    """Each sends until it has an error."""
    untold, deadline, times = set(players), clock() + seconds, []
    while untold and clock() < deadline:
        for player in list(untold):
            try:
                player.send(TRIAL)
                while select.select([player], [], [], 0)[0]:
                    player.recv(100)
            except ConnectionRefusedError:
                untold.remove(player)
                times.append(time.monotonic())
        time.sleep(0.05)
    return times


def count_told(players: list[socket.socket], seconds: float) -> int:
    return len(times_told(players, seconds))


def wait_for_container(lab: Lab) -> None:
    def answers(family: int) -> bool:
        with (
            lab.knock(family, UDP, port=PORTS["container"]) as udp,
            contextlib.suppress(ConnectionRefusedError),
        ):
            return is_answered(udp)
        return False

    wait_until(lambda: answers(V4) and answers(V6), "the container answers")


def test_a_link_that_is_away_for_a_second_ends_no_flow(lab: Lab) -> None:
    with open_players(lab) as players, lab.connect(V4, port=PORTS["container"]) as tcp:
        read_greeting(tcp)
        assert_go_on(players)
        for _ in range(2):
            linked_at = time.monotonic()
            with link_away(lab):
                left_at = time.monotonic()
                told = times_told(players, 0.9, time.monotonic)
            away_s = time.monotonic() - left_at
            if told := told + times_told(players, 3):
                # The machine may have held the link's return up, until the agent was right to give up.
                assert away_s > 1.2
                assert min(told) - linked_at > 1.2
                return
        assert_go_on([*players, tcp])


def test_those_who_send_to_a_vanished_container_are_told_and_those_at_rest_go_on(lab: Lab) -> None:
    with open_players(lab) as old, open_players(lab) as resting, open_players(lab) as new:
        assert_go_on(old + resting)
        rest(1.5)
        with link_away(lab):
            assert count_told(old, 6) == len(old)
            assert count_told(new, 6) == len(new)
        wait_for_container(lab)
        assert count_told(resting, 1) == 0
        assert_go_on(resting)


class UntoldPlayerError(Exception):
    """It has sent for seconds, and has had no error."""


def test_they_are_told_in_time_beside_another_container(lab: Lab) -> None:
    shell(lab, "ip link add next master docker0 up type veth peer name other; ip link set other up")
    try:
        wait_for_container(lab)
        with open_players(lab) as players:
            assert_go_on(players)
            shell(lab, "ip neighbour change 172.17.0.2 dev docker0 nud reachable")  # For 15 s at least.
            with link_away(lab, is_noticed=False):
                if count_told(players, 2.5) < len(players):
                    raise UntoldPlayerError
    finally:
        shell(lab, "ip link delete next")


def test_a_tcp_client_that_comes_as_its_container_returns_is_served(lab: Lab) -> None:
    shell(lab, "ip link add next master docker0 up type veth peer name other; ip link set other up")
    try:
        for _ in range(3):
            wait_for_container(lab)
            let_nodes_look()
            with open_players(lab) as players:
                assert_go_on(players)
                with link_away(lab, is_noticed=False):
                    assert count_told(players, 6) == len(players)
            with lab.connect(V4, port=PORTS["container"]) as tcp:
                read_greeting(tcp)
    finally:
        shell(lab, "ip link delete next")


def test_a_tcp_client_that_only_listens_is_reset_in_time(lab: Lab) -> None:
    wait_for_container(lab)
    with lab.connect(V4, port=PORTS["container"]) as v4, lab.connect(V6, port=PORTS["container"]) as v6:
        for tcp in (v4, v6):
            read_greeting(tcp)
        rest(1)
        with link_away(lab, is_noticed=False):
            stopwatch = Stopwatch()
            for tcp in (v4, v6):
                assert readable([tcp], 2.5 - stopwatch.running_s)
                with pytest.raises(ConnectionResetError):
                    tcp.recv(10)


def test_a_deleted_containers_quiet_players_do_not_reach_the_next_one_on_its_port(lab: Lab) -> None:
    wait_for_container(lab)
    add_container(lab, HOST, "container 0 3", 3)
    with (
        lab.open(V4, UDP, place="container 0 3") as deleted,
        lab.open(V4, UDP, place="container 0 0") as following,
        lab.connect(V4, UDP, port=7320) as quiet,
        lab.connect(V4, UDP, port=7320) as new,
    ):
        for server in (deleted, following):
            server.bind(("", 7320))
        with nat_rules(lab, "udp dport 7320 dnat ip to 172.17.0.3"):
            quiet.send(b"join")
            deleted.sendto(*deleted.recvfrom(10))
            assert quiet.recv(10) == b"join"
            let_nodes_look()
            shell(lab, "ip link delete box3")
        flush_conntrack(lab)
        with nat_rules(lab, "udp dport 7320 dnat ip to 172.17.0.2"):
            rest(1)
            new.send(b"new")
            assert count_told([quiet], 2) == 1
            assert following.recv(10) == b"new"
            assert not select.select([following], [], [], 0)[0]


PLACES = {
    "container 0 0": "dnat ip to 172.17.0.2:",
    "container 0 4": "dnat ip to 172.17.0.4:",
    HOST: "redirect to ",
}


@pytest.fixture(scope="module")
def second_container(lab: Lab) -> None:
    add_container(lab, HOST, "container 0 4", 4)


@contextlib.contextmanager
def published_server(lab: Lab, place: str, port: int) -> Iterator[socket.socket]:
    with lab.open(V4, UDP, place=place) as server:
        server.bind(("", 0))
        with nat_rules(lab, f"udp dport {port} {PLACES[place]}{server.getsockname()[1]}"):
            flush_conntrack(lab)
            yield server


@pytest.mark.usefixtures("second_container")
@pytest.mark.parametrize(
    ("port", "first", "second"),
    [
        (7321, "container 0 0", "container 0 4"),
        (7322, "container 0 0", HOST),
        (7323, HOST, "container 0 0"),
        (7324, HOST, HOST),
    ],
)
def test_nor_do_they_if_it_is_replaced_at_once(lab: Lab, port: int, first: str, second: str) -> None:
    """The first one's address goes on answering, as it does if a third container has got it."""
    with lab.connect(V4, UDP, port=port) as old, lab.connect(V4, UDP, port=port) as new:
        with published_server(lab, first, port) as replaced:
            old.send(b"join")
            replaced.sendto(*replaced.recvfrom(10))
            assert old.recv(10) == b"join"
        with published_server(lab, second, port) as following:
            assert count_told([old], 5) == 1
            new.send(b"new")
            assert following.recv(10) == b"new"
            assert count_told([old], 5) == 1
            assert not select.select([following], [], [], 0)[0]
