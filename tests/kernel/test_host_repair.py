"""A game server's host with programs that tidy up, or with a full disk."""

import contextlib
import itertools
import json
import shutil
import socket
import subprocess
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import PROGRAM, TUN, Lab, assert_echoes, read_greeting, wait_until
from hooks import wait_for_agent_at
from one_host import exchange, firewall
from running_clock import Stopwatch
from strict_host import (
    HOST,
    UDP,
    V4,
    V6,
    agent_status,
    assert_go_on,
    players,
    shell,
    strict_host_lab,
    wait_for_hosts,
)


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with strict_host_lab(tmp_path_factory.mktemp("host_repair")) as running:
        yield running


PASS_ALL = "bpf bytecode '1,6 0 0 1' classid 1:1"  # Like any filter that matches, it ends the search.
MEDDLING = {
    "rules-flushed": "ip rule flush; ip rule add priority 32766 table main",
    "qdisc-deleted": "until tc qdisc delete dev eth0 clsact; do :; done",  # It is busy while the agent asks.
    "filters-deleted": f"tc filter delete dev eth0 egress; tc filter delete dev {TUN} ingress",
    "filter-ahead": f"tc filter add dev eth0 egress priority 1 handle 1 {PASS_ALL}",
    "priority-taken": "tc filter delete dev eth0 egress; "
    "until tc filter add dev eth0 egress priority 1 protocol ip u32 match ip dport 9 0xffff classid 1:1; "
    "do tc filter delete dev eth0 egress || :; done",
    "addresses-flushed": f"ip address flush dev {TUN}",
    "device-down": f"ip link set {TUN} down",
    "device-deleted": f"ip link delete {TUN}",
}


@pytest.mark.parametrize("script", MEDDLING.values(), ids=MEDDLING.keys())
def test_the_agent_restores_what_another_program_undoes(lab, script):
    def serves_newcomers() -> bool:
        try:
            with players(lab) as new:
                assert_go_on(new)
        except ConnectionRefusedError:
            # That leaves the host with no route for a moment. An agent that looks just then rightly closes.
            if script != MEDDLING["rules-flushed"]:
                raise
            return False
        return True

    with players(lab) as old:
        shell(lab, script)
        assert_go_on(old)
        wait_until(serves_newcomers, "new players are served", patience_s=2)
    assert agent_status(lab)["ready"]


@pytest.mark.parametrize("script", [f"ip link delete {TUN}", f"ip route flush dev {TUN}"])
def test_a_forwarder_restores_its_device_and_routes(lab, script):
    with players(lab) as old:
        for site in range(3):
            shell(lab, script, f"forwarder {site} 0")
        assert_go_on(old)


def test_replies_keep_to_a_second_uplink_that_appears_later(lab):
    pid = lab.start(HOST, "sh", "-c", "echo; exec sleep 60")
    pid.stdout.readline()
    shell(lab, f"ip link add second up type veth peer name eth1 netns {pid.pid}", "router")
    shell(lab, "ip address add 198.19.9.1/24 dev second", "router")
    shell(lab, "ip link set eth1 up; ip address add 198.19.9.2/24 dev eth1")
    shell(lab, f"ip route add default via 198.19.9.1 table 9; ip rule add from {lab.vips[V4]} table 9")
    with lab.connect(V4) as tcp:
        read_greeting(tcp)
        assert_echoes(tcp, 1 << 20)
    assert json.loads(shell(lab, "ip -json -stats link show eth1"))[0]["stats64"]["tx"]["bytes"] > 1 << 20
    shell(lab, "ip link delete eth1; ip rule delete table 9")
    with players(lab) as new:
        assert_go_on(new)


BEYOND_REPAIR = {
    "no-route": ("ip -6 route delete default", "ip route add default via fd00::1", "default route"),
}


@pytest.mark.parametrize(("harm", "cure", "reason"), BEYOND_REPAIR.values(), ids=BEYOND_REPAIR.keys())
def test_a_host_that_cannot_be_put_right_closes_and_its_players_are_reset(lab, harm, cure, reason):
    with lab.connect(V6) as tcp:
        read_greeting(tcp)
        shell(lab, harm)
        stopwatch = Stopwatch()
        with pytest.raises(ConnectionResetError):
            tcp.recv(1)
        assert stopwatch.running_s <= 2
    status = agent_status(lab)
    assert not status["ready"]
    assert reason in status["fault"]
    wait_for_hosts(lab, 0)
    shell(lab, cure)
    wait_for_hosts(lab, 1)
    with players(lab) as new:
        assert_go_on(new)


def stop_agent(lab: Lab) -> None:
    if "NO-CARRIER" not in shell(lab, f"ip link show {TUN}"):
        lab.take_agent_away(0, 0, for_ms=600_000)


DROP_BY_POLICY = "policy drop; meta l4proto != udp accept; udp dport != 7000 accept"


def test_a_firewall_is_noticed_without_the_kernels_btf(lab: Lab) -> None:
    """A server that only lets its socket overflow is not taken for one."""
    stop_agent(lab)
    config = lab.backend(0, 0)["config"]
    script = f"""mount -t tmpfs none /sys/kernel/btf; [ ! -d /boot ] || mount -t tmpfs none /boot
        exec {PROGRAM} agent --config {config} 2>&1"""
    agent = lab.start(HOST, "unshare", "--mount", "sh", "-ec", script)
    try:
        assert any("with BTF" in line for line in agent.stdout)
        wait_for_hosts(lab, 1)
        with players(lab) as served:
            assert_go_on(served)
        # The second drops by its chain's policy, which Linux does in another function.
        for family, rule in itertools.product([V4, V6], ["udp dport 7000 drop", DROP_BY_POLICY]):
            with firewall(lab, HOST, "input", rule), lab.knock(family, UDP) as udp:
                udp.settimeout(2)
                with pytest.raises(ConnectionRefusedError):
                    exchange(udp)
        with lab.open(V4, UDP, place=HOST) as server, lab.connect(V4, UDP, port=7540) as udp:
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
            server.bind(("", 7540))
            for _ in range(40):
                udp.send(bytes(1000))
                time.sleep(0.05)
    finally:
        agent.kill()
        agent.wait()


