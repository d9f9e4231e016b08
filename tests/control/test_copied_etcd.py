"""A copy of etcd's only member runs beside it, with the same ids."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from loopback_fabric import Fabric, eventually, flowfabric
from test_etcd_loss import start_copy
from test_leases import start

AGENT = "west-agent"


def revision(etcd: str) -> int:
    answer = subprocess.check_output(["etcdctl", "--endpoints", etcd, "get", "-w", "json", "/"])
    return int(json.loads(answer)["header"]["revision"])


def point_agent_at_a_copy(fabric: Fabric) -> str:
    copy = start_copy(fabric)
    eventually(lambda: "ready to serve" in fabric.log("copy"))
    fabric.edit(AGENT, fabric.etcd, copy)
    return copy


def start_out_of_reach(files: Fabric) -> Fabric:
    """No command reaches a forwarder's admin port, and the agent's file names a copy."""
    files.start_all()
    point_agent_at_a_copy(files)
    for node in (node for node in files.nodes if node.endswith("forwarder")):
        before = files.stored("common/forwarder/")
        files.edit(node, f'admin = "{files.config(node)["node"]["admin"]}"', "")
        files.restart(node)
        eventually(lambda before=before: files.stored("common/forwarder/") != before)
    return files


@pytest.mark.parametrize("ports", ["7777", "any"])
def test_a_copy_that_is_ahead_gives_no_port_a_second_host(files: Fabric, ports: str) -> None:
    fabric = start(files, "7777")
    copy = point_agent_at_a_copy(fabric)
    fabric.restart(AGENT)
    eventually(lambda: fabric.status(AGENT)["ready"] and fabric.status(AGENT)["etcd_reachable"])
    eventually(lambda: fabric.post("east-agent", "/claim?ports=7777&owner=first&ttl_s=0") == 200)
    networks = (f"10.{number // 256}.{number % 256}.0/24" for number in range(1 << 16))
    with ThreadPoolExecutor() as pool:
        for _ in range(3):
            for _ in range(revision(copy), revision(fabric.etcd) + 10):
                subprocess.run(["etcdctl", "--endpoints", copy, "put", "/another/user", "any"], check=True)
            answer = pool.submit(fabric.post, AGENT, f"/claim?ports={ports}&owner=second&ttl_s=0")
            while not answer.done():  # The real etcd's revision passes the copy's.
                fabric.run("block", "add", next(networks))
            assert answer.result() != 200


def test_a_command_that_reaches_no_forwarder_is_confirmed_only_by_the_real_etcd(files: Fabric) -> None:
    fabric = start_out_of_reach(files)
    assert "in force" in flowfabric("block", "add", "10.0.0.0/8", "--config", fabric.file(AGENT), status=1)
    fabric.kill("east-forwarder")
    fabric.run("block", "add", "10.0.0.0/8")
