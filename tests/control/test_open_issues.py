"""The known issues of the admin port, and of etcd."""

import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from loopback_fabric import PROGRAM, Fabric, endpoint, eventually, flowfabric
from test_copied_etcd import AGENT, start_out_of_reach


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


@pytest.mark.xfail(strict=True, raises=SymptomError)
def test_known_issue_a_list_that_reaches_no_forwarder_believes_no_copy_of_etcd(files: Fabric) -> None:
    fabric = start_out_of_reach(files)
    fabric.run("block", "add", "10.0.0.0/8")
    line = [PROGRAM, "block", "list", "--config", fabric.file(AGENT)]
    listed = subprocess.run(line, check=False, stdout=subprocess.PIPE, text=True, timeout=100)
    demand(listed.returncode != 0 or "10.0.0.0/8" in listed.stdout)


@pytest.mark.xfail(strict=True, raises=SymptomError)
def test_known_issue_a_claim_is_quick_though_most_of_etcds_endpoints_are_dark(fabric: Fabric) -> None:
    dark = [socket.create_server((f"{fabric.net}.9", 0)) for _ in range(2)]
    urls = ["http://{}:{}".format(*one.getsockname()) for one in dark]
    fabric.edit(AGENT, fabric.etcd, '", "'.join([fabric.etcd, *urls]))
    fabric.restart(AGENT)
    eventually(lambda: fabric.post(AGENT, "/claim?ports=7777") == 200)
    eventually(lambda: fabric.post(AGENT, "/release?ports=7777") == 200)
    time.sleep(6)
    began = time.monotonic()
    demand(fabric.post(AGENT, "/claim?ports=7777") == 200 and time.monotonic() - began < 0.6)
