"""Matches in containers of the strict host, and the ways in which a port is led to one."""

import contextlib
import ctypes
import itertools
import json
import os
import platform
import signal
import socket
import struct
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path

from containers import add_container
from harness import (
    ECHO_PORT,
    PROGRAM,
    SMALLEST_TOPOLOGY,
    Lab,
    let_nodes_look,
    processes_that_mention,
    read_greeting,
    readable,
    wait_until,
)
from strict_host import HOST, TCP, V4, shell, strict_host_lab

INNER_PORT = 7199
TOLD = -1  # In place of a match's name: the player has had an error.


@contextlib.contextmanager
def matches_lab(folder: Path) -> Iterator[Lab]:
    with strict_host_lab(folder, SMALLEST_TOPOLOGY + "udp_timeout_ms = 1000\n") as lab:
        shell(lab, "nft insert rule inet docker through ct state untracked accept")
        yield lab


def at(number: int, port: int = INNER_PORT) -> list[str]:
    return [f"172.17.0.{number}:{port}", f"[fd17::{number}]:{port}"]


def ask_agent(lab: Lab, verb: str, ports: int | str, *options: str) -> None:
    lab.run(HOST, PROGRAM, verb, ports, "--config", lab.backend(0, 0)["config"], *options)


def claim(lab: Lab, ports: int | str, targets: list[str], *options: str, ttl_s: int = 0) -> None:
    ask_agent(lab, "claim", ports, f"--ttl={ttl_s}", *options, *(f"--target={target}" for target in targets))


def is_claimed(lab: Lab, port: int) -> bool:
    listed = lab.run(HOST, PROGRAM, "claim", "list", "--json", "--config", lab.backend(0, 0)["config"])
    return any(row["port"] == port for row in json.loads(listed))


def let_lapse(lab: Lab, port: int, owner: str) -> None:
    claim(lab, port, [], *([f"--owner={owner}"] if owner else []), ttl_s=1)
    wait_until(lambda: not is_claimed(lab, port), "the claim lapses")


@contextlib.contextmanager
def backend_target(lab: Lab, targets: list[str]) -> Iterator[None]:
    config = Path(lab.backend(0, 0)["config"])
    before = config.read_text()

    def reload(text: str) -> None:
        config.write_text(text)
        for process in processes_that_mention(str(config)):
            os.kill(process, signal.SIGHUP)
        let_nodes_look()

    reload(before.replace("[[backend]]\n", f"[[backend]]\ntarget = {json.dumps(targets)}\n"))
    try:
        yield
    finally:
        reload(before)


def state_dir(lab: Lab) -> Path:
    config = Path(lab.backend(0, 0)["config"])
    return config.parent / str(tomllib.loads(config.read_text())["agent"]["state_dir"])


def stations_file(lab: Lab) -> Path:
    table = state_dir(lab) / "table"
    return Path(f"{table.readlink()}.files" if table.is_symlink() else table.parent, "target-stations")


def hand_over(lab: Lab) -> None:
    """Returns once the successor has the admin port too, which it gets only at its predecessor's end."""
    config = lab.backend(0, 0)["config"]
    before, old = lab.handovers(), set(processes_that_mention(config))
    lab.do("agent_upgrade", site=0, backend=0)
    wait_until(lambda: lab.handovers() > before, "the handover")
    wait_until(lambda: old.isdisjoint(processes_that_mention(config)), "the predecessor has ended")
    lab.wait_for_agent(0, 0)


def empty_kernel_notes(lab: Lab) -> None:
    """As a burst of new flows does. These are the agent's maps that have a flow for a key, and evict."""
    by_id, next_key, delete, evicting, key_size = 14, 4, 3, 9, 40
    number = {"x86_64": 321, "aarch64": 280}[platform.machine()]

    def bpf(command: int, *fields: int) -> int:
        return int(ctypes.CDLL(None).syscall(number, command, struct.pack("3Q", *fields), 24))

    key = ctypes.create_string_buffer(key_size)
    ids = set()
    for process in processes_that_mention(lab.backend(0, 0)["config"]):
        for path in Path(f"/proc/{process}/fdinfo").glob("*"):
            with contextlib.suppress(OSError):
                if f"map_type:\t{evicting}\nkey_size:\t{key_size}\n" in (text := path.read_text()):
                    ids.add(int(text.split("map_id:")[1].split()[0]))
    assert ids
    for one in ids:
        descriptor = bpf(by_id, one, 0, 0)
        while bpf(next_key, descriptor, 0, ctypes.addressof(key)) == 0:
            bpf(delete, descriptor, ctypes.addressof(key), 0)
        os.close(descriptor)


class Match:
    """An echo server with a name of its own, in a new container whose addresses end in `number`."""

    names = itertools.count(100)

    def __init__(self, lab: Lab, number: int, hardware_address: str = "") -> None:
        self.lab, self.name, self.link = lab, next(self.names), f"box{number}"
        self.targets = at(number, ECHO_PORT)
        add_container(lab, HOST, f"container 0 {self.name}", number, hardware_address)
        lab.serve_echo_in(f"container 0 {self.name}")
        self.server = lab.contained[-1]

    def claim(self, port: int, ttl_s: int = 0) -> None:
        claim(self.lab, port, self.targets, f"--owner={self.name}", ttl_s=ttl_s)

    def release(self, port: int) -> None:
        ask_agent(self.lab, "release", port, f"--owner={self.name}")

    def wait_until_known(self) -> None:
        address, file = socket.inet_aton(self.targets[0].split(":")[0]), stations_file(self.lab)
        wait_until(lambda: file.exists() and address in file.read_bytes(), "the agent has asked it")
        let_nodes_look()

    def shell(self, script: str) -> str:
        there = ["nsenter", "-t", str(self.server.pid), "-n"]
        return subprocess.check_output([*there, "sh", "-ec", script], text=True)

    def crash(self) -> None:
        shell(self.lab, f"ip link delete {self.link}")
        self.server.kill()


class Player:
    def __init__(
        self, lab: Lab, kind: int, port: int, family: int = V4, own_port: int = 0, knocks: bool = False
    ) -> None:
        """One that knocks does not ask again if it is refused after a hitch."""
        self.socket = lab.open(family, kind)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, own_port != 0)
        self.socket.bind(("", own_port))
        self.greeted_by = TOLD
        with contextlib.suppress(ConnectionError):
            (self.socket.connect if knocks else self.socket.join)((lab.vips[family], port))
            if kind == TCP:
                self.greeted_by = read_greeting(self.socket)["number"]

    def __del__(self) -> None:
        self.socket.close()

    def take_unread(self) -> list[bytes]:
        datagrams = []
        while readable([self.socket], 0):
            with contextlib.suppress(ConnectionRefusedError):
                datagrams.append(self.socket.recv(200))
        return datagrams

    def ask(self) -> int:
        """Returns the name of the match that answers, or TOLD."""
        try:
            if self.socket.type == TCP:
                self.socket.send(b"?")
                assert self.socket.recv(1) == b"?"
                return self.greeted_by
            self.take_unread()
            for _ in range(40):
                self.socket.send(b"who")
                if readable([self.socket], 0.25):
                    return int(json.loads(self.socket.recv(200))["number"])
        except ConnectionError:
            return TOLD
        raise AssertionError("neither an answer nor an error")


def answers(players: list[Player]) -> set[int]:
    return {player.ask() for player in players}
