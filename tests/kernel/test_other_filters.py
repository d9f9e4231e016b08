"""Other programs' filters and hooks on a game host's uplink, which harm no packet."""

import select
from collections.abc import Iterator
from pathlib import Path
from socket import AF_INET, SOCK_DGRAM

import pytest
from containers import start_container
from harness import ECHO_PORT, PROGRAM, TUN, Lab, forget_neighbours, read_greeting, wait_until
from hooks import BPF_F_BEFORE, TCX, needs_tcx, passing_hooks, programs_at
from one_host import (
    GIVE_A_CLASS,
    HOST,
    assert_served,
    exchange,
    one_host_lab,
    players,
    restart_agent,
    shell,
)
from running_clock import rest


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with one_host_lab(tmp_path) as running:
        yield running


def first_programs(lab: Lab) -> list[int]:
    return [programs_at(lab, HOST, "eth0", hook)[0] for hook in TCX]


@needs_tcx
@pytest.mark.parametrize("flags", [0, BPF_F_BEFORE], ids=["last", "first"])
def test_players_outlast_tcx_hooks_that_pass_everything(lab: Lab, flags: int) -> None:
    """They do so through the agent's absence too, for which its kernel must answer."""
    agents = first_programs(lab)
    with players(lab) as sockets, passing_hooks(lab, HOST, "eth0", flags):
        wait_until(lambda: first_programs(lab) == agents, "the agent's are first", patience_s=5)
        assert_served(lab)
        restart_agent(lab, "true")
        assert_served(lab)
        for player in sockets:
            exchange(player)


@needs_tcx
def test_players_outlast_a_stall_behind_an_earlier_ingress_filter(lab: Lab) -> None:
    script = f"""tc qdisc delete dev eth0 clsact; tc qdisc add dev eth0 clsact
        tc filter add dev eth0 ingress priority 1 {GIVE_A_CLASS}"""
    restart_agent(lab, script)
    with players(lab) as sockets:
        with lab.frozen(lab.backend(1, 0)):
            assert not select.select(sockets, [], [], 3)[0]  # The fabric's patience is in real time.
        for player in sockets:
            exchange(player)


@needs_tcx
def test_players_outlast_an_ingress_qdisc(lab: Lab) -> None:
    with players(lab) as sockets:
        shell(lab, HOST, "until tc qdisc add dev eth0 ingress; do tc qdisc delete dev eth0 clsact || :; done")
        restart_agent(lab)
        assert_served(lab)
        for player in sockets:
            exchange(player)


def test_a_deleted_filter_returns_and_a_leave_needs_no_tun_device(lab: Lab) -> None:
    shell(lab, HOST, "until tc qdisc delete dev eth0 clsact; do :; done")
    wait_until(lambda: "leaving" in shell(lab, HOST, "tc filter show dev eth0 egress"), "the filter is back")
    lab.take_agent_away(1, 0, for_ms=600_000)
    shell(lab, HOST, f"ip link delete {TUN}")
    lab.run(HOST, PROGRAM, "agent", "--config", lab.backend(1, 0)["config"], "--leave")
    assert not any(programs_at(lab, HOST, "eth0", hook) for hook in TCX)


def test_a_containers_first_player_is_served_behind_later_ingress_filters(lab: Lab) -> None:
    lab.serve_echo_in(start_container(lab, 1, 0, published=7001, port=ECHO_PORT))
    shell(lab, HOST, "nft insert rule inet docker through accept")
    for device in ("eth0", "box"):
        shell(lab, HOST, f"tc qdisc replace dev {device} clsact")
        shell(lab, HOST, f"tc filter add dev {device} ingress priority 60000 {GIVE_A_CLASS}")
    config = lab.backend(1, 0)["config"]
    lab.run(HOST, PROGRAM, "claim", 7002, "--ttl=0", f"--target=172.17.0.2:{ECHO_PORT}", "--config", config)
    forget = forget_neighbours("docker0")  # As for a new container, the first packet waits for ARP.
    for _ in range(3):
        rest(0.5)
        shell(lab, HOST, forget)
        with lab.connect(AF_INET, port=7002) as player:
            read_greeting(player)
        shell(lab, HOST, forget)
        with lab.connect(AF_INET, SOCK_DGRAM, port=7002) as player:
            for _ in range(3):
                exchange(player)
