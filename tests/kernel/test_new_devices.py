"""Devices that appear on a game host while its agent runs."""

import json
import os
import socket
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest
from containers import ADD_POD, LIMIT_POD, START_POD, start_container
from harness import ECHO_PORT, PROGRAM, TUN, Lab, let_nodes_look, wait_until
from hooks import TCX, needs_tcx, programs_at, wait_for_agent_at
from one_host import HOST, assert_served, exchange, fault, one_host_lab, players, restart_agent, shell

pytestmark = needs_tcx


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with one_host_lab(tmp_path) as running:
        shell(running, HOST, "sysctl -q net.ipv4.ip_forward=1")
        yield running


def lost_at_a_new_device(lab: Lab, name: str) -> int:
    """It sends from before the agent has seen it until it has the agent's programs."""
    done, sent = threading.Event(), 0

    def stream() -> None:
        nonlocal sent
        while not done.is_set():
            sent += sender.send(bytes(60)) // 60

    with lab.open(socket.AF_PACKET, socket.SOCK_RAW, place=HOST) as sender:
        with lab.frozen(lab.backend(1, 0)):
            shell(lab, HOST, f"ip link add {name} up type veth peer name {name}b; ip link set {name}b up")
            wait_until(lambda: "state UP" in shell(lab, HOST, f"ip link show {name}"), "it can send")
            sender.bind((name, 0))
            (thread := threading.Thread(target=stream)).start()
        try:
            wait_for_agent_at(lab, HOST, name)
        finally:
            done.set()
            thread.join()
    device = json.loads(shell(lab, HOST, f"ip -json -statistics link show {name}"))[0]
    shell(lab, HOST, f"ip link delete {name}")
    return max(sent - int(device["stats64"]["tx"]["packets"]), 0)


def test_a_new_device_loses_nothing_when_it_gets_the_agents_programs(lab: Lab) -> None:
    assert [lost_at_a_new_device(lab, f"new{number}") for number in range(5)] == [0] * 5


def test_a_pod_that_the_agent_has_seen_can_be_given_a_limit(lab: Lab) -> None:
    shell(lab, HOST, f"{ADD_POD}; {START_POD}")
    wait_for_agent_at(lab, HOST, "pod")
    shell(lab, HOST, LIMIT_POD)
    let_nodes_look()
    assert fault(lab) == ""
    assert_served(lab)


def test_a_routed_pod_with_a_limit_is_served(lab: Lab) -> None:
    lab.serve_echo_in(start_container(lab, 1, 0, published=7001, port=ECHO_PORT))
    script = """ip link delete docker0; ip address add 172.17.0.1/32 dev box; ip route add 172.17.0.2 dev box
        nft insert rule inet docker through accept; tc qdisc add dev box ingress"""
    shell(lab, HOST, script)
    config = lab.backend(1, 0)["config"]
    lab.run(HOST, PROGRAM, "claim", 7002, "--ttl=0", f"--target=172.17.0.2:{ECHO_PORT}", "--config", config)
    let_nodes_look()
    assert_served(lab, [socket.AF_INET], port=7002)


def test_a_container_whose_device_has_been_the_hosts_is_served(lab: Lab) -> None:
    """It takes the agent's programs along."""
    container = start_container(lab, 1, 0, published=7001, port=ECHO_PORT)
    lab.serve_echo_in(container)
    pair = "ip link add box master docker0 up type veth peer name inner; ip link set inner up"
    shell(lab, HOST, f"ip link delete box; {pair}")
    wait_for_agent_at(lab, HOST, "inner")
    space = f"/proc/{os.getpid()}/fd/{lab.namespaces[container]}"
    wiring = (
        "ip link set inner up; ip address add 172.17.0.2/24 dev inner; ip route add default via 172.17.0.1"
    )
    lab.inside(HOST, lambda: subprocess.run(["ip", "link", "set", "inner", "netns", space], check=True))
    lab.inside(container, lambda: subprocess.run(["sh", "-ec", wiring], check=True))
    let_nodes_look()
    assert_served(lab, [socket.AF_INET], port=7001)


def test_each_new_agent_replaces_the_last_ones_programs(lab: Lab) -> None:
    lab.serve_echo_in(start_container(lab, 1, 0, published=7001, port=ECHO_PORT))

    def programs() -> list[set[int]]:
        return [
            set(programs_at(lab, HOST, device, hook)) for device in ("eth0", "docker0", "box") for hook in TCX
        ]

    def wait_for_others_than(old: list[set[int]]) -> None:
        wait_until(lambda: all(len(at) == 1 and at not in old for at in programs()), "one new one at each")
        wait_until(lambda: len(programs_at(lab, HOST, TUN)) == 2, "the old ones are let go")
        assert_served(lab, port=7001)
        for player in sockets:
            exchange(player)

    wait_for_agent_at(lab, HOST, "box")
    with players(lab, port=7001) as sockets:
        before = programs()
        lab.do("agent_upgrade", site=1, backend=0)
        wait_until(lab.handovers, "the handover")
        wait_for_others_than(before)
        before = programs()
        restart_agent(lab)
        wait_for_others_than(before)
