"""Many servers of one host claim, renew and release at once, while etcd is far away."""

import http.client
import signal
from base64 import b64encode
from collections import Counter
from collections.abc import Iterable

import pytest
from etcd_link import EtcdLink, behind_a_link
from loopback_fabric import PROGRAM, Fabric, eventually, flowfabric
from test_claims import EAST, WEST, claimed, start_again
from test_leases import aim_at

PORTS = range(20000, 20064)
ROUND_TRIP_S = 0.04
MOST_ROUND_TRIPS = 24  # A request may wait for a second.


@pytest.fixture
def link(files: Fabric) -> EtcdLink:
    for node in files.nodes:
        files.edit(node, '"7777"', '"20000-20999"')
    made = behind_a_link(files, EAST)
    files.start_all()
    assert files.post(EAST, "/claim?ports=20999&ttl_s=0") == files.post(EAST, "/release?ports=20999") == 200
    made.delay_s = ROUND_TRIP_S
    return made


def send_together(fabric: Fabric, paths: list[str]) -> list[int]:
    token = flowfabric("key", "token", "--claim", fabric.folder / "fabric.key").strip()
    admin = fabric.config(EAST)["node"]["admin"]
    callers = [http.client.HTTPConnection(admin, timeout=30) for _ in paths]
    fabric.processes[EAST].send_signal(signal.SIGSTOP)
    for caller, path in zip(callers, paths, strict=True):
        caller.request("POST", path, headers={"Authorization": f"Bearer {token}"})
    fabric.processes[EAST].send_signal(signal.SIGCONT)
    return [caller.getresponse().status for caller in callers]


def at_once(fabric: Fabric, link: EtcdLink, paths: list[str]) -> list[int]:
    """It judges the round trips, and not their time. So it repeats what a stalled machine makes late."""

    def round_trips() -> int:
        return sum(b64encode(b"/flowfabric/claim/") in body for body in link.transactions())

    def have_answers() -> bool:
        late = [path for path in paths if answers[path] == 503]
        answers.update(zip(late, send_together(fabric, late), strict=True))
        return 503 not in answers.values()

    before, answers = round_trips(), dict.fromkeys(paths, 503)
    eventually(have_answers)
    assert round_trips() - before <= MOST_ROUND_TRIPS
    return list(answers.values())


def each(verb: str, ports: Iterable[int], ttl_s: int = 0) -> list[str]:
    return [f"/{verb}?ports={port}&owner=match{port}&ttl_s={ttl_s}" for port in ports]


def test_a_burst_is_granted_and_outlives_the_agent(
    files: Fabric, link: EtcdLink, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert Counter(at_once(files, link, each("claim", PORTS))) == {200: len(PORTS)}
    files.kill(EAST)
    start_again(files)
    assert Counter(at_once(files, link, each("claim", PORTS, ttl_s=600))) == {200: len(PORTS)}
    old = files.processes[EAST]
    files.spawn(EAST, [PROGRAM, "agent", "--take-over", "--config", files.file(EAST)])
    old.wait(30)
    eventually(lambda: files.post(EAST, f"/claim?ports={PORTS[-1]}&owner=another") == 409)
    assert claimed(files) == list(PORTS)
    for port in PORTS[::8]:
        aim_at(monkeypatch, port)
        assert files.play(port)[0] == "east"
    for _ in ("the releases", "their repeats"):
        assert Counter(at_once(files, link, each("release", PORTS))) == {200: len(PORTS)}
        assert claimed(files) == []


def test_a_burst_may_have_more_ports_than_one_transaction(files: Fabric, link: EtcdLink) -> None:
    assert at_once(files, link, each("claim", range(20000, 20150))) == [200] * 150
    ranges = [f"/claim?ports={first}-{first + 69}&ttl_s=0" for first in (20150, 20220, 20290)]
    assert at_once(files, link, ranges) == [200] * 3
    assert claimed(files) == list(range(20000, 20360))


def test_a_conflict_costs_only_its_own_claim(files: Fabric, link: EtcdLink) -> None:
    taken = [*PORTS[::3], 20101]
    for port in taken:
        assert files.post(WEST, f"/claim?ports={port}&ttl_s=0") == 200
    answers = at_once(files, link, [*each("claim", PORTS), "/claim?ports=20100-20102&ttl_s=0"])
    assert answers == [409 if port in taken else 200 for port in PORTS] + [409]
    assert claimed(files) == [*PORTS, 20101]
    answers = at_once(files, link, each("release", PORTS))
    assert answers == [409 if port in taken else 200 for port in PORTS]
    assert claimed(files) == taken


def test_rivals_for_one_port_have_one_winner_at_most(files: Fabric, link: EtcdLink) -> None:
    assert files.post(WEST, "/claim?ports=20001&ttl_s=0") == 200
    for port, winners in ((20000, 1), (20001, 0)):
        answers = at_once(files, link, [f"/claim?ports={port}&owner=rival{number}" for number in range(50)])
        assert Counter(answers) == Counter({200: winners, 409: 50 - winners})
