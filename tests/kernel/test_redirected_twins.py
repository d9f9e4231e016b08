"""The host's NAT leads two ports to one UDP socket, and a client asks both from one port of its own."""

import contextlib
import itertools
import os
import socket
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import pytest
from echo_matches import empty_kernel_notes, hand_over, matches_lab, state_dir, stations_file
from harness import PROGRAM, Lab, readable, wait_until
from one_host import firewall
from strict_host import (
    HOST,
    UDP,
    V4,
    V6,
    both_families,
    flush_conntrack,
    nat_rules,
    own_address,
    restart_agent,
)

first_ports = itertools.count(7600, 3)


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("twins")) as running:
        yield running


@dataclass
class Twins:
    server: socket.socket
    client: socket.socket
    ends: list[tuple[str, int]]  # What the client asks.
    players: list[tuple[str, int]]  # Whom the server sees, for each of those that it has heard.

    def join(self) -> None:
        self.client.sendto(b"join", self.ends[len(self.players)])
        player = self.server.recvfrom(100)[1]
        assert player not in self.players, "the server takes two flows for one"
        self.players.append(player)
        self.server_speaks(len(self.players) - 1)

    def server_speaks(self, flow: int, size: int = 50) -> None:
        self.server.sendto(data := os.urandom(size), self.players[flow])
        got, source = self.client.recvfrom(4000)
        assert (got, source[:2]) == (data, self.ends[flow])

    def client_speaks(self, flow: int, size: int = 50) -> None:
        self.client.sendto(data := os.urandom(size), self.ends[flow])
        assert self.server.recvfrom(4000) == (data, self.players[flow])

    def talk(self, server_is_first: bool = True) -> None:
        """Nothing is an answer to the packet before it, so no order can be guessed."""
        for size, flows in ((50, (1, 0)), (3000, (0, 1)), (50, (1, 1, 0, 0))):
            for speak in (self.server_speaks, self.client_speaks)[:: 1 if server_is_first else -1]:
                for flow in flows:
                    speak(flow, size)


@contextlib.contextmanager
def twins(lab: Lab, family: int, address: str = "", way: str = "redirect to", to: int = 2) -> Iterator[Twins]:
    """The server has the third port, unless `to` names another. Only the first flow has joined."""
    port = next(first_ports)
    with (
        nat_rules(lab, f"udp dport {port}-{port + 1} {way} :{port + to}", f"twins{port}"),
        lab.open(family, UDP, place=HOST) as server,
        lab.open(family, UDP) as client,
    ):
        server.bind((address, port + to))
        both = Twins(server, client, [(lab.vips[family], port + flow) for flow in (0, 1)], [])
        both.join()
        yield both


@both_families
@pytest.mark.parametrize(
    ("is_bound", "way", "to"),
    [
        (False, "redirect to", 2),
        (False, "redirect to", 0),
        (False, "redirect to", 1),
        (False, "dnat to", 2),
        (True, "redirect to", 2),
        (True, "redirect to", 1),
    ],
    ids=["wildcard", "at-the-first", "at-the-second", "new-port", "bound", "bound-at-the-second"],
)
def test_each_flow_has_its_own_replies(lab: Lab, family: int, is_bound: bool, way: str, to: int) -> None:
    with twins(lab, family, own_address(lab, family) if is_bound else "", way, to) as both:
        both.join()
        both.talk()
        flush_conntrack(lab)
        both.talk(server_is_first=False)


@pytest.mark.parametrize("is_bound", [False, True], ids=["wildcard", "bound"])
@pytest.mark.parametrize("server_is_first", [False, True], ids=["client-first", "server-first"])
def test_also_after_whatever_forgets(lab: Lab, is_bound: bool, server_is_first: bool) -> None:
    upsets: list[list[Callable[[Lab], None]]] = [
        [restart_agent],
        [hand_over],
        [flush_conntrack, empty_kernel_notes],
        [flush_conntrack, restart_agent],
    ]
    addresses = {family: own_address(lab, family) if is_bound else "" for family in (V4, V6)}
    with twins(lab, V4, addresses[V4]) as v4, twins(lab, V6, addresses[V6]) as v6:
        for both in (v4, v6):
            both.join()
        for some in upsets:
            for upset in some:
                upset(lab)
            for both in (v4, v6):
                both.talk(server_is_first)


