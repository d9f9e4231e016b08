"""The fabric that `flowfabric init` writes, run as real processes on loopback, with players and servers."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import time
import tomllib
import urllib.error
import urllib.request
from base64 import b64decode
from pathlib import Path

PROGRAM = os.environ.get("FLOWFABRIC", str(Path(__file__).parents[2] / "build" / "flowfabric"))
SITES = ["west", "central", "east"]
SERVICE = ("198.51.100.1", 7777)
PLAYER = "192.0.2.9"
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
RESERVATIONS: list[socket.socket] = []


def flowfabric(*words, status=0):
    done = subprocess.run([PROGRAM, *map(str, words)], capture_output=True, text=True, timeout=100)
    assert done.returncode == status, done.stdout + done.stderr
    return done.stdout + done.stderr if status else done.stdout


def eventually(condition, patience_s=60):
    deadline = time.monotonic() + patience_s
    while True:
        try:
            if result := condition():
                return result
        except (OSError, AssertionError, subprocess.CalledProcessError):
            if time.monotonic() > deadline:
                raise
        assert time.monotonic() < deadline
        time.sleep(0.05)


def endpoint(text):
    address, port = text.split(":")
    return address, int(port)


def udp_frame(port):
    """A player's datagram, as a frame of a packet link."""
    addresses = socket.inet_aton(PLAYER) + socket.inet_aton(SERVICE[0])
    header = struct.pack("!BBHIBBH8s", 0x45, 0, 30, 0, 64, socket.IPPROTO_UDP, 0, addresses)
    checksum = 0xFFFF - sum(struct.unpack("!10H", header)) % 0xFFFF
    packet = header[:10] + struct.pack("!H", checksum) + header[12:]
    packet += struct.pack("!4H", port, SERVICE[1], 10, 0) + b"hi"
    return struct.pack("!HH", len(packet), 0) + packet


def reserve_net() -> str:
    """A /24 of loopback. It is this process's until it ends, so that fabrics can run side by side."""
    reservation = socket.socket(type=socket.SOCK_DGRAM)
    RESERVATIONS.append(reservation)
    for _ in range(100):
        net = f"127.{random.randrange(1, 64)}.{random.randrange(256)}"
        with contextlib.suppress(OSError):
            reservation.bind((f"{net}.1", 6999))
            return net
    raise OSError("cannot reserve a part of 127.0.0.0/8")


class Fabric:
    def __init__(self, folder, etcd_bytes=8_000_000):
        self.etcd_bytes = etcd_bytes
        self.folder = folder
        self.processes = {}
        self.net = reserve_net()
        self.etcd = f"http://{self.net}.9:7030"
        flowfabric("init", folder, "--etcd", self.etcd)
        self.nodes = [f"{site}-{role}" for site in SITES for role in ("forwarder", "agent")]
        for node in self.nodes:
            text = self.file(node).read_text()
            for number in range(4):
                text = text.replace(f'"127.0.{number}.1:', f'"{self.net}.{number + 1}:')
            self.file(node).write_text(text)
        self.servers = {site: socket.socket(type=socket.SOCK_DGRAM) for site in SITES}
        for site, server in self.servers.items():
            server.bind(endpoint(self.config(f"{site}-agent")["servers"]["link"]))
            server.setblocking(False)

    def file(self, node):
        return self.folder / f"{node}.toml"

    def config(self, node):
        return tomllib.loads(self.file(node).read_text())

    def edit(self, node, old, new):
        text = self.file(node).read_text()
        assert old in text
        self.file(node).write_text(text.replace(old, new))

    def start_etcd(self) -> None:
        peer = f"http://{self.net}.9:7031"
        self.spawn(
            "etcd",
            [
                "etcd",
                f"--data-dir={self.folder}/etcd",
                "--unsafe-no-fsync",
                f"--quota-backend-bytes={self.etcd_bytes}",
                f"--initial-cluster=default={peer}",
            ],
            [f"--listen-client-urls={self.etcd}", f"--advertise-client-urls={self.etcd}"],
            [f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"],
        )

    def start_all(self):
        self.start_etcd()
        for node in self.nodes:
            self.start(node)
        eventually(lambda: self.ask("status")["can_lose_a_site"])
        for site in SITES:
            eventually(lambda site=site: self.status(f"{site}-forwarder")["hosts_accepting"] == 3)
            eventually(lambda site=site: self.status(f"{site}-forwarder")["ready"])

    def spawn(self, name, *parts):
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen([word for part in parts for word in part], stderr=log)

    def start(self, node):
        self.spawn(node, [PROGRAM, node.split("-")[1], "--config", self.file(node)])

    def kill(self, *names):
        for name in names:
            process = self.processes.pop(name)
            process.kill()
            process.wait()

    def restart(self, node: str) -> None:
        self.kill(node)
        self.start(node)

    def log(self, node: str) -> str:
        return (self.folder / f"{node}.log").read_text()

    def player_of(self, site: str) -> int:
        """The port of a new player whom that site's game server has."""
        return next(port for port in range(10000, 10200) if self.play(port)[0] == site)

    def hang_up(self, node):
        self.processes[node].send_signal(signal.SIGHUP)

    def close(self):
        self.kill(*self.processes)
        for server in self.servers.values():
            server.close()
        for table in self.folder.glob("*-state/table"):
            if table.is_symlink():  # Its agent has moved it to /dev/shm.
                table.readlink().unlink(missing_ok=True)
                shutil.rmtree(f"{table.readlink()}.files", ignore_errors=True)

    def run(self, *words, status=0):
        return flowfabric(*words, "--config", self.file("west-forwarder"), status=status)

    def ask(self, *words):
        return json.loads(self.run(*words, "--json"))

    def url(self, node, path):
        return f"http://{self.config(node)['node']['admin']}{path}"

    def get(self, node, path):
        with DIRECT.open(self.url(node, path)) as answer:
            return answer.read().decode()

    def post(self, node: str, path: str, *token_options: str) -> int:
        """The status of the answer to a game server's request."""
        token = flowfabric("key", "token", "--claim", *token_options, self.folder / "fabric.key").strip()
        request = urllib.request.Request(self.url(node, path), b"", {"Authorization": f"Bearer {token}"})
        try:
            with DIRECT.open(request) as answer:
                return answer.status
        except urllib.error.HTTPError as error:
            return error.code

    def stored(self, prefix=""):
        """What etcd has under the fabric's prefix."""
        reading = [
            "etcdctl",
            "--endpoints",
            self.etcd,
            "get",
            "-w",
            "json",
            "--prefix",
            f"/flowfabric/{prefix}",
        ]
        entries = json.loads(subprocess.check_output(reading)).get("kvs", [])
        return {b64decode(one["key"]).decode(): b64decode(one.get("value", "")) for one in entries}

    def status(self, node):
        return json.loads(self.get(node, "/status"))

    def gateway(self):
        """A socket that the forwarders take players' packets from."""
        sender = socket.socket(type=socket.SOCK_DGRAM)
        sender.bind((f"{self.net}.1", 0))
        return sender

    def play(self, port):
        """Sends from the player's port until a game server gets it. Returns (site, backend's position)."""
        ingress = endpoint(self.config("west-forwarder")["players"]["listen"])
        with self.gateway() as player:
            return eventually(lambda: player.sendto(udp_frame(port), ingress) and self.received(port))

    def received(self, port):
        for site, server in self.servers.items():
            try:
                while frame := server.recv(2000):
                    if struct.unpack_from("!H", frame, 24) == (port,):
                        return site, struct.unpack_from("!H", frame, 2)[0]
            except BlockingIOError:
                pass
        return None
