"""Other programs' qdiscs and filters on a game host whose kernel is older than Linux 6.6."""

from collections.abc import Iterator
from pathlib import Path
from socket import AF_INET, AF_INET6

import pytest
from containers import ADD_POD, LIMIT_POD, START_POD, start_container
from harness import ECHO_PORT, Lab, read_greeting, wait_until
from hooks import without_tcx
from one_host import (
    GIVE_A_CLASS,
    HOST,
    add_second_card,
    assert_refused,
    assert_served,
    classify_first,
    fault,
    one_host_lab,
    shell,
    wait_for_filter,
)
from running_clock import Stopwatch, rest
from test_new_devices import lost_at_a_new_device


class LostPacketError(Exception):
    pass


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with without_tcx(one_host_lab(tmp_path)) as running:
        yield running


def assert_closed_until(lab: Lab, reason: str, cure: str) -> None:
    wait_until(lambda: reason in (fault(lab) or ""), "the fault", patience_s=5)
    assert_refused(lab)
    shell(lab, HOST, cure)
    wait_until(lambda: fault(lab) == "", "the fault ends")
    assert_served(lab, [AF_INET])


def test_an_ingress_qdisc_on_the_uplink_closes_the_host_and_resets_its_players(lab: Lab) -> None:
    with lab.connect(AF_INET6) as tcp:
        read_greeting(tcp)
        shell(lab, HOST, "until tc qdisc add dev eth0 ingress; do tc qdisc delete dev eth0 clsact || :; done")
        stopwatch = Stopwatch()
        with pytest.raises(ConnectionResetError):
            tcp.recv(1)
        assert stopwatch.running_s <= 2
    assert not lab.status(lab.backend(1, 0))["ready"]
    assert_closed_until(lab, "eth0", "until tc qdisc delete dev eth0 ingress; do :; done")


def test_an_earlier_filter_for_the_services_ports_is_a_fault(lab: Lab) -> None:
    classify_first(lab, 65535)
    wait_until(lambda: "another filter" in (fault(lab) or ""), "the fault", patience_s=5)


def test_so_is_one_for_a_port_within_a_range_on_another_way_out(lab: Lab) -> None:
    add_second_card(lab)
    shell(lab, HOST, "ip address add 198.19.9.2/24 dev eth1; ip route add 203.0.113.0/24 via 198.19.9.1")
    wait_for_filter(lab, "eth1")
    classify_first(lab, 7000, "eth1")
    assert_closed_until(lab, "filter on eth1 runs before", "tc filter delete dev eth1 egress priority 1")


def test_so_is_an_earlier_ingress_filter(lab: Lab) -> None:
    taking = f"tc filter add dev eth0 ingress priority 1 {GIVE_A_CLASS}"
    shell(lab, HOST, f"until tc filter delete dev eth0 ingress; {taking}; do :; done")
    assert_closed_until(lab, "filter on eth0 runs before", "tc filter delete dev eth0 ingress priority 1")


def test_filters_are_put_back_and_those_of_the_agents_own_priority_are_overtaken(lab: Lab) -> None:
    shell(lab, HOST, "until tc qdisc delete dev eth0 clsact; do :; done")
    wait_for_filter(lab, "eth0")
    source_port_is_7000 = "4,40 0 0 34,21 0 1 7000,6 0 0 1,6 0 0 0"
    for hook in ("ingress", "egress"):
        shell(lab, HOST, f"tc filter add dev eth0 {hook} priority 1 bpf bytecode '{source_port_is_7000}'")
    rest(1)
    assert fault(lab) == ""
    assert_served(lab)
    listed = shell(lab, HOST, "tc filter show dev eth0 ingress")
    assert listed.index("arriving") < listed.index("bytecode")


def test_a_pod_with_a_bandwidth_limit_leaves_its_host_open(lab: Lab) -> None:
    shell(lab, HOST, f"sysctl -q net.ipv4.ip_forward=1; {ADD_POD}; {LIMIT_POD}; {START_POD}")
    lab.serve_echo_in(start_container(lab, 1, 0, published=7001, port=ECHO_PORT))
    wait_for_filter(lab, "box")
    assert fault(lab) == ""
    assert_served(lab, port=7001)


@pytest.mark.xfail(
    strict=True, raises=LostPacketError, reason="docs/known-issues/new-devices-lose-packets.toml"
)
def test_known_issue_a_new_device_loses_nothing_when_it_gets_the_agents_filter(lab: Lab) -> None:
    """It has many tries, since the sender must be running in those few milliseconds."""
    shell(lab, HOST, "sysctl -q net.ipv4.ip_forward=1")
    if any(lost_at_a_new_device(lab, f"new{number}") for number in range(40)):
        raise LostPacketError
