"""Other programs' qdiscs, filters and hooks on a game host, which harm no packet."""

import ctypes
import os
import socket
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path
from socket import AF_INET

import pytest
from containers import start_container
from harms import EndedError, nobody_ended
from harness import ECHO_PORT, PROGRAM, Lab, read_greeting, readable
from one_host import HOST, exchange, one_host_lab, players, restart_agent, shell
from running_clock import Stopwatch, rest

BPF_CALL = {"x86_64": 321, "aarch64": 280}
BPF_PROG_LOAD, BPF_LINK_CREATE = 5, 28
BPF_PROG_TYPE_SCHED_CLS, BPF_TCX_EGRESS = 3, 47
RETURN_TCX_PASS = struct.pack("<B7xB7x", 0xB7, 0x95)
GIVE_A_CLASS = "protocol all u32 match u32 0 0 flowid 1:1"
# As the CNI plugins `ptp` and `bandwidth` do it.
ADD_POD = "ip link add pod type veth peer name inner"
START_POD = "ip address add 172.18.0.1/32 dev pod; ip link set inner up; ip link set pod up"
LIMIT_POD = "tc qdisc add dev pod ingress"


class NoQdiscError(Exception):
    """Another program could not add its qdisc."""


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with one_host_lab(tmp_path) as running:
        yield running


def bpf(command: int, attributes: bytes) -> int:
    room = ctypes.create_string_buffer(attributes, 160)
    made: int = ctypes.CDLL(None).syscall(BPF_CALL[os.uname().machine], command, room, len(room))
    return made


def add_passing_hook() -> int:
    """Returns its link, which is negative if the kernel has no tcx."""
    code, licence = ctypes.create_string_buffer(RETURN_TCX_PASS), ctypes.create_string_buffer(b"MIT")
    places = ctypes.addressof(code), ctypes.addressof(licence)
    program = bpf(BPF_PROG_LOAD, struct.pack("<IIQQ", BPF_PROG_TYPE_SCHED_CLS, 2, *places))
    assert program >= 0
    link = bpf(BPF_LINK_CREATE, struct.pack("<III", program, socket.if_nametoindex("eth0"), BPF_TCX_EGRESS))
    os.close(program)
    return link


@pytest.mark.xfail(strict=True, raises=EndedError, reason="docs/known-issues/another-tcx-hook.toml")
def test_known_issue_players_outlast_a_tcx_hook_that_passes_everything(lab: Lab) -> None:
    with players(lab) as sockets:
        if (link := lab.inside(HOST, add_passing_hook)) < 0:
            pytest.skip("tcx needs Linux 6.6")
        told = readable(sockets, 5)
        os.close(link)
        with nobody_ended():
            for player in told or sockets:
                exchange(player)


@pytest.mark.xfail(strict=True, raises=EndedError, reason="docs/known-issues/earlier-ingress-filter.toml")
def test_known_issue_players_outlast_a_stall_behind_an_earlier_ingress_filter(lab: Lab) -> None:
    script = f"""tc qdisc delete dev eth0 clsact; tc qdisc add dev eth0 clsact
        tc filter add dev eth0 ingress priority 1 {GIVE_A_CLASS}"""
    restart_agent(lab, script)
    with players(lab) as sockets:
        with lab.frozen(lab.backend(1, 0)):
            told = readable(sockets, 4)
        with nobody_ended():
            for player in told or sockets:
                exchange(player)


@pytest.mark.xfail(strict=True, raises=EndedError, reason="docs/known-issues/later-ingress-filter.toml")
def test_known_issue_a_containers_first_player_is_served_behind_a_later_ingress_filter(lab: Lab) -> None:
    lab.serve_echo_in(start_container(lab, 1, 0, published=7001, port=ECHO_PORT))
    shell(lab, HOST, "nft insert rule inet docker through accept")
    shell(lab, HOST, f"tc filter add dev eth0 ingress priority 60000 {GIVE_A_CLASS}")
    config = lab.backend(1, 0)["config"]
    lab.run(HOST, PROGRAM, "claim", 7002, "--ttl=0", f"--target=172.17.0.2:{ECHO_PORT}", "--config", config)
    for _ in range(3):
        rest(0.5)
        shell(lab, HOST, "ip neighbour flush dev docker0")  # As for a new container, the SYN waits for ARP.
        with nobody_ended(), lab.connect(AF_INET, port=7002) as player:
            read_greeting(player)


@pytest.mark.xfail(strict=True, raises=EndedError, reason="docs/known-issues/shaped-pod.toml")
def test_known_issue_a_pod_with_a_bandwidth_limit_leaves_its_host_open(lab: Lab) -> None:
    shell(lab, HOST, f"{ADD_POD}; {LIMIT_POD}; {START_POD}")
    stopwatch = Stopwatch()
    while stopwatch.running_s < 5:
        with nobody_ended(), lab.connect(AF_INET) as player:
            read_greeting(player)
        rest(0.1)


@pytest.mark.xfail(strict=True, raises=NoQdiscError, reason="docs/known-issues/shaped-pod.toml")
def test_known_issue_a_pod_that_the_agent_has_seen_can_be_given_a_limit(lab: Lab) -> None:
    shell(lab, HOST, f"{ADD_POD}; {START_POD}")
    stopwatch = Stopwatch()
    while stopwatch.running_s < 5 and "clsact" not in shell(lab, HOST, "tc qdisc show dev pod"):
        rest(0.05)
    try:
        shell(lab, HOST, LIMIT_POD)
    except subprocess.CalledProcessError as error:
        raise NoQdiscError from error
