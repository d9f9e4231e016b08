"""A container lives on from match to match. Its target has one claimant, unless its claims say `shared`."""

import json
import socket
import subprocess
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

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
    hand_over,
    is_claimed,
    let_lapse,
    matches_lab,
)
from harms import PassedError
from harness import PROGRAM, Lab, let_nodes_look, readable, wait_until
from strict_host import HOST, UDP, V4, V6, restart_agent, wait_for_hosts
from test_services import apply, service
from test_successors import assert_told, play

Interruption = Callable[[Lab], None]
INTERRUPTIONS: list[Interruption] = [lambda _: None, restart_agent, hand_over]
NAMES = ["alone", "restart", "handover"]


def use_claimed_placement(lab: Lab) -> str:
    """Returns the service's name."""
    name: str = tomllib.loads(Path(lab.info["config"]).read_text())["service"][0]["name"]
    text = service(name, list(lab.vips.values()), 1).replace("[1]", '["7000-65535"]')
    apply(lab, text + 'placement = "claimed"\n', "--force")
    return name


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("claimants")) as running:
        yield running


def target(port: int) -> list[str]:
    return [f"172.17.0.2:{port}"]


def listen(lab: Lab, port: int) -> socket.socket:
    server: socket.socket = lab.open(V4, UDP, place="container 0 0")
    server.bind(("", port))
    return server


def try_claim(
    lab: Lab, port: int | str, targets: list[str], *options: str
) -> subprocess.CompletedProcess[str]:
    words = ["claim", port, "--json", "--config", lab.backend(0, 0)["config"], *options]
    command = lab.command(
        "exec", *HOST.split(), "--", PROGRAM, *words, *(f"--target={one}" for one in targets)
    )
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


def assert_refused(lab: Lab, port: int | str, targets: list[str], *options: str) -> None:
    said = try_claim(lab, port, targets, *options).stderr
    assert f"target {targets[0]} belongs to another server" in said
    assert "shared=true" in said and "HTTP 409" in said


def crashed_match(lab: Lab, port: int) -> list[Player]:
    """Its players stay quiet."""
    with listen(lab, port) as server:
        claim(lab, port, target(port), "--owner=first")
        play(server, players := [Player(lab, UDP, port)])
    return players


def assert_follows(lab: Lab, port: int, old_players: list[Player]) -> None:
    claim(lab, port + 1, target(port), "--owner=next")
    with listen(lab, port) as following:
        old_players[0].take_unread()
        assert_told(old_players, following)
        play(following, [Player(lab, UDP, port + 1)])


@pytest.mark.parametrize(
    ("port", "interrupt"), zip((7500, 7502, 7504), INTERRUPTIONS, strict=True), ids=NAMES
)
def test_the_next_match_waits_for_the_last_claim_to_lapse(
    lab: Lab, port: int, interrupt: Interruption
) -> None:
    players = crashed_match(lab, port)
    interrupt(lab)
    assert_refused(lab, port + 1, target(port), "--owner=next")
    assert_refused(lab, port + 1, target(port), "--owner=next", "--shared")
    assert not is_claimed(lab, port + 1)
    let_lapse(lab, port, "first")
    interrupt(lab)
    assert_follows(lab, port, players)
    assert_refused(lab, port, target(port), "--owner=first")


def test_a_lapsed_claims_players_miss_the_next_match_however_many_lapse_meanwhile(lab: Lab) -> None:
    """The next claim at 7596 is shared. So are both at 7598, whose players must go on."""
    players, others = crashed_match(lab, 7506), crashed_match(lab, 7596)
    with listen(lab, 7598) as of_many:
        claim(lab, 7598, target(7598), "--owner=first", "--shared")
        play(of_many, sharers := [Player(lab, UDP, 7598)])
        for port in (7506, 7596, 7598):
            let_lapse(lab, port, "first")
        for port in range(10_000, 11_100, 100):
            claim(lab, f"{port}-{port + 99}", [], ttl_s=1)
        wait_until(lambda: not is_claimed(lab, 11_099), "the others lapse")
        claim(lab, 7507, target(7506), "--owner=next")
        for port in (7596, 7598):
            claim(lab, port + 1, target(port), "--owner=next", "--shared")
        let_nodes_look()
        play(of_many, sharers)
    assert_follows(lab, 7506, players)
    assert_follows(lab, 7596, others)


def test_a_range_and_a_move_do_not_get_round_the_rule(lab: Lab) -> None:
    claim(lab, "7510-7512", target(7510), "--owner=first")
    assert_refused(lab, "7513-7514", target(7512), "--owner=next")
    claim(lab, 7513, target(7513), "--owner=next")
    assert_refused(lab, 7513, target(7511), "--owner=next")
    claim(lab, 7515, target(7510), "--owner=first")


