"""A phone that names its match reaches that one or none, though the next has its port on the same host."""

import json
import socket
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from echo_matches import Player, ask_agent, claim, hand_over, matches_lab
from harness import PROGRAM, Lab, readable, wait_until
from strict_host import HOST, UDP, agent_status, restart_agent
from test_services import apply, service
from test_successors import listen


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("ids")) as running:
        name = tomllib.loads(Path(running.info["config"]).read_text())["service"][0]["name"]
        text = service(name, list(running.vips.values()), 1).replace("[1]", '["7000-7999"]')
        apply(running, text.replace("'tcp', ", "") + "affinity = { offset = 0, length = 8 }\n", "--force")
        wait_until(lambda: "server_id" in agent_status(running)["backends"][0], "the agent has an id")
        yield running


def ask_id(lab: Lab, query: str = "") -> bytes:
    key = Path(lab.info["config"]).with_name("fabric.key")
    token = lab.run(HOST, PROGRAM, "key", "token", "--claim", key).strip()
    curl = ["curl", "-fsS", "--noproxy", "*", "--oauth2-bearer", token]
    answer = lab.run("router", *curl, f"{lab.backend(0, 0)['admin']}/server-id{query}")
    return bytes.fromhex(json.loads(answer)["id"])


def reaches(phone: Player, name: bytes, server: socket.socket) -> bool:
    """Otherwise it has had an error."""
    phone.take_unread()
    phone.socket.send(name)
    assert readable([phone.socket, server], 10)
    if not readable([server], 0):
        return False
    server.sendto(*server.recvfrom(10))
    return bool(phone.socket.recv(10) == name)


@pytest.mark.parametrize(("port", "query"), [(7700, "?owner={}"), (7701, "")], ids=["owner", "anybody"])
def test_an_ended_matchs_id_does_not_lead_to_the_next(lab: Lab, port: int, query: str) -> None:
    of_backend = bytes.fromhex(agent_status(lab)["backends"][0]["server_id"])
    with listen(lab, port) as server:
        claim(lab, port, [], "--owner=first")
        first = ask_id(lab, query.format("first"))
        hand_over(lab)
        phone = Player(lab, UDP, port)

        def passes_in_the_kernel() -> bool:
            before = agent_status(lab)["counters"]["kernel_packets"]
            assert all(reaches(phone, first, server) for _ in range(10))
            readable([], 0.05)
            return bool(agent_status(lab)["counters"]["kernel_packets"] >= before + 20)

        wait_until(passes_in_the_kernel, "the kernel has the flow")
        ask_agent(lab, "release", port, "--owner=first")
    restart_agent(lab)
    claim(lab, port, [], "--owner=next")
    with listen(lab, port) as server:
        moved = Player(lab, UDP, port, knocks=True)
        assert not any(reaches(moved, first, server) for _ in range(3))
        for name in (ask_id(lab, query.format("next")), of_backend, bytes(8)):
            assert reaches(Player(lab, UDP, port), name, server)
