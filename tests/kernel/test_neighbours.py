"""Nodes beside other programs that filter, tidy up, freeze them or share their host."""

import collections
import contextlib
import os
import re
import select
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from socket import AF_INET, AF_INET6, SOCK_DGRAM

import pytest
from containers import start_container
from harness import PROGRAM, TUN, Lab, let_nodes_look, processes_that_mention, wait_until
from one_host import (
    FORWARDER,
    HOST,
    assert_served,
    firewall,
    one_host_lab,
    shell,
)
from running_clock import Stopwatch, rest

KEEPERS_SLACK_S = 0.4  # It renews its lease of 500 ms every 50, and is rightly killed if it gets no core.

both_families = pytest.mark.parametrize("family", [AF_INET, AF_INET6], ids=["v4", "v6"])


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with one_host_lab(tmp_path_factory.mktemp("neighbours")) as running:
        yield running


def announced(lab: Lab) -> set[int]:
    """The metrics of the routes that BIRD reads."""
    routes = shell(lab, FORWARDER, "ip -4 route show table all; ip -6 route show table all")
    return {int(metric) for metric in re.findall(r"table 7100 .*metric (\d+)", routes)}


def forwarder_status(lab: Lab) -> dict:
    return lab.status(lab.info["forwarders"][0])


@pytest.mark.parametrize("rules", ["policy drop", "ct state invalid drop", "meta nfproto ipv6 drop"])
def test_a_forwarder_whose_firewall_drops_players_is_a_last_resort(lab: Lab, rules: str) -> None:
    with firewall(lab, FORWARDER, "forward", rules):
        wait_until(lambda: announced(lab) == {200}, "it is a last resort", patience_s=5)
        status = forwarder_status(lab)
        assert not status["ready"]
        assert "firewall" in status["fault"]
    wait_until(lambda: announced(lab) == {100}, "it is preferred again")
    assert_served(lab)


@pytest.mark.parametrize("flag", ["-4", "-6"])
def test_so_is_one_that_has_lost_its_default_route(lab: Lab, flag: str) -> None:
    route = shell(lab, FORWARDER, f"ip {flag} route show default").strip()
    shell(lab, FORWARDER, f"ip {flag} route delete default")
    try:
        wait_until(lambda: announced(lab) == {200}, "it is a last resort", patience_s=2)
        status = forwarder_status(lab)
        assert not status["ready"]
        assert "no default route" in status["fault"]
    finally:
        shell(lab, FORWARDER, f"ip {flag} route add {route}")
    wait_until(lambda: announced(lab) == {100}, "it is preferred again")
    assert_served(lab)


def test_so_is_its_successor_though_it_has_another_gateway(lab: Lab) -> None:
    """By itself it could not tell this host from one that never had a default."""
    route = shell(lab, FORWARDER, "ip route show default").strip()
    shell(lab, FORWARDER, "ip route add 10.99.0.0/16 via 198.18.0.1; ip route delete default")
    try:
        wait_until(lambda: announced(lab) == {200}, "it is a last resort")
        before = lab.handovers()
        lab.do("forwarder_upgrade", site=0, forwarder=0)
        wait_until(lambda: lab.handovers() > before, "the handover")
        rest(1.5)  # It has looked for itself by then.
        assert "no default route" in forwarder_status(lab)["fault"]
        assert announced(lab) == {200}
    finally:
        shell(lab, FORWARDER, f"ip route add {route}; ip route delete 10.99.0.0/16")
    wait_until(lambda: announced(lab) == {100}, "it is preferred again")
    assert_served(lab)


def test_its_successor_is_a_last_resort_from_the_start(lab: Lab) -> None:
    with firewall(lab, FORWARDER, "forward", "policy drop"):
        wait_until(lambda: announced(lab) == {200}, "it is a last resort", patience_s=5)
        changes = lab.start(FORWARDER, "timeout", "4", "ip", "monitor", "route")
        before = lab.handovers()
        lab.do("forwarder_upgrade", site=0, forwarder=0)
        wait_until(lambda: lab.handovers() > before, "the handover")
        assert not re.search(r"table 7100 .*metric 100", changes.stdout.read())
    wait_until(lambda: announced(lab) == {100}, "it is preferred again")


