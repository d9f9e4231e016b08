"""Three sites behind one router, each with a forwarder and a game host. Run it under `isolate`."""

import ctypes
import json
import os
import socket
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

BUILD = Path(os.environ["BUILD_DIR"])
PROGRAM = BUILD / "flowfabric"
SITES = {"ams": 1, "fra": 2, "lon": 3}
OUTSIDE = 9  # The network of the players, of etcd and of Kubernetes's control plane.
ANYCAST = "198.51.100.1"
ETCD = f"https://10.{OUTSIDE}.0.5:2379"
CLONE_NEWNET = 0x40000000
Result = TypeVar("Result")

FORWARDER = """
[node]
site = "{site}"
address = "{address}:6900"
admin = "{address}:6902"
max_flows = 20000

[forwarder]
number = 0
state_dir = "/run/{site}-forwarder"

[players]
kind = "tun"
interface = "flowfabric0"

[routing]
kind = "bird"
"""


def until(condition: Callable[[], Result | None], what: str, patience_s: float = 60) -> Result:
    deadline = time.monotonic() + patience_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"never happened: {what}"
        time.sleep(0.1)
    return result


class Machine:
    def __init__(self, name: str, folder: Path, network: int = 0, number: int = 0) -> None:
        self.name, self.folder, self.address = name, folder / name, f"10.{network}.0.{number}"
        self.folder.mkdir()
        subprocess.run(["ip", "netns", "add", name], check=True)
        self.run("ip link set lo up")
        if network:
            self.run(f"""ip link add eth0 up type veth peer {name} netns router
                ip -netns router link set {name} master net{network} up
                ip address add {self.address}/24 dev eth0; ip route add default via 10.{network}.0.1""")

    def command(self, script: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self.name}", "bash", "-ec", script]

    def attempt(self, script: str, text: str = "") -> subprocess.CompletedProcess[str]:
        command = self.command(script)
        return subprocess.run(
            command, cwd=self.folder, input=text, text=True, capture_output=True, timeout=150
        )

    def run(self, script: str, text: str = "") -> str:
        done = self.attempt(script, text)
        assert done.returncode == 0, f"{script}: {done.stdout}{done.stderr}"
        return done.stdout

    def start(self, name: str, script: str) -> subprocess.Popen[bytes]:
        with (self.folder / f"{name}.log").open("a") as log:
            return subprocess.Popen(self.command(script), cwd=self.folder, stdout=log, stderr=log)

    def inside(self, work: Callable[[], Result]) -> Result:
        def enter_and_work() -> Result:
            with Path(f"/run/netns/{self.name}").open() as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
            return work()

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(enter_and_work).result()

    def socket(self, kind: int) -> socket.socket:
        return self.inside(lambda: socket.socket(type=kind))


class Sites:
    """`files` is a folder with an agent.toml. It gets the fabric's key and etcd's certificates."""

    def __init__(self, folder: Path, files: Path) -> None:
        self.files = files
        self.router = Machine("router", folder)
        self.router.run("sysctl -q net.ipv4.ip_forward=1 net.ipv4.fib_multipath_hash_policy=1")
        for network in (*SITES.values(), OUTSIDE):
            self.router.run(f"""ip link add net{network} address 02:00:00:00:00:0{network} up type bridge
                ip address add 10.{network}.0.1/24 dev net{network}""")
        self.client = Machine("client", folder, OUTSIDE, 9)
        self.hosts = {site: Machine(f"{site}-host", folder, network, 20) for site, network in SITES.items()}
        self.client.run(f"{PROGRAM} key new {files}/fabric.key; {PROGRAM} certificates {files} --etcd {ETCD}")
        self.etcd = Machine("etcd", folder, OUTSIDE, 5).start(
            "etcd",
            f"""cd {files}; exec etcd --data-dir=/run/etcd --listen-client-urls={ETCD} \
                --advertise-client-urls={ETCD} --cert-file=etcd0/etcd.pem --key-file=etcd0/etcd-key.pem \
                --trusted-ca-file=etcd-ca.pem --client-cert-auth""",
        )
        shared = (files / "agent.toml").read_text().partition("\n[node]")[0]
        for site, network in SITES.items():
            machine, file = Machine(f"{site}-forwarder", folder, network, 10), files / f"{site}.toml"
            file.write_text(shared + FORWARDER.format(site=site, address=machine.address))
            machine.run("sysctl -q net.ipv4.ip_forward=1")
            machine.start("forwarder", f"exec {PROGRAM} forwarder --config {file}")
        self.route_to(*SITES)

    def route_to(self, *sites: str) -> None:
        hops = " ".join(f"nexthop via 10.{SITES[site]}.0.10" for site in sites)
        self.router.run(f"ip route replace {ANYCAST} {hops}")

    def lose(self, site: str) -> None:
        self.router.run(f"ip link set net{SITES[site]} down")
        self.route_to(*SITES.keys() - {site})

    def ask(self, command: str, site: str = "ams") -> Any:
        said = self.client.attempt(f"{PROGRAM} {command} --json --config {self.files}/{site}.toml")
        return json.loads(said.stdout)

    def are_whole(self) -> bool:
        views = [self.ask("status", site) for site in SITES]
        return all(view["sites_voting"] == view["hosts_accepting"] == len(SITES) for view in views)
