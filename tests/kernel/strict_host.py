"""A lab whose one game host has NAT, a container and a strict firewall."""

import contextlib
import itertools
import json
import socket
import struct
from collections.abc import Iterator
from pathlib import Path

import pytest
from containers import start_container
from harness import (
    ECHO_PORT,
    SMALLEST_TOPOLOGY,
    TUN,
    BgpLab,
    Lab,
    assert_echoes,
    is_answered,
    let_nodes_look,
    read_greeting,
    wait_until,
)

V4, V6, TCP, UDP = socket.AF_INET, socket.AF_INET6, socket.SOCK_STREAM, socket.SOCK_DGRAM
both_families = pytest.mark.parametrize("family", [V4, V6], ids=["v4", "v6"])

HOST = "backend 0 0"  # The only one that takes players.
PORTS = {"plain": ECHO_PORT, "container": 7001, "redirect": 7002, "new-port": 7003, "by-uplink": 7004}
every_nat = pytest.mark.parametrize("port", PORTS.values(), ids=PORTS.keys())
OWN_PORT = 7100  # For the tests' own servers.
UDP_TIMEOUT = "net.netfilter.nf_conntrack_udp_timeout"

STRICT_HOST = f"""
sysctl -q net.ipv4.conf.all.rp_filter=1
nft 'table inet host {{
    chain nat {{
        type nat hook prerouting priority dstnat;
        meta l4proto {{ tcp, udp }} th dport {PORTS["redirect"]} redirect to {ECHO_PORT}
        meta l4proto {{ tcp, udp }} th dport {PORTS["new-port"]} dnat to :{ECHO_PORT}
        iifname eth0 meta l4proto {{ tcp, udp }} th dport {PORTS["by-uplink"]} redirect to {ECHO_PORT}
    }}
    chain reverse_path {{
        type filter hook prerouting priority raw; meta l4proto {{ tcp, udp }} fib saddr . iif oif missing drop
    }}
    chain in {{ type filter hook input priority filter; meta l4proto tcp ct state invalid drop; }}
}}'
"""


@contextlib.contextmanager
def strict_host_lab(folder: Path, topology: str = SMALLEST_TOPOLOGY) -> Iterator[Lab]:
    with BgpLab(folder, topology) as running:
        for site in (1, 2):
            running.do("backend_drain", site=site, backend=0)
        running.serve_echo([(0, 0)])
        running.serve_echo_in(start_container(running, 0, 0, published=PORTS["container"], port=ECHO_PORT))
        shell(running, STRICT_HOST)
        wait_for_hosts(running, 1)
        yield running


def shell(lab, script, place=HOST):
    return lab.run(place, "sh", "-ec", script)


def agent_status(lab):
    return lab.status(lab.backend(0, 0))


def wait_for_hosts(lab, count):
    def counts():
        return {lab.status(node)["hosts_accepting"] for node in lab.info["forwarders"]}

    wait_until(lambda: counts() == {count}, f"{count} hosts take new connections")


def flush_conntrack(lab: Lab) -> None:
    netfilter, delete_all, with_answer = 12, 1 << 8 | 2, 5
    with lab.open(socket.AF_NETLINK, socket.SOCK_RAW, netfilter, place=HOST) as netlink:
        netlink.send(struct.pack("IHHIII", 20, delete_all, with_answer, 1, 0, 0))
        assert struct.unpack_from("i", netlink.recv(99), 16) == (0,)


@contextlib.contextmanager
def nat_rules(lab: Lab, rules: str, table: str = "published") -> Iterator[None]:
    chain = f"type nat hook prerouting priority dstnat; {rules};"
    shell(lab, f"nft 'table inet {table} {{ chain c {{ {chain} }}; }}'")
    try:
        yield
    finally:
        shell(lab, f"nft delete table inet {table}")


def own_address(lab, family):
    devices = json.loads(shell(lab, f"ip -json -{4 if family == V4 else 6} address show eth0 scope global"))
    return devices[0]["addr_info"][0]["local"]


def open_server(lab, family, address=""):
    server = lab.open(family, UDP, place=HOST)
    server.bind((address, OWN_PORT))
    return server


def exchange(udp, data):
    udp.send(data)
    return udp.recv(65536)


@contextlib.contextmanager
def players(lab, ports=(ECHO_PORT, PORTS["container"])):
    with contextlib.ExitStack() as stack:
        kinds = itertools.product([V4, V6], [TCP, UDP], ports)
        sockets = [stack.enter_context(lab.connect(family, kind, port=port)) for family, kind, port in kinds]
        for player in sockets:
            read_greeting(player) if player.type == TCP else assert_go_on([player])
        yield sockets


def assert_go_on(sockets):
    for player in sockets:
        if player.type == TCP:
            assert_echoes(player, 20_000)
        else:
            wait_until(lambda player=player: is_answered(player), "a datagram is answered", patience_s=2)


def restart_agent(lab: Lab) -> None:
    before = shell(lab, f"tc filter show dev {TUN} ingress")
    lab.do("agent_restart", site=0, backend=0, restart_after_ms=0)
    wait_until(lambda: shell(lab, f"tc filter show dev {TUN} ingress") != before, "a new program")
    lab.wait_for_agent(0, 0)
    let_nodes_look()
    wait_for_hosts(lab, 1)
