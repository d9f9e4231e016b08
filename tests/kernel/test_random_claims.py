"""Whatever becomes of claims, containers, the agent and etcd, a player reaches its own match or none.

For a longer search, set CLAIMS_SEED and CLAIMS_STEPS.
"""

import contextlib
import http.client
import json
import os
import random
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from containers import start_container
from harness import PROGRAM, SMALLEST_TOPOLOGY, Lab, processes_that_mention, wait_until
from matches import Match, Player
from strict_host import HOST, TCP, UDP, shell, wait_for_hosts

PORTS = range(7301, 7305)
TAKEN_PORT = 7305  # The rival host has it for good.
BOXES = (3, 4, 5)
MOST_PLAYERS = 24
RIVAL = 1


@dataclass
class Claim:
    match: Match
    is_live: bool = True


class Play:
    """Each step acts on the lab, and notes what the manual then promises."""

    def __init__(self, lab: Lab, seed: int) -> None:
        self.lab, self.random = lab, random.Random(seed)
        key = Path(lab.info["config"]).with_name("fabric.key")
        self.token = lab.run("router", PROGRAM, "key", "token", "--claim", key).strip()
        self.boxes = {box: Match(lab, box) for box in BOXES}
        self.claims: dict[int, Claim] = {}
        self.playing: dict[Player, Match] = {}
        self.ended: list[Player] = []  # They go on sending.
        self.match_of: dict[bytes, Match] = {}
        assert self.insist(f"/claim?ports={TAKEN_PORT}&ttl_s=0", RIVAL) == 200

    def ask(self, method: str, path: str, site: int = 0) -> tuple[int, bytes]:
        def call() -> tuple[int, bytes]:
            admin = self.lab.backend(site, 0)["admin"].removeprefix("http://")
            with contextlib.closing(http.client.HTTPConnection(admin, timeout=30)) as agent:
                agent.request(method, path, headers={"Authorization": f"Bearer {token}"})
                answer = agent.getresponse()
                return answer.status, answer.read()

        token = self.token if method == "POST" else self.lab.info["admin_token"]
        answer: tuple[int, bytes] = 503, b""
        with contextlib.suppress(OSError):
            answer = self.lab.inside("router", call)
        return answer

    def insist(self, path: str, site: int = 0) -> int:
        def is_decided() -> bool:
            answers.append(self.ask("POST", path, site))
            return answers[-1][0] != 503

        answers: list[tuple[int, bytes]] = []
        wait_until(is_decided, f"an answer to {path}")
        print(f"  {path}: {answers[-1]}")
        return answers[-1][0]

    def insist_beside_the_dead(self, match: Match, path: str) -> int:
        """A container that went before the agent could ask it keeps its claims, and so its target."""
        dead = {
            port: claim
            for port, claim in self.claims.items()
            if claim.is_live and claim.match.box == match.box and not claim.match.runs
        }
        if (status := self.insist(f"{path}&ttl_s=0")) != 409 or not dead:
            return status
        for port, claim in dead.items():
            self.insist(f"/release?ports={port}&owner={claim.match.name}")
            claim.is_live = False
        return self.insist(f"{path}&ttl_s=0")

    def some_match(self) -> Match:
        return self.boxes[self.random.choice(BOXES)]

    def port_of(self, match: Match) -> int:
        """A random one if it has none."""
        own = [port for port, claim in self.claims.items() if claim.match is match]
        return self.random.choice(own or PORTS)

    def end_players(self, match: Match, *, port: int | None) -> None:
        """Those of that port's UDP flows, or all."""
        for player, own in list(self.playing.items()):
            if own is match and (port is None or (player.is_udp and player.port == port)):
                player.assert_is_told()
                del self.playing[player]
                self.ended.append(player)

    def claim(self) -> None:
        match = self.some_match()
        port = self.port_of(match)
        before = self.claims.get(port, Claim(match, is_live=False))
        is_renewal = port in self.claims and before.match is match
        target = self.random.choice([match.target, "" if is_renewal else match.target])
        if before.is_live and not before.match.runs:  # The agent may or may not have ended its claim.
            self.insist(f"/release?ports={port}&owner={before.match.name}")
            before.is_live = False
        status = self.insist_beside_the_dead(match, f"/claim?ports={port}&owner={match.name}&target={target}")
        assert status == (409 if before.is_live and not is_renewal else 200)
        if status == 409:
            return
        self.claims[port] = Claim(match)
        for kind in (UDP, TCP):
            player = Player(self.lab, kind, port)
            self.playing[player] = self.match_of[player.name] = match
            player.assert_goes_on()
        if before.match is not match:
            self.end_players(before.match, port=port)

    def claim_too_much(self) -> None:
        owner, other = self.some_match(), self.some_match()
        ports = f"{self.random.choice([self.port_of(owner), *PORTS])}-{TAKEN_PORT}"
        assert self.insist(f"/claim?ports={ports}&owner={owner.name}&ttl_s=1&target={other.target}") == 409

    def claim_without_etcd(self) -> None:
        match = self.some_match()
        port = self.port_of(match)
        if port in self.claims and self.claims[port].is_live:
            return
        with self.lab.frozen({"config": f"--data-dir={self.lab.folder}"}):
            path = f"/claim?ports={port}&owner={match.name}&ttl_s=0&target={match.target}"
            assert self.ask("POST", path)[0] == 503

    def claim_at_rival(self) -> None:
        port = self.random.choice(PORTS)
        claim = self.claims.get(port)
        if self.insist(f"/claim?ports={port}", RIVAL) == 200:
            assert not (claim and claim.is_live and claim.match.runs)
            assert self.insist(f"/claim?ports={port}&owner={self.some_match().name}") == 409
            assert self.insist(f"/release?ports={port}", RIVAL) == 200

    def lapse(self) -> None:
        match = self.some_match()
        if self.claims.get(port := self.port_of(match)) == Claim(match):
            self.let_lapse(port)

    def let_lapse(self, port: int) -> None:
        def has_left_etcd() -> bool:
            listed = self.lab.run(
                "router", PROGRAM, "claim", "list", "--json", "--config", self.lab.info["config"]
            )
            return all(row["port"] != port for row in json.loads(listed))

        assert self.insist(f"/claim?ports={port}&owner={self.claims[port].match.name}&ttl_s=1") == 200
        wait_until(has_left_etcd, "the claim lapses")
        self.claims[port].is_live = False

    def release(self) -> None:
        if claim := self.claims.pop(port := self.random.choice(PORTS), None):
            assert self.insist(f"/release?ports={port}&owner={claim.match.name}") == 200
            self.end_players(claim.match, port=port)

    def replace_container(self) -> None:
        old = self.some_match()
        old.kill()
        self.judge_match(old)
        self.boxes[old.box] = Match(self.lab, old.box)
        self.end_players(old, port=None)

    def replace_match(self) -> None:
        """In a container that lives on. The old one releases nothing, and its players stay quiet."""
        old = self.some_match()
        free = [port for port in PORTS if port not in self.claims]
        if not free:
            return
        old.crash()
        self.judge_match(old)
        match = self.boxes[old.box] = Match(self.lab, old.box, follows=old)
        path = f"/claim?ports={free[0]}&owner={match.name}&target={match.target}"
        for port in [port for port, claim in self.claims.items() if claim == Claim(old)]:
            assert self.insist(path) == 409
            self.let_lapse(port)
        assert self.insist_beside_the_dead(match, path) == 200
        self.claims[free[0]] = Claim(match)
        match.listen()
        self.end_players(old, port=None)

    def claim_in_a_drain(self) -> None:
        def set_drained(verb: str) -> None:
            self.lab.run("router", PROGRAM, "backend", verb, "s0/h0", "--config", self.lab.info["config"])
            wait_until(lambda: self.lab.status(self.lab.backend(0, 0))["draining"] == (verb == "drain"), verb)

        set_drained("drain")
        for port in PORTS:
            if (claim := self.claims.get(port)) and claim.is_live and claim.match.runs:
                assert self.insist(f"/claim?ports={port}&owner={claim.match.name}&ttl_s=0") == 200
            elif not claim:
                assert json.loads(self.ask("POST", f"/claim?ports={port}&owner=new")[1])["draining"]
        self.judge()
        set_drained("undrain")

    def restart_agent(self) -> None:
        self.lab.take_agent_away(0, 0, for_ms=0)
        self.lab.wait_for_agent(0, 0)
        wait_for_hosts(self.lab, 3)

    def claim_in_a_handover(self) -> None:
        config = self.lab.backend(0, 0)["config"]
        before = [Path(f"/proc/{process}") for process in processes_that_mention(config)]
        self.lab.do("agent_upgrade", site=0, backend=0)
        self.claim()
        wait_until(lambda: not any(process.exists() for process in before), "the old agent has gone")

    def judge_match(self, match: Match) -> None:
        assert {self.match_of[name].name for name in match.heard.copy() if name} <= {match.name}

    def judge(self) -> None:
        for player in self.ended:
            with contextlib.suppress(ConnectionError):
                player.socket.send(player.name)
        for player in self.playing:
            player.assert_goes_on()
        for match in self.boxes.values():
            self.judge_match(match)
        for player in [*self.ended[:-MOST_PLAYERS], *list(self.playing)[:-MOST_PLAYERS]]:
            self.playing.pop(player, None)
            player.socket.close()
        del self.ended[:-MOST_PLAYERS]


