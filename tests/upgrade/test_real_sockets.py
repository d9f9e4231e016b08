"""Changes of a whole fabric, with real sockets and BIRD. They need root, and are too long for CI.

OLD_FLOWFABRIC=PROGRAM PYTHONPATH=tests/kernel pytest -s tests/upgrade
"""

import contextlib
import itertools
import json
import os
import signal
import time
from pathlib import Path

import harness
import pytest
from crowd import Crowd
from harness import PROGRAM, Lab, processes_that_mention, wait_until

ONE_SITE_OF_SIX = """
[topology]
sites = 6
spare_sites = 5
forwarders_per_site = 1
backends_per_site = 1
site_rtt_ms = 20
client_rtt_ms = 10
"""


class LabWithOwnNodes(Lab):
    def __exit__(self, *_: object) -> None:
        with contextlib.suppress(AssertionError):  # The lab takes the end of its nodes for their failure.
            super().__exit__()


def let_in(crowd: Crowd, players: int) -> None:
    wanted = len(crowd.players) + players
    wait_until(lambda: len(crowd.players) >= wanted, "more players come")


def stop(configs: list[str], how: signal.Signals = signal.SIGTERM) -> None:
    """As `systemctl stop` does, or with SIGKILL as a crash."""
    for process in [one for config in configs for one in processes_that_mention(config)]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process, how)
    wait_until(lambda: not any(map(processes_that_mention, configs)), "the nodes have stopped")


def test_the_changelogs_upgrade(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """An agent crashes before each step, and comes back as the program that is installed just then."""
    old_program = os.environ["OLD_FLOWFABRIC"]
    monkeypatch.setattr(harness, "PROGRAM", old_program)
    with LabWithOwnNodes(tmp_path, "--bgp") as lab:
        forwarders, agents = (
            {f"{role} {node['site']} {node['number']}": node["config"] for node in lab.info[role + "s"]}
            for role in ("forwarder", "backend")
        )

        def operate(*words: str) -> str:
            return str(lab.start("router", PROGRAM, *words, "--config", lab.info["config"]).communicate()[0])

        def stored() -> tuple[list[str], list[int], dict[int, str]]:
            backends = json.loads(operate("backend", "list", "--json"))
            files = [Path(config).read_text() for config in (forwarders | agents).values()]
            claims = {one["port"]: one["host"] for one in json.loads(operate("claim", "list", "--json"))}
            return files, [backend["weight"] for backend in backends], claims

        def start(program: str, role: str, nodes: dict[str, str]) -> None:
            for place, config in nodes.items():
                lab.start(place, program, role, "--config", config)
            for place, config in nodes.items():
                lab.wait_for_port(place, lab.fabric_port({"config": config}, "admin"))

        victims = itertools.cycle(agents.items())

        def crash_an_agent(installed: str) -> None:
            place, config = next(victims)
            stop([config], signal.SIGKILL)
            start(installed, "agent", {place: config})

        lab.serve_echo()
        lab.do("backend_weight", site=1, backend=0, weight=170)
        lab.do("backend_claim", site=2, backend=1, port=7001)
        with Crowd(lab, new_per_s=100) as crowd:
            let_in(crowd, 500)
            for place, config in (forwarders | agents).items():
                lab.run(place, PROGRAM, "config", "check", config)
            before = stored()
            assert 170 in before[1]
            assert 7001 in before[2]
            crash_an_agent(old_program)
            let_in(crowd, 200)
            stop(list(forwarders.values()))
            assert json.loads(operate("forwarder", "list", "--json")) == []
            crash_an_agent(old_program)
            crash_an_agent(PROGRAM)
            stop(list(agents.values()))
            start(PROGRAM, "agent", agents)
            crash_an_agent(PROGRAM)
            start(PROGRAM, "forwarder", forwarders)
            crash_an_agent(PROGRAM)
            everybody = lab.info["forwarders"] + lab.info["backends"]
            wait_until(lambda: all(lab.status(node)["ready"] for node in everybody), "all are back")
            let_in(crowd, 300)
        print(crowd.summary())
        assert set(crowd.fates()) <= {"went on", "refused"}
        assert {player.fate for player in crowd.players[:500] + crowd.players[-100:]} == {"went on"}
        assert stored() == before


def test_one_site_grows_to_six_and_loses_three(tmp_path: Path) -> None:
    lost_at = {}
    with Lab(tmp_path, "--bgp", topology=ONE_SITE_OF_SIX) as lab:

        def operate(*words: object) -> None:
            lab.run("router", PROGRAM, *words, "--config", lab.info["config"])

        lab.serve_echo([(0, 0)])
        with Crowd(lab, new_per_s=25) as crowd:
            for site in range(1, 6):
                let_in(crowd, 75)
                lab.do("site_add", site=site)
                lab.serve_echo([(site, 0)])
                operate("site", "add", f"s{site}", "--wait")
            for copies in (3, 5):
                operate("site", "copies", copies, "--wait")
                let_in(crowd, 125)
            for site in range(3):
                lost_at[site] = time.monotonic()
                lab.do("site_down", site=site)
                let_in(crowd, 75)
                lab.do("site_remove", site=site)
                let_in(crowd, 200)
    orphans = [one for one in crowd.players if one.server and one.server[0] in lost_at]
    resets_s = [one.ended_at - lost_at[one.server[0]] for one in orphans if one.server]
    print(f"{crowd.summary()}, and the slowest reset was seen after {max(resets_s):.2f} s")
    assert {one.server for one in crowd.players} >= {(site, 0) for site in range(6)}
    assert {one.fate for one in orphans} == {"reset"}
    assert [one for one, after_s in zip(orphans, resets_s, strict=True) if after_s < 0] == []
    assert {one.fate for one in crowd.players if one not in orphans} <= {"went on", "refused"}