needs_btrfs = pytest.mark.skipif(not shutil.which("mkfs.btrfs"), reason="it takes btrfs-progs")


@contextlib.contextmanager
def agent_on_btrfs(lab: Lab, tmp_path: Path) -> Iterator[tuple[subprocess.Popen[str], str]]:
    """The agent, and its state_dir as others see it."""
    config = lab.backend(0, 0)["config"]
    folder = Path(config).parent / tomllib.loads(Path(config).read_text())["agent"]["state_dir"]
    stop_agent(lab)
    script = f"""truncate -s 200M {tmp_path}/image; mkfs.btrfs -q {tmp_path}/image >&2
        mount -o loop {tmp_path}/image {folder}; exec {PROGRAM} agent --config {config} 2>&1"""
    agent = lab.start(HOST, "unshare", "--mount", "sh", "-ec", script)
    try:
        assert any("with a blank table" in line for line in agent.stdout)
        wait_for_hosts(lab, 1)
        yield agent, f"/proc/{agent.pid}/root{folder}"
    finally:
        agent.kill()
        agent.wait()


@needs_btrfs
def test_a_file_system_that_holds_up_writes_ends_no_connection(lab: Lab, tmp_path: Path) -> None:
    with agent_on_btrfs(lab, tmp_path) as (agent, inside), lab.connect(V4) as tcp:
        read_greeting(tcp)
        assert_echoes(tcp, 100)
        assert Path(inside).stat().st_dev != Path(inside).parent.stat().st_dev
        shell(lab, f"fsfreeze --freeze {inside}")
        try:
            for _ in range(25):
                time.sleep(0.1)
                assert_echoes(tcp, 100)
        finally:
            shell(lab, f"fsfreeze --unfreeze {inside}")
        assert agent.poll() is None
        tcp.send(b"x")
        assert tcp.recv(1) == b"x"


@needs_btrfs
def test_a_full_btrfs_ends_no_connection(lab: Lab, tmp_path: Path) -> None:
    with agent_on_btrfs(lab, tmp_path) as (agent, inside), players(lab) as old:
        last_blocks = f"dd if=/dev/zero of={inside}/filler bs=4k oflag=append,direct conv=notrunc"
        shell(lab, f"cat /dev/zero >{inside}/filler || sync -f {inside}")
        shell(lab, f"for _ in $(seq 300); do {last_blocks} 2>/dev/null || true; done; sync -f {inside}")
        time.sleep(3)
        assert agent.poll() is None
        assert_go_on(old)


def test_an_agent_has_few_links_to_close_however_many_networks_its_host_has(lab: Lab) -> None:
    """The kernel waits for each as the process ends, and the next agent for all of them."""
    config = lab.backend(0, 0)["config"]
    stop_agent(lab)
    agent = lab.start(HOST, "sh", "-c", f"echo $$; exec {PROGRAM} agent --config {config} 2>/dev/null")
    descriptors = Path(f"/proc/{int(agent.stdout.readline())}/fd")

    def links() -> int:
        return shell(lab, f"ls -l {descriptors} 2>/dev/null || true").replace("-", "_").count("bpf_link")

    wait_for_hosts(lab, 1)
    wait_until(links, "it has attached its programs")
    add = """ip link add br$n up type bridge; ip address add 172.20.$n.1/24 dev br$n
        [ $n -gt 15 ] || ip route add 172.21.$n.0/24 via 172.20.$n.2"""
    shell(lab, f"for n in $(seq 30); do {add}; done")
    wait_for_agent_at(lab, HOST, "br30")
    assert links() < 10
    agent.kill()
    agent.wait()
    # Each takes a while, under a lock that all namespaces share.
    shell(lab, "for n in $(seq 30); do ip link delete br$n; sleep 0.1; done")


def test_a_full_state_folder_is_a_refusal(lab):
    config = lab.backend(0, 0)["config"]
    folder = Path(config).parent / tomllib.loads(Path(config).read_text())["agent"]["state_dir"]
    stop_agent(lab)

    def start_with_room(size):
        script = f"mount -t tmpfs -o size={size} none {folder}; exec {PROGRAM} agent --config {config} 2>&1"
        return lab.start(HOST, "unshare", "--mount", "sh", "-ec", script)

    cramped = start_with_room("128k")
    assert cramped.wait(10) == 1
    assert "no room for the agent's table" in cramped.stdout.read()

    agent = start_with_room("4m")
    assert any("with a blank table" in line for line in agent.stdout)
    wait_for_hosts(lab, 1)
    filler = f"/proc/{agent.pid}/root{folder}/filler"
    with players(lab) as old, lab.open(V4, UDP) as crowd:
        shell(lab, f"! cat /dev/zero >{filler}")
        ports = iter(range(10_000, 60_000))

        def is_full():
            for port in itertools.islice(ports, 200):
                crowd.sendto(b"join", (lab.vips[V4], port))
            return "full" in agent_status(lab)["fault"]

        wait_until(is_full, "the table can grow no more")
        wait_for_hosts(lab, 0)
        with pytest.raises(ConnectionRefusedError):
            lab.knock(V4)
        assert_go_on(old)
    shell(lab, f"rm {filler}")
    wait_for_hosts(lab, 1)
    with players(lab) as new:
        assert_go_on(new)
