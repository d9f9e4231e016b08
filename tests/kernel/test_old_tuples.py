"""What the kernel, netfilter and the disk remember or forget of a flow gives it no other server."""

import socket
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from echo_matches import TOLD, Match, Player, answers, at, claim, matches_lab
from harness import ECHO_PORT, Lab, readable, wait_until
from one_host import firewall
from strict_host import HOST, PORTS, TCP, UDP, V4, V6, flush_conntrack, nat_rules, restart_agent, shell

BOX = "container 0 0"


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("tuples")) as running:
        yield running


@pytest.fixture(scope="module")
def match(lab: Lab) -> Match:
    return Match(lab, 3)


def test_the_hosts_own_players_stay_when_their_port_is_published(lab: Lab, match: Match) -> None:
    port = int(match.targets[0].split(":")[1])
    players = [Player(lab, kind, port) for kind in (UDP, TCP)]
    assert answers(players * 2) == {0}
    with nat_rules(lab, f"meta l4proto {{ tcp, udp }} th dport {port} dnat ip to {match.targets[0]}"):
        flush_conntrack(lab)
        assert answers(players * 2) == {0}
        assert answers([Player(lab, kind, port) for kind in (UDP, TCP)]) == {match.name}


def test_a_connection_that_its_target_could_not_tell_apart_is_refused_after_a_restart(
    lab: Lab, match: Match
) -> None:
    for port in (7430, 7431):
        match.claim(port)
    first = Player(lab, TCP, 7430, own_port=19_002)
    restart_agent(lab)
    assert first.ask() == match.name
    assert Player(lab, TCP, 7431, own_port=19_002, knocks=True).ask() == TOLD
    assert first.ask() == match.name


def test_so_it_is_if_the_server_has_closed_its_half(lab: Lab) -> None:
    for port in (7432, 7433):
        claim(lab, port, at(2, 7432), "--shared")
    with lab.open(V4, place=BOX) as listener, lab.open(V4) as first:
        listener.bind(("", 7432))
        listener.listen()
        first.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        first.bind(("", 19_003))
        first.join((lab.vips[V4], 7432))
        with listener.accept()[0] as server:
            server.shutdown(socket.SHUT_WR)
            assert first.recv(1) == b""
            assert Player(lab, TCP, 7433, own_port=19_003, knocks=True).ask() == TOLD
            first.send(b"move")
            assert server.recv(10) == b"move"


def test_a_record_that_could_not_be_written_is_written_later(lab: Lab, match: Match) -> None:
    config = Path(lab.backend(0, 0)["config"])
    records = config.parent / tomllib.loads(config.read_text())["agent"]["state_dir"] / "servers"
    match.claim(7434)
    records.unlink(missing_ok=True)
    records.mkdir()
    player = Player(lab, TCP, 7434)
    records.rmdir()
    wait_until(records.exists, "the file is back")
    restart_agent(lab)
    assert player.ask() == match.name


def test_nobody_joins_a_match_while_its_release_waits_for_etcd(lab: Lab, match: Match) -> None:
    match.claim(7435)
    player = Player(lab, UDP, 7435)
    assert player.ask() == match.name
    lab.do("membership_lag", site=0, lag_ms=700, for_ms=1000)
    with ThreadPoolExecutor(1) as thread:
        thread.submit(match.release, 7435)
        wait_until(lambda: player.ask() == TOLD, "the release begins")
        assert Player(lab, UDP, 7435, knocks=True).ask() == TOLD


def test_a_spread_ports_udp_flows_outlive_the_nats_memory(lab: Lab, match: Match) -> None:
    choices = f"0: 172.17.0.2 . {ECHO_PORT}, 1: 172.17.0.3 . {ECHO_PORT}"
    with nat_rules(lab, f"udp dport 7451 dnat ip to numgen inc mod 2 map {{ {choices} }}"):
        players = [Player(lab, UDP, 7451) for _ in range(3)]
        servers = [player.ask() for player in players]
        assert set(servers) == {0, match.name}
        for _ in range(2):
            flush_conntrack(lab)
            assert [player.ask() for player in players] == servers


@pytest.mark.parametrize("verdict", ["drop", "reject", "meta l4proto tcp reject with tcp reset"])
def test_a_redirect_outlives_a_restart_and_a_flush_though_untracked_packets_are_dropped(
    lab: Lab, verdict: str
) -> None:
    with firewall(lab, HOST, "input", f"th dport {ECHO_PORT} ct state untracked {verdict}"):
        players = [Player(lab, kind, PORTS["redirect"], family) for kind in (TCP, UDP) for family in (V4, V6)]
        assert answers(players * 2) == {0}
        restart_agent(lab)
        assert answers(players * 2) == {0}
        for fault in (restart_agent, flush_conntrack):
            flush_conntrack(lab)
            fault(lab)
            assert answers(players * 2) == {0}


def test_a_rule_that_rejects_tracked_packets_too_still_ends_such_a_connection(lab: Lab) -> None:
    player = Player(lab, TCP, PORTS["redirect"])
    assert player.ask() == 0
    restart_agent(lab)
    with firewall(lab, HOST, "input", f"tcp dport {ECHO_PORT} reject with tcp reset"):
        assert player.ask() == TOLD


def test_a_redirect_outlives_a_restart_and_then_a_reload(lab: Lab) -> None:
    players = [Player(lab, kind, PORTS["redirect"], family) for kind in (TCP, UDP) for family in (V4, V6)]
    assert answers(players) == {0}
    restart_agent(lab)
    remove = "add table inet flowfabric; delete table inet flowfabric"
    rule = shell(lab, "nft list table inet flowfabric")
    for _ in range(3):
        shell(lab, f"nft '{remove}'")
        for player in players[:2]:
            player.socket.send(b"!")
        readable([], 0.05)
        shell(lab, f"nft '{remove}; {rule}'")  # A busy agent may be slow to do so.
        assert [player.socket.recv(1) for player in players[:2]] == [b"!"] * 2
        assert answers(players) == {0}
