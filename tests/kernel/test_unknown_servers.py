"""Where the agent cannot see who listens, no player reaches the next server."""

import contextlib
import ctypes
import os
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from echo_matches import TOLD, Match, Player, answers, claim, is_claimed, matches_lab
from harness import HERE, PROGRAM, Lab, processes_that_mention, readable, wait_until
from strict_host import HOST, UDP, V4, agent_status, nat_rules
from test_successors import listen, play


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("unknown")) as running:
        yield running


@contextlib.contextmanager
def stopped(thread: int) -> Iterator[None]:
    seize, interrupt, detach, any_thread = 0x4206, 0x4207, 17, 0x4000_0000
    ptrace = ctypes.CDLL(None).ptrace
    assert ptrace(seize, thread, None, None) == ptrace(interrupt, thread, None, None) == 0
    os.waitpid(thread, any_thread)
    try:
        yield
    finally:
        ptrace(detach, thread, None, None)


@pytest.fixture(scope="module")
def watcher(lab: Lab) -> int:
    """The thread without which a container gets no more ARP questions."""
    bystander = Match(lab, 50)
    bystander.claim(7650)
    bystander.wait_until_known()
    (process,) = processes_that_mention(lab.backend(0, 0)["config"])
    with lab.open(socket.AF_PACKET, UDP, place=f"container 0 {bystander.name}") as questions:
        questions.bind(("eth0", 0x806))

        def asks(thread: int) -> bool:
            with stopped(thread):
                while readable([questions], 0.05):
                    questions.recv(100)
                return not readable([questions], 2)

        threads = sorted(int(one.name) for one in Path(f"/proc/{process}/task").iterdir())
        return next(filter(asks, reversed(threads[1:])))


@pytest.mark.parametrize(("number", "is_named"), [(51, False), (52, True)], ids=["published", "claimed"])
def test_a_container_that_comes_and_goes_while_the_watch_waits_passes_on_no_player(
    lab: Lab, watcher: int, number: int, is_named: bool
) -> None:
    first, port = Match(lab, number), 7600 + number
    with nat_rules(lab, f"udp dport {port} dnat ip to {first.targets[0]}"):
        with stopped(watcher):
            if is_named:
                claim(lab, port, first.targets[:1], "--owner=first")
            players = [Player(lab, UDP, port) for _ in range(3)]
            assert answers(players * 3) == {first.name}
            first.crash()
            following = Match(lab, number)
            following.shell("ping -c1 172.17.0.1")  # The host learns its hardware address.
            if not is_named:
                players[0].take_unread()
                players[0].socket.send(b"who")
                assert not readable([players[0].socket], 0.3)
        wait_until(lambda: not is_claimed(lab, port), "the first one's claim ends")
        assert answers(players) == {TOLD}
        assert Player(lab, UDP, port).ask() == following.name


def lose_module(lab: Lab, folder: Path, module: str) -> None:
    shim, config = folder / "shim.so", lab.backend(0, 0)["config"]
    subprocess.run(["cc", "-shared", "-fPIC", f"{HERE}/missing_modules_shim.c", "-o", shim], check=True)
    lab.take_agent_away(0, 0, for_ms=600_000)
    words = ["env", f"LD_PRELOAD={shim}", f"MISSING={module}", PROGRAM, "agent", "--config", config]
    lab.contained.append(lab.start(HOST, *words))
    lab.wait_for_agent(0, 0)


def test_without_udp_diag_the_host_says_so_and_a_successor_gets_no_player(tmp_path: Path) -> None:
    with matches_lab(tmp_path) as lab:
        with listen(lab, 7660) as first:
            play(first, players := [Player(lab, UDP, 7660)])
            lose_module(lab, tmp_path, "udp_diag")
        with listen(lab, 7660, user=1234) as successor:
            assert answers(players) == {TOLD}
            assert not readable([successor], 0)
        wait_until(lambda: "udp_diag" in agent_status(lab)["why_not_ready"], "it is not ready")


def test_without_conntracks_netlink_a_published_port_takes_no_newcomer(tmp_path: Path) -> None:
    with matches_lab(tmp_path) as lab:
        match = Match(lab, 53)
        with nat_rules(lab, f"udp dport 7661 dnat ip to {match.targets[0]}"):
            player = Player(lab, UDP, 7661, V4)
            assert player.ask() == match.name
            lose_module(lab, tmp_path, "nf_conntrack_netlink")

            def has_noticed() -> bool:
                """Just after the restart a forwarder may refuse a newcomer by itself."""
                assert Player(lab, UDP, 7661, knocks=True).ask() == TOLD
                return "nf_conntrack_netlink" in agent_status(lab)["why_not_ready"]

            wait_until(has_noticed, "it is not ready")
            assert player.ask() == match.name