def test_one_of_many_rivals_gets_the_target(lab: Lab) -> None:
    def is_granted(port: int) -> bool:
        return try_claim(lab, port, target(7520), f"--owner=rival{port}").returncode == 0

    with ThreadPoolExecutor(8) as pool, lab.frozen(lab.backend(0, 0)):
        outcomes = pool.map(is_granted, range(7520, 7528))
        let_nodes_look()
    assert sum(outcomes) == 1


def test_the_next_process_and_the_next_container_need_not_wait_for_a_lapse(lab: Lab) -> None:
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        words = ["claim", 7530, "--config", lab.backend(0, 0)["config"], "--while", process.pid]
        keeper = lab.start(HOST, PROGRAM, *words, f"--target={target(7530)[0]}")
        keeper.stdout.readline()
        keeper.kill()
        assert_refused(lab, 7531, target(7530), "--owner=next")
    claim(lab, 7531, target(7530), "--owner=next")

    first = Match(lab, 40)
    first.claim(7532)
    first.wait_until_known()
    first.crash()
    following = Match(lab, 40)
    following.claim(7533)
    assert Player(lab, UDP, 7533).ask() == following.name


@pytest.mark.parametrize(
    ("port", "interrupt"), zip((7540, 7544, 7548), INTERRUPTIONS, strict=True), ids=NAMES
)
def test_a_server_of_many_matches_keeps_its_players(lab: Lab, port: int, interrupt: Interruption) -> None:
    """One's claim has lapsed, and the server takes a new match in the middle of its restart."""
    with listen(lab, port) as server:
        for match in (port, port + 1):
            claim(lab, match, target(port), f"--owner=match{match}", "--shared")
        play(server, players := [Player(lab, UDP, match) for match in (port, port + 1)])
        let_lapse(lab, port, f"match{port}")
        interrupt(lab)
    assert answers(players) == {TOLD}
    claim(lab, port + 2, target(port), "--owner=new", "--shared")
    let_nodes_look()
    assert_refused(lab, port + 3, target(port), "--owner=stranger")
    for player in players:
        player.take_unread()
    with listen(lab, port) as restarted:
        play(restarted, players)


def test_the_claims_that_0_5_1_stored_at_one_target_go_on(lab: Lab) -> None:
    config = Path(lab.backend(0, 0)["config"])
    book = config.parent / str(tomllib.loads(config.read_text())["agent"]["state_dir"]) / "claims.json"
    with listen(lab, 7560) as server:
        for port in (7560, 7561):
            claim(lab, port, target(7560), f"--owner=match{port}", "--shared")
        play(server, players := [Player(lab, UDP, port) for port in (7560, 7561)])
        with lab.frozen(lab.backend(0, 0)):
            stored = json.loads(book.read_text())
            del stored["checksum"]
            stored["claims"] = [row[:13] for row in stored["claims"]]
            book.write_text(json.dumps(stored))
            lab.take_agent_away(0, 0, for_ms=0)
        lab.wait_for_agent(0, 0)
        wait_for_hosts(lab, 1)
        let_lapse(lab, 7560, "match7560")
        for port in (7560, 7561):
            claim(lab, port, target(7560), f"--owner=match{port}", ttl_s=600)
        claim(lab, 7562, target(7560), "--owner=new", "--shared")
        assert_refused(lab, 7563, target(7560), "--owner=stranger")
        play(server, players)


@pytest.mark.parametrize(
    ("port", "options"), [(7564, ["--shared"]), (7566, ["--owner=both"])], ids=["shared", "owned"]
)
def test_one_server_may_have_two_ports_at_one_target(lab: Lab, port: int, options: list[str]) -> None:
    with listen(lab, port) as server:
        claim(lab, port, target(port), *options)
        play(server, players := [Player(lab, UDP, port)])
        claim(lab, port + 1, target(port), *options)
        let_nodes_look()
        play(server, [*players, Player(lab, UDP, port + 1)])


def test_a_claim_that_drops_a_family_leaves_those_players_to_nobody(lab: Lab) -> None:
    with lab.open(V6, UDP, place="container 0 0") as server:
        server.bind(("::", 7592))
        claim(lab, 7592, at(2, 7592), "--owner=first")
        play(server, players := [Player(lab, UDP, 7592, V6)])
        claim(lab, 7592, target(7593), "--owner=first")
        claim(lab, 7594, at(2, 7592), "--owner=next")
        assert_told(players, server)


def test_a_claim_with_no_name_is_a_server_of_its_own(lab: Lab) -> None:
    with listen(lab, 7568) as server:
        claim(lab, 7568, target(7568))
        play(server, players := [Player(lab, UDP, 7568)])
        claim(lab, 7568, target(7568))
        play(server, players)
    assert_refused(lab, 7569, target(7568))
    let_lapse(lab, 7568, "")
    claim(lab, 7569, target(7568))
    with listen(lab, 7568) as following:
        assert_told(players, following)


