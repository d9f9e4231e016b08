"""A lab in which all players come in at site 0, and are served by the host of site 1."""

import contextlib
import itertools
import os
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from socket import AF_INET, AF_INET6, SO_REUSEADDR, SOCK_DGRAM, SOCK_STREAM, SOL_SOCKET, socket

import pytest
from harness import ECHO_PORT, SMALLEST_TOPOLOGY, TRIAL, TUN, BgpLab, Lab, read_greeting, wait_until
from hooks import wait_for_agent_at
from running_clock import rest

FORWARDER = "forwarder 0 0"
HOST = "backend 1 0"
GIVE_A_CLASS = "protocol all u32 match u32 0 0 flowid 1:1"


@contextlib.contextmanager
def one_host_lab(folder: Path, topology: str = SMALLEST_TOPOLOGY) -> Iterator[Lab]:
    with BgpLab(folder, topology) as lab:
        for site in (0, 2):
            lab.do("backend_drain", site=site, backend=0)
        lab.serve_echo([(1, 0)])
        forwarder = lab.info["forwarders"][0]
        link = lab.run(FORWARDER, "ip", "-6", "-brief", "address", "show", "eth0").split()[2].split("/")[0]
        for family, gateway in ((AF_INET, forwarder["address"]), (AF_INET6, link)):
            lab.run("router", "ip", "route", "add", lab.vips[family], "via", gateway, "metric", 1)
        wait_until(lambda: lab.status(forwarder)["hosts_accepting"] == 1, "one host takes players")
        wait_until(lambda: lab.status(forwarder)["packet_path"] == "kernel", "the programs are loaded")
        yield lab


def shell(lab: Lab, place: str, script: str) -> str:
    return lab.run(place, "sh", "-ec", script)


def fault(lab: Lab) -> str | None:
    """None while the agent is away."""
    with contextlib.suppress(subprocess.CalledProcessError):
        return lab.status(lab.backend(1, 0))["fault"]
    return None


def restart_agent(lab: Lab, script: str = "") -> None:
    """The script is run while it is away."""
    before = shell(lab, HOST, f"tc filter show dev {TUN} ingress")
    lab.do("agent_restart", site=1, backend=0, restart_after_ms=2000 if script else 0)
    if script:
        wait_until(lambda: fault(lab) is None, "the agent has gone")
        shell(lab, HOST, script)
    wait_until(lambda: shell(lab, HOST, f"tc filter show dev {TUN} ingress") != before, "a new agent")
    lab.wait_for_agent(1, 0)


def add_second_card(lab: Lab) -> None:
    visitor = lab.start(HOST, "sh", "-c", "echo; exec sleep 60")
    visitor.stdout.readline()
    script = f"""ip link add second up type veth peer name eth1 netns {visitor.pid}
        ip address add 198.19.9.1/24 dev second; ip address add fe80::1/64 dev second nodad"""
    shell(lab, "router", script)
    shell(lab, HOST, "ip link set eth1 up")


def wait_for_filter(lab: Lab, device: str) -> None:
    wait_for_agent_at(lab, HOST, device)


def classify_first(lab: Lab, port: int, device: str = "eth0") -> None:
    match = f"protocol ip u32 match ip sport {port} 0xffff classid 1:1"
    taking = f"tc filter add dev {device} egress priority 1 {match}"
    shell(lab, HOST, f"tc qdisc replace dev {device} clsact")
    shell(lab, HOST, f"until tc filter delete dev {device} egress; {taking}; do :; done")


def require_device_type(kind: str) -> None:
    script = f"ip link add name a0 type veth; ip link add link a0 name b0 type {kind}"
    if subprocess.run(["unshare", "--net", "sh", "-ec", script], capture_output=True).returncode != 0:
        pytest.skip(f"this kernel has no module for `{kind}`")


