"""The known issues of the admin port, and of a copy of etcd."""

import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from loopback_fabric import PROGRAM, Fabric, endpoint, flowfabric
from test_copied_etcd import AGENT, point_agent_at_a_copy, start_out_of_reach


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
    point_agent_at_a_copy(fabric)
    fabric.run("block", "add", "10.0.0.0/8")
    line = [PROGRAM, "block", "list", "--config", fabric.file(AGENT)]
    listed = subprocess.run(line, check=False, stdout=subprocess.PIPE, text=True, timeout=100)
    demand(listed.returncode != 0 or "10.0.0.0/8" in listed.stdout)
