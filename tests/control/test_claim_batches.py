"""Claims that are written together meet another host's, their own releases, a crash and a full disk."""

import contextlib
import http.client
import json
import random
import signal
import subprocess
import threading
from base64 import b64encode
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

import pytest
from etcd_link import behind_a_link
from loopback_fabric import Fabric, eventually, flowfabric
from test_claim_outcomes import full_disk
from test_claims import EAST, WEST, book, claimed, start_again

PORTS = range(20000, 20040)
NO_ANSWER = 0
CLAIMS = b64encode(b"/flowfabric/claim/")


@pytest.fixture
def files(files: Fabric) -> Fabric:
    """The eastern agent has a disk of its own, which goes with the test's folder."""
    for node in files.nodes:
        files.edit(node, '"7777"', '"20000-20999"')
    book(files).parent.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m", "none", book(files).parent], check=True)
    return files


def send_together(fabric: Fabric, node: str, paths: Iterable[str]) -> list[int]:
    def status_of(caller: http.client.HTTPConnection) -> int:
        with contextlib.closing(caller), contextlib.suppress(OSError):
            return caller.getresponse().status
        return NO_ANSWER

    token = flowfabric("key", "token", "--claim", fabric.folder / "fabric.key").strip()
    callers = []
    fabric.processes[node].send_signal(signal.SIGSTOP)
    for path in paths:
        callers.append(http.client.HTTPConnection(fabric.config(node)["node"]["admin"], timeout=30))
        callers[-1].request("POST", path, headers={"Authorization": f"Bearer {token}"})
    fabric.processes[node].send_signal(signal.SIGCONT)
    return [status_of(caller) for caller in callers]


def insist(fabric: Fabric, node: str, paths: list[str]) -> list[int]:
    def are_decided() -> bool:
        open_paths = [path for path in paths if answers[path] == 503]
        answers.update(zip(open_paths, send_together(fabric, node, open_paths), strict=True))
        return 503 not in answers.values()

    answers = dict.fromkeys(paths, 503)
    eventually(are_decided)
    return list(answers.values())


def claim_of(ports: range) -> str:
    return f"/claim?ports={ports[0]}-{ports[-1]}&owner=match{ports[0]}&ttl_s=0"


def each(verb: str) -> list[str]:
    return [f"/{verb}?ports={port}&owner=match{port}&ttl_s=0" for port in PORTS]


def held_by(fabric: Fabric, node: str) -> list[int]:
    return sorted(row["port"] for row in json.loads(fabric.get(node, "/claims"))["claims"] if row["live"])


def test_two_hosts_that_burst_for_the_same_ranges_never_share_a_port(fabric: Fabric) -> None:
    def burst(node: str) -> list[int]:
        answers = insist(fabric, node, [claim_of(ports) for ports in wanted[node]])
        assert set(answers) <= {200, 409}
        pairs = zip(wanted[node], answers, strict=True)
        return sorted(port for ports, answer in pairs if answer == 200 for port in ports)

    dice = random.Random(1)
    wanted = {}
    for node in (EAST, WEST):
        wanted[node] = [range(first, first + 100) for first in dice.sample(range(20000, 20500), 20)]
        wanted[node] += [range(first, first + 2) for first in dice.sample(range(20600, 20700), 60)]
        dice.shuffle(wanted[node])
    with ThreadPoolExecutor() as pool:
        east, west = pool.map(burst, (EAST, WEST))
    assert len({*east, *west}) == len(east) + len(west) >= 200
    assert (held_by(fabric, EAST), held_by(fabric, WEST)) == (east, west)
    eventually(lambda: claimed(fabric) == sorted(east + west))


def test_a_ports_release_and_its_next_claim_may_come_together(fabric: Fabric) -> None:
    assert set(insist(fabric, EAST, each("claim"))) == {200}
    following = [f"/claim?ports={port}&owner=next{port}&ttl_s=0" for port in PORTS]
    pairs = zip(each("release"), following, strict=True)
    answers = send_together(fabric, EAST, [path for pair in pairs for path in pair])
    granted = {port for port, answer in zip(PORTS, answers[1::2], strict=True) if answer == 200}
    assert granted <= set(held_by(fabric, EAST)) & set(claimed(fabric))
    assert set(insist(fabric, EAST, following)) == {200}
    assert set(insist(fabric, EAST, each("release"))) == {409}
    assert held_by(fabric, EAST) == claimed(fabric) == list(PORTS)


def interrupt_a_batch(fabric: Fabric, fault: Callable[[], object]) -> list[int]:
    """The fault comes while the agent stands, having sent its first write of claims, which etcd then gets."""

    def on_request(request: bytes) -> None:
        if b"request_put" in request and CLAIMS in request and first.acquire(blocking=False):
            fabric.processes[EAST].send_signal(signal.SIGSTOP)
            fault()

    first = threading.Lock()
    link = behind_a_link(fabric, EAST)
    fabric.start_all()
    assert insist(fabric, EAST, ["/claim?ports=20999&ttl_s=0"]) == [200]
    link.on_request = on_request
    answers: list[int] = []
    eventually(lambda: answers.extend(send_together(fabric, EAST, each("claim"))) or first.locked())
    return answers


def assert_ports_are_free(fabric: Fabric) -> None:
    assert held_by(fabric, EAST) == [20999]
    eventually(lambda: claimed(fabric) == [20999])
    assert set(insist(fabric, WEST, each("claim"))) == {200}
    assert set(insist(fabric, EAST, each("claim"))) == {409}


def test_a_crash_in_a_batch_leaves_no_port_in_etcd(files: Fabric) -> None:
    assert 200 not in interrupt_a_batch(files, lambda: files.kill(EAST))
    start_again(files)
    eventually(lambda: held_by(files, EAST))
    assert_ports_are_free(files)


def test_nor_does_a_disk_that_fills_in_one(files: Fabric) -> None:
    def fill() -> None:
        stack.enter_context(full_disk(files))
        files.processes[EAST].send_signal(signal.SIGCONT)

    with contextlib.ExitStack() as stack:
        assert set(interrupt_a_batch(files, fill)) == {503}
    files.kill(EAST)
    start_again(files)
    eventually(lambda: held_by(files, EAST))
    assert_ports_are_free(files)