@pytest.mark.xfail(strict=True, raises=PassedError, reason="docs/concepts/guarantees.md")
def test_known_issue_a_match_that_repeats_a_nameless_claim_gets_no_players_of_the_last_one(lab: Lab) -> None:
    with listen(lab, 7582) as server:
        claim(lab, 7582, target(7582))
        play(server, players := [Player(lab, UDP, 7582)])
    claim(lab, 7582, target(7582))
    with listen(lab, 7582) as following:
        players[0].take_unread()
        players[0].socket.send(b"move")
        if following in readable([players[0].socket, following], 10):
            raise PassedError


@pytest.mark.parametrize(("port", "lapses"), [(7584, True), (7586, False)], ids=["displaced", "released"])
def test_a_claims_end_spares_the_backends_own_players_on_its_port(lab: Lab, port: int, lapses: bool) -> None:
    with backend_target(lab, target(port + 1)), listen(lab, port + 1) as lobby, listen(lab, port) as match:
        play(lobby, guests := [Player(lab, UDP, port)])
        claim(lab, port, target(port), "--owner=first")
        play(match, players := [Player(lab, UDP, port)])
        if lapses:
            let_lapse(lab, port, "first")

            def is_lobbys() -> bool:
                guests[1:] = [Player(lab, UDP, port)]
                guests[1].socket.send(b"knock")
                (server,) = readable([lobby, match], 10)
                server.recv(10)
                return server is lobby

            wait_until(is_lobbys, "the gate knows of the lapse")
            play(lobby, guests)
            claim(lab, port + 1, target(port), "--owner=next")
        else:
            ask_agent(lab, "release", port, "--owner=first")
        assert_told(players, match)
        play(lobby, guests)


def test_the_same_port_of_another_service_is_another_servers(tmp_path: Path) -> None:
    """Unless each server listens at its own address alone."""
    with matches_lab(tmp_path) as lab:
        name = tomllib.loads(Path(lab.info["config"]).read_text())["service"][0]["name"]
        both = service(name, [lab.vips[V4]], 7590) + service("other", [lab.vips[V6]], 7590)
        apply(lab, both, "--force")
        ask_agent(lab, "backend", "add", "second", "--service=other")
        wait_until(
            lambda: try_claim(lab, 7590, [], "--owner=next", "--backend=second", "--ttl=0").returncode == 0,
            "the agent has the backend",
        )
        first = tomllib.loads(Path(lab.backend(0, 0)["config"]).read_text())["backend"][0]["name"]
        claim(lab, 7590, [], "--owner=first", f"--backend={first}")
        players = [Player(lab, UDP, 7590)]
        for _ in range(2):
            with lab.open(V4, UDP, place=HOST) as server:
                server.bind(("", 7590))
                play(server, players)
        with lab.open(V6, UDP, place=HOST) as wildcard:
            wildcard.bind(("::", 7590))
            assert_told(players, wildcard)
            play(wildcard, [Player(lab, UDP, 7590, V6)])


def test_a_tcp_service_and_a_udp_service_do_not_meet_at_a_target(tmp_path: Path) -> None:
    with matches_lab(tmp_path) as lab:
        name, vips = (
            tomllib.loads(Path(lab.info["config"]).read_text())["service"][0]["name"],
            [*lab.vips.values()],
        )
        game = service(name, vips, 7580).replace("'tcp', ", "")
        apply(lab, game + service("chat", vips, 7581).replace(", 'udp'", ""), "--force")
        ask_agent(lab, "backend", "add", "talk", "--service=chat")
        wait_until(
            lambda: try_claim(lab, 7581, [], "--owner=chat").returncode == 0, "the agent has the backend"
        )
        with listen(lab, 7580) as server:
            claim(lab, 7580, target(7580), "--owner=game")
            play(server, players := [Player(lab, UDP, 7580)])
            claim(lab, 7581, target(7580), "--owner=chat")
            ask_agent(lab, "release", 7581, "--owner=chat")
            let_lapse(lab, 7580, "game")
            claim(lab, 7581, target(7580), "--owner=next")
            let_nodes_look()
            play(server, players)


def test_claims_of_any_port_follow_the_same_rule(lab: Lab) -> None:
    """It changes the service, and so comes last."""

    def claim_any(owner: str, inner: int, *options: str) -> int:
        done = try_claim(lab, "any", target(inner), f"--owner={owner}", "--ttl=0", *options)
        assert done.returncode == 0, done.stderr
        return int(json.loads(done.stdout)["port"])

    use_claimed_placement(lab)
    with listen(lab, 7570) as server:
        play(server, players := [Player(lab, UDP, port := claim_any("first", 7570))])
    assert_refused(lab, "any", target(7570), "--owner=next")
    claim(lab, port, [], "--owner=first", ttl_s=1)
    wait_until(lambda: try_claim(lab, "any", target(7570), "--owner=next").returncode == 0, "the lapse")
    with listen(lab, 7570) as following:
        players[0].take_unread()
        assert_told(players, following)
    assert claim_any("a", 7571, "--shared") != claim_any("b", 7571, "--shared")
    ask_agent(lab, "release", "any", "--owner=next")
    claim_any("third", 7570)