def add_setting(lab: Lab, line: str) -> None:
    """Under `[servers]`, for the next agent."""
    config = Path(lab.backend(1, 0)["config"])
    config.write_text(config.read_text().replace("[servers]\n", f"[servers]\n{line}\n"))


def exchange(player: socket) -> None:
    player.send(data := os.urandom(101))
    while (answer := player.recv(200)).startswith(TRIAL):
        pass
    assert answer == data


@contextlib.contextmanager
def players(
    lab: Lab, place: str = "client", families: Sequence[int] = (AF_INET, AF_INET6), port: int = ECHO_PORT
) -> Iterator[list[socket]]:
    """One by TCP and one by UDP for each family. They have been served."""
    forwarder = lab.info["forwarders"][0]
    wait_until(lambda: lab.status(forwarder)["hosts_accepting"] == 1, "the host takes players")
    with contextlib.ExitStack() as stack:
        kinds = itertools.product(families, [SOCK_STREAM, SOCK_DGRAM])
        sockets = [stack.enter_context(lab.connect(*kind, place=place, port=port)) for kind in kinds]
        for player in sockets:
            if player.type == SOCK_STREAM:
                read_greeting(player)
            for _ in range(3):
                exchange(player)
        yield sockets


def assert_served(lab: Lab, families: Sequence[int] = (AF_INET, AF_INET6), port: int = ECHO_PORT) -> None:
    """For long enough to be taken into the kernel."""
    with players(lab, families=families, port=port) as sockets:
        for player in sockets * 20:
            exchange(player)
            time.sleep(0.005)


def kernel_packets(lab: Lab) -> list[int]:
    time.sleep(0.1)  # The nodes collect their programs' counts now and then.
    nodes = (lab.info["forwarders"][0], lab.backend(1, 0))
    return [lab.status(node)["counters"]["kernel_packets"] for node in nodes]


def is_in_kernel(lab: Lab, client: socket, server: socket, replies_only: bool = False) -> bool:
    before = kernel_packets(lab)
    for sender, receiver in [(client, server), (server, client)] * 5:
        sender.send(b"on")
        assert receiver.recv(9) == b"on"
    forwarder, host = (b - a for a, b in zip(before, kernel_packets(lab), strict=True))
    return host >= 5 if replies_only else (forwarder, host) == (5, 10)


def assert_refused(lab: Lab) -> None:
    wait_until(lambda: lab.status(lab.info["forwarders"][0])["hosts_accepting"] == 0, "the host closes")
    with pytest.raises(ConnectionRefusedError):
        lab.knock(AF_INET)


class SilenceError(Exception):
    """A player was neither served nor refused."""


@contextlib.contextmanager
def served_or_refused() -> Iterator[None]:
    try:
        with contextlib.suppress(ConnectionRefusedError):
            yield
    except TimeoutError as error:
        raise SilenceError from error


@contextlib.contextmanager
def firewall(lab: Lab, place: str, hook: str, rules: str) -> Iterator[None]:
    shell(
        lab, place, f"nft 'table inet wall {{ chain c {{ type filter hook {hook} priority 0; {rules}; }}; }}'"
    )
    try:
        yield
    finally:
        shell(lab, place, "nft delete table inet wall")


@contextlib.contextmanager
def both_ends(lab: Lab, family: int) -> Iterator[tuple[socket, socket]]:
    """Of a TCP connection to port 7520 that has been used: the client's and the server's."""
    with lab.open(family, place=HOST) as listener:
        listener.setsockopt(SOL_SOCKET, SO_REUSEADDR, 1)
        listener.bind(("", 7520))
        listener.listen()
        with lab.connect(family, port=7520) as client, listener.accept()[0] as server:
            server.settimeout(10)
            assert_both_hear(client, server)
            rest(0.3)
            yield client, server


def assert_both_hear(client: socket, server: socket) -> None:
    for sender, receiver in [(client, server), (server, client)] * 3:
        sender.send(b"on")
        assert receiver.recv(2) == b"on"