@both_families
def test_a_dark_card_is_no_fault_if_a_rule_keeps_players_off_it(lab: Lab, family: int) -> None:
    ip, gateway = ("ip -4", "198.19.8.1") if family == AF_INET else ("ip -6", "fd19::1")
    route = shell(lab, FORWARDER, f"{ip} route show default").strip()
    script = f"""ip link add dark up type veth
        ip address add 198.19.8.2/24 dev dark; ip address add fd19::2/64 dev dark nodad
        {ip} route add {route} table 100; {ip} rule add from {lab.vips[family]} table 100
        {ip} route replace {re.sub("via .* dev eth0", f"via {gateway} dev dark", route)}"""
    shell(lab, FORWARDER, script)
    try:
        time.sleep(1)
        assert forwarder_status(lab)["fault"] == ""
    finally:
        script = f"{ip} route replace {route}; {ip} rule delete table 100; {ip} route flush table 100"
        shell(lab, FORWARDER, f"{script}; ip link delete dark")
    wait_until(lambda: announced(lab) == {100}, "it is preferred")


def test_the_manuals_rules_open_a_strict_firewall(lab: Lab) -> None:
    page = Path(__file__).parents[2] / "docs/operate/forwarder-hosts.md"
    rules = "\n".join(re.findall(r"^ +(iptables .*)", page.read_text(), re.MULTILINE))

    def in_both_families(script: str) -> None:
        for family, program in ((AF_INET, "iptables"), (AF_INET6, "ip6tables")):
            shell(
                lab, FORWARDER, script.replace("iptables", program).replace("203.0.113.7", lab.vips[family])
            )

    in_both_families("iptables -P FORWARD DROP")
    try:
        with firewall(lab, FORWARDER, "forward", "ct state invalid drop"):
            wait_until(lambda: announced(lab) == {200}, "it is a last resort")
            in_both_families(rules)
            wait_until(lambda: announced(lab) == {100}, "it is preferred again")
            assert_served(lab)
    finally:
        in_both_families("iptables -P FORWARD ACCEPT; iptables -F; iptables -t raw -F")


def test_a_firewall_that_passes_only_a_games_protocol_is_no_fault(lab: Lab) -> None:
    with firewall(lab, FORWARDER, "forward", f"policy drop; iif eth0 oif {TUN} meta l4proto udp accept"):
        time.sleep(2)
        assert forwarder_status(lab)["fault"] == ""


def test_a_firewall_that_drops_the_sites_own_addresses_is_no_fault(lab: Lab) -> None:
    with firewall(lab, FORWARDER, "forward", "ip saddr 198.18.0.0/15 drop; ip6 saddr fd00::/8 drop"):
        time.sleep(2)
        assert forwarder_status(lab)["fault"] == ""


def test_a_joined_datagram_that_fits_every_device_is_not_split(lab: Lab) -> None:
    route = shell(lab, "client", "ip -6 route show default").strip()
    with contextlib.ExitStack() as stack:
        shell(lab, "client", f"ip -6 route change {route} mtu lock 1280")
        stack.callback(shell, lab, "client", f"ip -6 route change {route}")
        stack.enter_context(firewall(lab, HOST, "input", "exthdr frag exists drop"))
        server = stack.enter_context(lab.open(AF_INET6, SOCK_DGRAM, place=HOST))
        server.bind(("", 7500))
        stack.enter_context(lab.connect(AF_INET6, SOCK_DGRAM, port=7500)).send(data := os.urandom(1350))
        assert server.recv(2000) == data


def test_a_whole_datagram_is_not_split_for_an_idle_narrow_device(lab: Lab) -> None:
    shell(lab, HOST, "ip link add narrow up mtu 1280 type veth")
    with firewall(lab, HOST, "input", "exthdr frag exists drop"), lab.connect(AF_INET6, SOCK_DGRAM) as udp:
        let_nodes_look()
        udp.send(data := os.urandom(1400))
        assert udp.recv(2000) == data
    shell(lab, HOST, "ip link delete narrow")


def keepers(lab: Lab) -> list[int]:
    """The processes that hold the device of the announced routes."""
    pids = processes_that_mention(lab.info["forwarders"][0]["config"])
    return [pid for pid in pids if shell(lab, FORWARDER, f"grep -rs ff-announce /proc/{pid}/fdinfo || :")]


@contextlib.contextmanager
def keeper_held_up(lab: Lab, call: str, for_ms: int) -> Iterator[int]:
    """The block begins while it waits to make that system call. A long stall can replace a keeper."""
    options = ["-q", "-e", f"trace={call}", "-e", f"inject={call}:delay_enter={for_ms}ms:when=1"]
    tracers = {}

    def is_held_up() -> bool:
        for pid in keepers(lab):
            tracers[pid] = lab.start(FORWARDER, "strace", *options, "-p", pid, stderr=subprocess.STDOUT)
            return tracers[pid].stdout.read(len(call)) == call
        return False

    wait_until(is_held_up, "the keeper is held up")
    keeper, tracer = tracers.popitem()
    yield keeper
    rest_of_call = tracer.stdout.readline()
    tracer.terminate()
    tracer.wait()
    assert "(DELAYED)" in rest_of_call or keeper not in keepers(lab)


