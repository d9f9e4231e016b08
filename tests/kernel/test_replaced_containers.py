"""A container ends with no word, and the next one gets its address but none of its players."""

import contextlib
import itertools
from collections.abc import Iterator

import pytest
from echo_matches import TOLD, Match, Player, answers, backend_target, hand_over, matches_lab
from harness import Lab, let_nodes_look, readable, wait_until
from running_clock import rest
from strict_host import TCP, UDP, V4, V6, nat_rules, shell, wait_for_hosts


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("replaced")) as running:
        yield running


def join(lab: Lab, port: int) -> list[Player]:
    return [Player(lab, kind, port, family) for kind, family in itertools.product((TCP, UDP), (V4, V6))]


def wait_for_agent(lab: Lab) -> None:
    lab.wait_for_agent(0, 0)
    wait_for_hosts(lab, 1)


@pytest.mark.parametrize(
    ("number", "hardware_address", "is_away"),
    [(11, "", False), (12, "02:42:ac:11:00:0c", False), (13, "02:42:ac:11:00:0d", True)],
    ids=["plainly", "with-the-same-hardware-address", "while-the-agent-is-away"],
)
def test_a_claim_ends_with_its_container(lab: Lab, number: int, hardware_address: str, is_away: bool) -> None:
    port = 7400 + number
    crashed = Match(lab, number, hardware_address)
    crashed.claim(port)
    players = join(lab, port)
    assert answers(players) == {crashed.name}
    let_nodes_look()
    if is_away:
        lab.take_agent_away(0, 0, 500)
    crashed.crash()
    following = Match(lab, number, hardware_address)
    wait_for_agent(lab)
    following.claim(port + 100)
    assert answers(join(lab, port + 100)) == {following.name}
    assert answers(players * 2 + join(lab, port)) == {TOLD}
    following.claim(port)
    assert answers(join(lab, port)) == {following.name}
    assert answers(players) == {TOLD}


def test_so_does_one_that_has_had_no_player(lab: Lab) -> None:
    crashed = Match(lab, 14)
    crashed.claim(7414)
    let_nodes_look()
    hand_over(lab)
    crashed.crash()
    Match(lab, 14)
    assert answers(join(lab, 7414)) == {TOLD}


def test_a_published_ports_players_end_with_their_container(lab: Lab) -> None:
    crashed = Match(lab, 15)
    with nat_rules(lab, f"udp dport 7415 dnat ip to {crashed.targets[0]}"):
        player = Player(lab, UDP, 7415)
        assert player.ask() == crashed.name
        let_nodes_look()
        crashed.crash()
        following = Match(lab, 15)
        assert Player(lab, UDP, 7415).ask() == following.name
        assert answers([player] * 3) == {TOLD}


def test_a_backends_next_container_keeps_its_udp_players(lab: Lab) -> None:
    crashed = Match(lab, 16)
    with backend_target(lab, crashed.targets):
        udp, tcp = (Player(lab, kind, 7416) for kind in (UDP, TCP))
        assert answers([udp, tcp]) == {crashed.name}
        crashed.crash()
        restarted = Match(lab, 16)
        wait_until(lambda: Player(lab, UDP, 7416).ask() == restarted.name, "it is back")
        assert (udp.ask(), tcp.ask()) == (restarted.name, TOLD)


def test_one_that_falls_silent_while_the_agent_is_away_has_its_players_told(lab: Lab) -> None:
    match = Match(lab, 17)
    match.claim(7417)
    udp, tcp = (Player(lab, kind, 7417) for kind in (UDP, TCP))
    assert answers([udp, tcp]) == {match.name}
    let_nodes_look()
    shell(lab, "ip neighbour change 172.17.0.17 dev docker0 nud reachable")  # For 15 s at least.
    lab.take_agent_away(0, 0, 500)
    shell(lab, f"ip link set {match.link} nomaster")
    wait_for_agent(lab)
    assert readable([tcp.socket], 2.5)
    assert answers([udp, tcp]) == {TOLD}


@contextlib.contextmanager
def answers_held_up(lab: Lab, link: str) -> Iterator[None]:
    """As in the full queue of a limit on the container's bandwidth."""
    chain = f"type filter hook ingress device {link} priority 0; arp operation reply counter drop;"
    shell(lab, f"nft 'table netdev full {{ chain c {{ {chain} }}; }}'")
    yield
    assert "packets 0 " not in shell(lab, "nft list table netdev full; nft delete table netdev full")


def test_one_whose_arp_answers_are_held_up_loses_nothing(lab: Lab) -> None:
    match = Match(lab, 18)
    match.claim(7418)
    udp, tcp = (Player(lab, kind, 7418) for kind in (UDP, TCP))
    assert answers([udp, tcp]) == {match.name}
    let_nodes_look()
    with answers_held_up(lab, match.link), lab.connect(V4, UDP, port=7418) as steady:
        for number in range(50):
            steady.send(b"%d" % number)
            assert steady.recv(10) == b"%d" % number
            rest(0.05)
    assert answers([udp, tcp]) == {match.name}


def test_a_listener_is_told_though_the_next_agent_has_missed_its_servers_last_bytes(lab: Lab) -> None:
    match = Match(lab, 31)
    match.claim(7431)
    tcp = Player(lab, TCP, 7431)
    let_nodes_look()
    assert answers([tcp] * 5) == {match.name}
    lab.take_agent_away(0, 0, 500)
    shell(lab, f"ip link set {match.link} nomaster")
    wait_for_agent(lab)
    with pytest.raises(ConnectionResetError):
        tcp.socket.recv(1)
