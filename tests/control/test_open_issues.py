"""The known issues of the admin port."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from loopback_fabric import Fabric, endpoint, flowfabric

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
