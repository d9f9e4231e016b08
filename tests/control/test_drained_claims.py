"""A drained backend keeps up the claims that it has, and takes no others."""

import itertools
import json
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request

import pytest
from loopback_fabric import DIRECT, PROGRAM, Fabric, eventually, flowfabric
from test_claims import EAST, WEST, claimed, on, start_again
from test_leases import aim_at, claim_any, start

MATCHMAKER = str(Path(__file__).parents[2] / "packaging/examples/matchmaker.py")


def ask(fabric: Fabric, path: str) -> tuple[int, str]:
    token = flowfabric("key", "token", "--claim", fabric.folder / "fabric.key").strip()
    try:
        with DIRECT.open(
            Request(fabric.url(EAST, path), b"", {"Authorization": f"Bearer {token}"})
        ) as answer:
            return answer.status, answer.read().decode()
    except HTTPError as refusal:
        return refusal.code, refusal.read().decode()


def is_draining(answer: tuple[int, str]) -> bool:
    return answer[0] == 503 and '"draining":true' in answer[1]


def drain(fabric: Fabric, what: str) -> None:
    fabric.run("backend", "drain", what)
    eventually(lambda: any(backend["draining"] for backend in fabric.status(EAST)["backends"]))


def free_ports(fabric: Fabric) -> range:
    """Three in a row, far from the host's leases."""
    taken = claimed(fabric)
    first = next(port for port in range(20000, 20990) if all(150 < abs(port - one) < 850 for one in taken))
    return range(first, first + 3)


@pytest.mark.parametrize("what", ["east", "east/host0", "backend"])
def test_only_its_own_servers_get_claims(files: Fabric, monkeypatch: pytest.MonkeyPatch, what: str) -> None:
    fabric = start(files, "20000-20999")
    given = claim_any(fabric, "any")
    named, free, lapsed = free_ports(fabric)
    assert fabric.post(EAST, f"/claim?ports={named}&owner=named&ttl_s=0") == 200
    assert fabric.post(EAST, f"/claim?ports={lapsed}&owner=late&ttl_s=1") == 200
    eventually(lambda: lapsed not in claimed(fabric))
    what = f"east/host0/{fabric.status(EAST)['backends'][0]['name']}" if what == "backend" else what
    drain(fabric, what)

    def check(ttl_s: int) -> None:
        for ports in ("any", free, lapsed + 1, f"{named}-{free}"):
            owner = "named" if isinstance(ports, str) and ports != "any" else "new"
            assert is_draining(ask(fabric, f"/claim?ports={ports}&owner={owner}"))
        assert fabric.post(EAST, f"/claim?ports={named}&owner=named&ttl_s={ttl_s}") == 200
        assert claim_any(fabric, "any", ttl_s=ttl_s) == given

    assert is_draining(ask(fabric, f"/claim?ports={lapsed}&owner=new"))
    assert fabric.post(EAST, f"/claim?ports={lapsed}&owner=late") == 200
    check(500)
    assert "is draining" in on(fabric, EAST, "claim", "any", "--owner", "new", status=1)
    fabric.kill(EAST)
    start_again(fabric)
    check(600)
    old = fabric.processes[EAST]
    fabric.spawn(EAST, [PROGRAM, "agent", "--take-over", "--config", fabric.file(EAST)])
    old.wait(30)
    eventually(lambda: fabric.post(EAST, "/claim?ports=1") == 400)
    check(700)
    aim_at(monkeypatch, given)
    assert fabric.play(5000)[0] == "east"
    token = flowfabric("key", "token", "--claim", fabric.folder / "fabric.key").strip()
    example = [MATCHMAKER, token, str(free), str(free), *[fabric.url(EAST, "")] * 20, fabric.url(WEST, "")]
    with socket.socket() as lost_host:
        lost_host.bind(("127.0.0.1", 0))
        example += ["http://{}:{}".format(*lost_host.getsockname())] * 20
        host, port, owner = subprocess.check_output(example, text=True).split()
    assert (host, port) == (fabric.url(WEST, ""), str(free))
    assert fabric.post(WEST, f"/claim?ports={port}&owner={owner}", "--claim") == 200
    fabric.run("backend", "undrain", what)
    claim_any(fabric, "new")


def test_the_hosts_other_backends_and_a_drain_of_forwarders_are_not_affected(fabric: Fabric) -> None:
    on(fabric, EAST, "backend", "add", "old")
    eventually(lambda: "east/host0/old" in fabric.run("backend", "list"))
    drain(fabric, "east/host0/old")
    fabric.run("site", "drain", "east", "--force")
    assert is_draining(ask(fabric, "/claim?ports=7777&backend=old"))
    assert fabric.post(EAST, f"/claim?ports=7777&backend={fabric.status(EAST)['backends'][0]['name']}") == 200


def test_a_drain_ends_while_claims_keep_coming(files: Fabric) -> None:
    """Each match ends once the next has been asked for."""
    fabric = start(files, "20000-29999")
    over = threading.Event()

    def make_matches() -> Any:
        for match in itertools.count(1):
            answer = ask(fabric, f"/claim?ports=any&owner=match{match}&ttl_s=0")
            eventually(
                lambda last=match - 1: fabric.post(EAST, f"/release?ports=any&owner=match{last}") == 200
            )
            if over.wait(0.05):
                return json.loads(answer[1])
        return None

    with ThreadPoolExecutor(1) as pool:
        matchmaker = pool.submit(make_matches)
        try:
            eventually(lambda: fabric.status(EAST)["backends"][0]["claims"] > 0)
            assert fabric.ask("backend", "drain", "east/host0", "--wait", "--timeout", 30)["drained"]
        finally:
            over.set()
        assert matchmaker.result()["draining"]
