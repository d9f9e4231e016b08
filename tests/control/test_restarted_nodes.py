"""What a node's start must neither lose nor wait for."""

import itertools
import os
import re
import shlex
import signal
import socket
import struct
import subprocess
from pathlib import Path

from loopback_fabric import PLAYER, PROGRAM, SERVICE, SITES, Fabric, endpoint, eventually

AGENT = "west-agent"
FORWARDER = "west-forwarder"


def syn_frame(port: int) -> bytes:
    def checksum(data: bytes) -> bytes:
        return struct.pack("!H", 0xFFFF - sum(struct.unpack(f"!{len(data) // 2}H", data)) % 0xFFFF)

    addresses = socket.inet_aton(PLAYER) + socket.inet_aton(SERVICE[0])
    header = struct.pack("!BBHIBB", 0x45, 0, 40, 0, 64, socket.IPPROTO_TCP)
    segment = struct.pack("!HHIIBBH", port, SERVICE[1], 1, 0, 0x50, 2, 1000)
    segment += checksum(addresses + struct.pack("!HH", socket.IPPROTO_TCP, 20) + segment) + bytes(2)
    return struct.pack("!HH", 40, 0) + header + checksum(header + addresses) + addresses + segment


def test_why_knows_of_a_refusal_by_a_forwarder_that_waited_for_etcd(fabric: Fabric) -> None:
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
    assert f"{PLAYER}:{int.from_bytes(answer[26:28])}" in fabric.run("why", PLAYER)


def test_a_frozen_successor_lets_the_agent_restart(fabric: Fabric) -> None:
    before = fabric.status(AGENT)["self"]
    fabric.kill("etcd")
    fabric.spawn("successor", [PROGRAM, "agent", "--config", fabric.file(AGENT), "--take-over"])
    eventually(lambda: "etcd" in fabric.log("successor"))
    successor = fabric.processes["successor"]
    successor.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, successor.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    fabric.restart(AGENT)
    assert successor.wait(30) == -signal.SIGKILL
    assert eventually(lambda: fabric.status(AGENT))["self"] == before


def test_the_unit_pauses_between_crashes_but_not_after_the_first(tmp_path: Path) -> None:
    unit = Path(__file__).parents[2] / "packaging/systemd/flowfabric-agent.service"
    [line] = re.findall(r"^ExecStopPost=(.*)", unit.read_text(), re.MULTILINE)
    words = shlex.split(line.replace("$$", "$").replace("sleep", "echo"))

    def pauses(result: str) -> bool:
        given = {"SERVICE_RESULT": result, "RUNTIME_DIRECTORY": f"{tmp_path}:{tmp_path}-tables"}
        return bool(subprocess.check_output(words, env=os.environ | given))

    assert not pauses("signal")
    [stamp] = tmp_path.iterdir()
    os.utime(stamp, (0, stamp.stat().st_mtime + 600))  # It stays fresh, however slow this machine is.
    assert pauses("signal")
    os.utime(stamp, (0, 0))
    assert not pauses("core-dump")
    os.utime(stamp, (0, 0))
    assert pauses("exit-code")
