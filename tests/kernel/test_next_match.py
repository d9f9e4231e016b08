"""A port leads to one match after another, and each connection stays with its own."""

import contextlib
import itertools
from collections.abc import Iterator

import pytest
from echo_matches import (
    TOLD,
    Match,
    Player,
    answers,
    ask_agent,
    at,
    backend_target,
    claim,
    empty_kernel_notes,
    is_claimed,
    matches_lab,
)
from harness import ECHO_PORT, Lab, wait_until
from running_clock import rest
from strict_host import (
    HOST,
    TCP,
    UDP,
    V4,
    V6,
    agent_status,
    flush_conntrack,
    nat_rules,
    restart_agent,
    shell,
)


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("next")) as running:
        yield running


@pytest.fixture(scope="module")
def first(lab: Lab) -> Match:
    return Match(lab, 3)


@pytest.fixture(scope="module")
def second(lab: Lab) -> Match:
    return Match(lab, 4)


def wait_for_lapse(lab: Lab, port: int) -> None:
    wait_until(lambda: not is_claimed(lab, port), "the claim lapses")


def test_clients_that_return_from_their_old_ports_meet_only_the_new_match(
    lab: Lab, first: Match, second: Match
) -> None:
    """Port 7400 is published anew, and 7401 is claimed. One test has both, since holds take 20 s to end."""

    def holds() -> int:
        return int(agent_status(lab)["backends"][0]["holds"])

    def published(match: Match) -> str:
        return f"meta l4proto {{ tcp, udp }} th dport 7400-7401 dnat ip to {match.targets[0]}"

    before = holds()
    players = [Player(lab, UDP, port) for port in (7400, 7401)]
    with nat_rules(lab, published(first)), contextlib.ExitStack() as stack:
        claim(lab, "7399-7401", [])
        claim(lab, 7398, at(2, 7398))
        assert answers([*players, Player(lab, TCP, 7400, own_port=19_004)]) == {first.name}
        speakers = []
        for port, place in ((7398, "container 0 0"), (7399, HOST)):
            server, listener = stack.enter_context(lab.open(V4, UDP, place=place)), Player(lab, UDP, port)
            server.bind(("", port))
            listener.socket.send(b"join")
            speakers.append((server, server.recvfrom(10)[1], listener))
        ask_agent(lab, "release", "7398-7401")
        everybody = players + [listener for *_, listener in speakers]
        claim(
            lab, "7398-7401", first.targets[1:]
        )  # With a target for IPv6 alone, no IPv4 flow opens meanwhile.

        def have_ended() -> bool:
            assert answers(everybody) == {TOLD}
            rest(0.3)
            return holds() <= before

        wait_until(have_ended, "the flows end", patience_s=60)
        for server, address, listener in speakers:
            server.sendto(b"state", address)
            rest(0.2)
            assert listener.take_unread() == []
    ask_agent(lab, "release", "7398-7401")
    second.claim(7401)
    with nat_rules(lab, published(second)):
        wait_until(lambda: TOLD not in answers(players), "the last errors have come")
        assert answers([*players, Player(lab, TCP, 7400, own_port=19_004)]) == {second.name}


def test_tcp_players_stay_though_the_kernel_forgets_them(lab: Lab, first: Match, second: Match) -> None:
    first.claim(7402)
    players = [Player(lab, TCP, 7402, family) for family in (V4, V6)]
    first.release(7402)
    second.claim(7402)
    for _ in range(3):
        assert answers(players * 5) == {first.name}
        empty_kernel_notes(lab)
    assert Player(lab, TCP, 7402).ask() == second.name


def test_so_they_do_if_the_target_changes_while_the_agent_is_away(
    lab: Lab, first: Match, second: Match
) -> None:
    with backend_target(lab, first.targets):
        players = [Player(lab, TCP, 7403, family) for family in (V4, V6)]
        assert answers(players) == {first.name}
        shell(lab, f"sed -i '/^target/s/3\\(]*:\\)/4\\1/g' {lab.backend(0, 0)['config']}")
        restart_agent(lab)
        assert Player(lab, TCP, 7403).ask() == second.name
        assert answers(players) == {first.name}


def test_a_lapsed_claim_keeps_its_players_and_gets_no_new_ones(lab: Lab, first: Match, second: Match) -> None:
    with backend_target(lab, second.targets):
        first.claim(7404)
        players = [Player(lab, kind, 7404) for kind in (TCP, UDP)]
        assert answers(players) == {first.name}
        first.claim(7404, ttl_s=1)
        for kind in (TCP, UDP):
            wait_until(
                lambda kind=kind: Player(lab, kind, 7404).ask() == second.name, "the lapse", patience_s=10
            )
        restart_agent(lab)
        assert answers(players) == {first.name}


def test_they_miss_the_next_match_however_many_claims_lapse_meanwhile(
    lab: Lab, first: Match, second: Match
) -> None:
    first.claim(7405)
    sending, quiet = (Player(lab, UDP, 7405) for _ in range(2))
    assert answers([sending, quiet]) == {first.name}
    first.claim(7405, ttl_s=1)
    wait_for_lapse(lab, 7405)
    for port in range(10_000, 11_100, 100):
        claim(lab, f"{port}-{port + 99}", [], ttl_s=1)
    wait_for_lapse(lab, 11_099)
    rest(0.3)
    assert sending.ask() == first.name
    second.claim(7405)
    assert answers([sending, quiet] * 2) == {TOLD}


@pytest.mark.parametrize("hides", [False, True], ids=["plain", "masqueraded"])
def test_nat_that_spreads_a_port_moves_no_flow_when_it_forgets(
    lab: Lab, first: Match, second: Match, hides: bool
) -> None:
    port = 7406 + hides
    spread = f"dnat ip to numgen inc mod 2 map {{ 0: 172.17.0.3 . {ECHO_PORT}, 1: 172.17.0.4 . {ECHO_PORT} }}"
    shell(lab, "nft add rule inet docker out meta l4proto udp ct original proto-dst 7407 masquerade")
    with nat_rules(lab, f"udp dport {port} {spread}"):
        # The host may first have to ask for their hardware addresses.
        assert answers([Player(lab, UDP, port) for _ in range(2)]) == {first.name, second.name}
        players = [Player(lab, UDP, port) for _ in range(3)]
        names = [player.ask() for player in players]
        restart_agent(lab)
        for _, (player, name) in itertools.product(range(2), zip(players, names, strict=True)):
            flush_conntrack(lab)
            assert player.ask() in (name, TOLD)