STEPS = {
    Play.claim: 8,
    Play.claim_too_much: 4,
    Play.claim_at_rival: 2,
    Play.release: 3,
    Play.lapse: 3,
    Play.claim_without_etcd: 1,
    Play.replace_container: 1,
    Play.replace_match: 2,
    Play.claim_in_a_drain: 1,
    Play.restart_agent: 1,
    Play.claim_in_a_handover: 1,
}


@pytest.fixture
def play(tmp_path: Path) -> Iterator[Play]:
    with Lab(tmp_path, topology=SMALLEST_TOPOLOGY) as lab:
        start_container(lab, 0, 0, published=7001, port=7001)
        shell(lab, "nft insert rule inet docker through ct state untracked accept", HOST)
        yield Play(lab, int(os.environ.get("CLAIMS_SEED", "1")))


def test_a_player_reaches_its_own_match_or_none(play: Play) -> None:
    steps = play.random.choices([*STEPS], [*STEPS.values()], k=int(os.environ.get("CLAIMS_STEPS", "80")))
    for number, step in enumerate(steps):
        print(f"step {number}: {step.__name__}")
        step(play)
        play.judge()


def test_a_refused_range_moves_no_target_and_a_renewal_drops_none(play: Play) -> None:
    match, other = play.boxes[3], play.boxes[4]
    play.boxes = dict.fromkeys(BOXES, match)
    play.claim()
    own = f"/claim?owner={match.name}&ttl_s=0&ports={play.port_of(match)}"
    for lapses in (False, True):
        if lapses:
            play.lapse()
        assert play.insist(f"{own}-{TAKEN_PORT}&target={other.target}") == 409
        play.judge()
        assert play.insist(own) == 200
        play.judge()
        assert not other.heard


def test_the_next_container_is_another_server_though_its_process_has_the_same_numbers(play: Play) -> None:
    first, second = play.boxes[3], play.boxes[4]
    claim = f"/claim?ports={PORTS[0]}&process=1&pid_namespace=1&target="
    assert play.insist(f"{claim}{first.target}") == 200
    player = Player(play.lab, UDP, PORTS[0])
    player.assert_goes_on()
    assert play.insist(f"{claim}{second.target}") == 409
    assert play.insist(f"{claim}{first.target}&ttl_s=1") == 200
    wait_until(lambda: play.insist(f"{claim}{second.target}") == 200, "the first claim lapses")
    player.assert_is_told()
    assert not second.heard


def test_a_container_that_comes_and_goes_just_after_a_restart_passes_on_no_player(play: Play) -> None:
    """It has several tries, since each must fit into the agent's first moments."""
    for _ in range(3):
        play.restart_agent()
        play.boxes = dict.fromkeys(BOXES, play.boxes[3])
        play.claim()
        play.replace_container()
        play.judge()