@both_families
@pytest.mark.parametrize("upset", [None, restart_agent, hand_over], ids=["plain", "restart", "handover"])
def test_a_second_flow_is_kept_apart_from_one_that_nat_has_forgotten(
    lab: Lab, family: int, upset: Callable[[Lab], None] | None
) -> None:
    with twins(lab, family) as both:
        if upset:
            upset(lab)
        flush_conntrack(lab)
        both.join()
        both.talk()


@both_families
def test_a_reply_that_nat_leads_back_needs_no_note(lab: Lab, family: int) -> None:
    with twins(lab, family, own_address(lab, family)) as both:
        both.join()
        empty_kernel_notes(lab)
        both.client_speaks(0)
        both.server_speaks(1)
        both.talk()


@pytest.mark.parametrize(
    ("is_bound", "way", "to"),
    [(True, "redirect to", 1), (False, "dnat to", 2)],
    ids=["at-the-second", "new-port"],
)
def test_nor_does_one_that_looks_like_the_first_flows(lab: Lab, is_bound: bool, way: str, to: int) -> None:
    with twins(lab, V4, own_address(lab, V4) if is_bound else "", way, to) as both:
        both.join()
        empty_kernel_notes(lab)
        both.client_speaks(0)
        both.server_speaks(1)
        both.talk()


def test_no_handover_goes_ahead_before_the_file_has_the_port(lab: Lab) -> None:
    file = state_dir(lab) / "flow-ports"
    draft = file.with_suffix(".new")
    with twins(lab, V4) as both:
        draft.mkdir()  # It cannot be replaced.
        file.unlink(missing_ok=True)
        file.symlink_to("/dev/full")
        both.join()
        successor = lab.start(HOST, PROGRAM, "agent", "--take-over", "--config", lab.backend(0, 0)["config"])
        assert successor.wait(20) != 0
        wait_until(
            lambda: any("has yet to take" in log.read_text() for log in lab.folder.rglob("*.log")),
            "the reason",
        )
        draft.rmdir()
        wait_until(file.is_file, "the file is mended", patience_s=3)
        restart_agent(lab)
        both.talk()


def test_the_second_does_not_pass_for_the_first_if_that_file_is_lost(lab: Lab) -> None:
    with twins(lab, V4) as both:
        both.join()
        for folder in {state_dir(lab), stations_file(lab).parent}:
            (folder / "flow-ports").unlink()
        restart_agent(lab)
        both.client_speaks(0)
        both.server_speaks(0)
        both.client.connect(both.ends[1])
        both.client.send(b"move")
        with pytest.raises(ConnectionRefusedError):
            both.client.recv(100)
        assert not readable([both.server], 0)


@both_families
def test_a_socket_that_connects_to_the_second_hears_it_alone(lab: Lab, family: int) -> None:
    with twins(lab, family) as both:
        both.join()
        both.server.connect(both.players[1])
        for _ in range(3):
            both.client_speaks(1)
            both.server_speaks(1)


@both_families
def test_the_second_flow_is_told_of_a_closed_port(lab: Lab, family: int) -> None:
    with twins(lab, family) as both:
        both.join()
        both.server.close()
        flush_conntrack(lab)
        both.client.connect(both.ends[1])
        both.client.send(b"move")
        with pytest.raises(ConnectionRefusedError):
            both.client.recv(100)


@both_families
@pytest.mark.parametrize("verdict", ["drop", "reject"])
def test_behind_a_firewall_that_wants_nat_the_next_try_arrives(lab: Lab, family: int, verdict: str) -> None:
    with (
        twins(lab, family) as both,
        firewall(
            lab, HOST, "input", f"udp dport {both.server.getsockname()[1]} ct state untracked {verdict}"
        ),
    ):
        both.join()

        def arrives() -> bool:
            both.client.sendto(b"move", both.ends[1])
            return bool(readable([both.server], 0.2))

        wait_until(arrives, "the flow is back with NAT", patience_s=2)
        assert both.server.recvfrom(100) == (b"move", both.players[1])
        both.talk()