@pytest.mark.parametrize(
    ("change", "call"),
    [
        ("route flush table 7100", "ioctl"),
        ("link set ff-announce0 down", "ioctl"),
        ("link set ff-announce0 down", "sendto"),
        ("link delete ff-announce0", "sendto"),
        ("link delete ff-announce0", "socket"),
    ],
)
def test_a_removed_announcement_is_put_back(lab: Lab, change: str, call: str) -> None:
    """The keeper looks at its device with ioctl() and socket(), and then adds routes with sendto()."""
    wait_until(lambda: announced(lab) == {100}, "it is preferred")
    with keeper_held_up(lab, call, for_ms=150):
        shell(lab, FORWARDER, f"timeout 20 sh -c 'until ip {change}; do sleep 0.01; done'")
    routes = "ip -4 route show table all"
    wait_until(lambda: "table 7100" in shell(lab, FORWARDER, routes), "the route is back", patience_s=5)


def test_a_forwarder_that_is_frozen_as_a_whole_loses_its_route_until_it_runs(lab: Lab) -> None:
    with lab.frozen(lab.info["forwarders"][0]):
        wait_until(lambda: not announced(lab), "the route goes", patience_s=2)
    wait_until(lambda: announced(lab) == {100}, "it is preferred again")
    assert_served(lab)


def test_its_route_outlasts_a_long_wait_for_the_kernels_lock_on_network_changes(lab: Lab) -> None:
    """A delay of one of the keeper's calls stands for that wait, which would hold up every other lab too."""
    stopwatch = Stopwatch()
    with keeper_held_up(lab, "ioctl", for_ms=700) as keeper:
        pass
    assert keeper in keepers(lab) or stopwatch.stood_s > KEEPERS_SLACK_S
    wait_until(lambda: announced(lab) == {100}, "it is preferred")


def test_no_first_datagram_comes_twice_through_a_forwarder_that_has_just_woken(lab: Lab) -> None:
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(lab.open(AF_INET, SOCK_DGRAM, place=HOST))
        server.bind(("", 7300))
        senders = collections.Counter()
        for _ in range(4):
            crowd = [stack.enter_context(lab.connect(AF_INET, SOCK_DGRAM, port=7300)) for _ in range(30)]
            with lab.frozen(lab.info["forwarders"][0]):
                time.sleep(1)
            for player in crowd:
                player.send(b"join")
                time.sleep(0.005)
            while select.select([server], [], [], 1)[0]:
                senders[server.recvfrom(10)[1]] += 1
    assert set(senders.values()) == {1}


def test_a_second_agent_that_cannot_start_harms_nobody(lab: Lab) -> None:
    config = Path(lab.backend(1, 0)["config"])
    text = re.sub(r"(?m)^state_dir = .*", 'state_dir = "second"', config.read_text())
    second = config.with_name("second.toml")
    second.write_text(text.replace(TUN, "flowfabric1"))
    failed = lab.start(HOST, PROGRAM, "agent", "--config", second, stderr=subprocess.STDOUT)
    assert failed.wait(20) == 1
    assert "in use" in failed.stdout.read()
    assert_served(lab)


def test_long_ipv6_datagrams_reach_a_container_with_a_narrow_link(lab: Lab) -> None:
    container = start_container(lab, 1, 0, published=7001, port=7000)
    shell(lab, HOST, "ip link set box mtu 1400; ip link set docker0 mtu 1400")
    with lab.open(AF_INET6, SOCK_DGRAM, place=container) as server, lab.open(AF_INET6, SOCK_DGRAM) as player:
        server.bind(("", 7000))
        server.settimeout(0.2)

        def arrives() -> bool:
            player.sendto(data := os.urandom(1420), (lab.vips[AF_INET6], 7001))
            with contextlib.suppress(TimeoutError):
                return server.recv(2000) == data
            return False

        wait_until(arrives, "a datagram arrives", patience_s=5)
        time.sleep(1)
        wait_until(arrives, "the next ones do too", patience_s=2)
    shell(lab, HOST, "nft delete table inet docker")
