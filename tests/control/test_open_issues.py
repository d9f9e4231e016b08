"""The known issues of the operator's tools and of etcd's loss."""

import contextlib
import itertools
import os
import signal
import socket
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from loopback_fabric import PLAYER, PROGRAM, SERVICE, SITES, Fabric, endpoint, eventually, flowfabric

AGENT = "west-agent"
FORWARDER = "west-forwarder"


class SymptomError(Exception):
    """The issue has shown. Any other failure is the test's."""


def demand(holds: object) -> None:
    if not holds:
        raise SymptomError


def output_of(fabric: Fabric, *words: str) -> str:
    line = [PROGRAM, *words, "--config", fabric.file(FORWARDER)]
    return subprocess.run(line, capture_output=True, text=True, check=False).stdout


def syn_frame(port: int) -> bytes:
    def checksum(data: bytes) -> bytes:
        return struct.pack("!H", 0xFFFF - sum(struct.unpack(f"!{len(data) // 2}H", data)) % 0xFFFF)

    addresses = socket.inet_aton(PLAYER) + socket.inet_aton(SERVICE[0])
    header = struct.pack("!BBHIBB", 0x45, 0, 40, 0, 64, socket.IPPROTO_TCP)
    segment = struct.pack("!HHIIBBH", port, SERVICE[1], 1, 0, 0x50, 2, 1000)
    segment += checksum(addresses + struct.pack("!HH", socket.IPPROTO_TCP, 20) + segment) + bytes(2)
    return struct.pack("!HH", 40, 0) + header + checksum(header + addresses) + addresses + segment


@pytest.mark.xfail(strict=True, raises=SymptomError)
def test_known_issue_status_notices_that_etcd_cannot_lose_a_member(fabric: Fabric) -> None:
    demand(not fabric.ask("status")["can_lose_a_site"] and "etcd" in fabric.run("status"))


@pytest.mark.xfail(strict=True, raises=SymptomError)
def test_known_issue_why_knows_of_a_refusal_by_a_forwarder_that_waited_for_etcd(fabric: Fabric) -> None:
    fabric.kill("etcd", *(f"{site}-forwarder" for site in SITES))
    fabric.start(FORWARDER)
    players = fabric.config(FORWARDER)["players"]
    ports = itertools.count(1000)
    with socket.socket(type=socket.SOCK_DGRAM) as gateway:
        gateway.bind(endpoint(players["gateways"][0]))
        gateway.settimeout(3)
        answer = eventually(
            lambda: gateway.sendto(syn_frame(next(ports)), endpoint(players["listen"])) and gateway.recv(99)
        )
    assert answer[37] & 4, "a RST"
    fabric.start_etcd()
    eventually(lambda: fabric.status(FORWARDER)["self"]["id"])
    demand(f"{PLAYER}:{int.from_bytes(answer[26:28])}" in output_of(fabric, "why", PLAYER))


@pytest.mark.xfail(strict=True, raises=SymptomError)
def test_known_issue_a_frozen_successor_lets_the_agent_restart(fabric: Fabric) -> None:
    fabric.kill("etcd")
    fabric.spawn("successor", [PROGRAM, "agent", "--config", fabric.file(AGENT), "--take-over"])
    eventually(lambda: "etcd" in fabric.log("successor"))
    fabric.processes["successor"].send_signal(signal.SIGSTOP)
    eventually(lambda: os.waitid(os.P_PID, fabric.processes["successor"].pid, os.WSTOPPED))
    fabric.restart(AGENT)
    with contextlib.suppress(subprocess.TimeoutExpired):
        fabric.processes[AGENT].wait(30)
    demand(fabric.processes[AGENT].poll() is None)


@pytest.mark.xfail(strict=True, raises=SymptomError)
def test_known_issue_a_listener_on_a_stopped_agents_port_gets_no_token(files: Fabric) -> None:
    admin = endpoint(files.config(AGENT)["node"]["admin"])
    token = flowfabric("key", "token", "--claim", files.folder / "fabric.key").strip()
    with ThreadPoolExecutor() as pool, socket.create_server(admin) as listener:
        listener.settimeout(60)
        pool.submit(files.post, AGENT, "/claim?ports=7777")
        with listener.accept()[0] as request:
            demand(admin[1] < 1024 or token.encode() not in request.recv(2000))
