"""The known issues of the admin port, and of a copy of etcd."""

import json
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from loopback_fabric import PROGRAM, Fabric, endpoint, eventually, flowfabric
from test_etcd_loss import start_copy

AGENT = "west-agent"


class SymptomError(Exception):
    """The issue has shown. Any other failure is the test's."""


def demand(holds: object) -> None:
    if not holds:
        raise SymptomError


@pytest.mark.xfail(strict=True, raises=SymptomError)
def test_known_issue_a_listener_on_a_stopped_agents_port_gets_no_token(files: Fabric) -> None:
    admin = endpoint(files.config(AGENT)["node"]["admin"])
    token = flowfabric("key", "token", "--claim", files.folder / "fabric.key").strip()
    with ThreadPoolExecutor() as pool, socket.create_server(admin) as listener:
        listener.settimeout(60)
        pool.submit(files.post, AGENT, "/claim?ports=7777")
        with listener.accept()[0] as request:
            demand(admin[1] < 1024 or token.encode() not in request.recv(2000))


def revision(etcd: str) -> int:
    answer = subprocess.check_output(["etcdctl", "--endpoints", etcd, "get", "-w", "json", "/"])
    return int(json.loads(answer)["header"]["revision"])


def point_agent_at_a_copy(fabric: Fabric) -> str:
    copy = start_copy(fabric)
    eventually(lambda: "ready to serve" in fabric.log("copy"))
    fabric.edit(AGENT, fabric.etcd, copy)
    return copy


@pytest.mark.xfail(strict=True, raises=SymptomError)
def test_known_issue_a_copy_of_etcd_that_is_ahead_gives_no_port_a_second_host(fabric: Fabric) -> None:
    claim = "/claim?ports=7777&owner=match&ttl_s=0"
    copy = point_agent_at_a_copy(fabric)
    fabric.restart(AGENT)
    eventually(lambda: fabric.status(AGENT)["ready"] and fabric.status(AGENT)["etcd_reachable"])
    eventually(lambda: fabric.post("east-agent", claim) == 200)
    networks = (f"10.{number // 256}.{number % 256}.0/24" for number in range(1 << 16))
    with ThreadPoolExecutor() as pool:
        for _ in range(5):
            for _ in range(revision(copy), revision(fabric.etcd) + 10):
                subprocess.run(["etcdctl", "--endpoints", copy, "put", "/another/user", "any"], check=True)
            answer = pool.submit(fabric.post, AGENT, claim)
            while not answer.done():  # The real etcd's revision passes the copy's.
                fabric.run("block", "add", next(networks))
            demand(answer.result() != 200)


@pytest.mark.xfail(strict=True, raises=SymptomError)
def test_known_issue_a_copy_of_etcd_confirms_no_drain_though_no_forwarder_answers(fabric: Fabric) -> None:
    point_agent_at_a_copy(fabric)
    fabric.kill(*(node for node in fabric.nodes if node.endswith("forwarder")))
    line = [PROGRAM, "backend", "drain", "west/host0", "--config", fabric.file(AGENT)]
    drain = subprocess.run(line, check=False, timeout=100)
    demand(drain.returncode != 0 or fabric.stored("host/west/host0/overrides"))
