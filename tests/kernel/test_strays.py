"""Packets from sources that a node treats specially give it no fault."""

import contextlib
from collections.abc import Iterator
from socket import AF_INET, IP_TRANSPARENT, SO_REUSEADDR, SOCK_DGRAM, SOCK_STREAM, SOL_IP, SOL_SOCKET

import pytest
from containers import add_container, start_container
from harness import ECHO_PORT, Lab, wait_until
from one_host import FORWARDER, HOST, assert_served, fault, firewall, one_host_lab, shell
from running_clock import Stopwatch, rest

PUBLISHED = 7001
STRAYS = "172.18.0.0/16"
RULES = {
    "masqueraded": "hook postrouting priority 90; ip saddr {} counter masquerade",
    "spread": "hook prerouting priority -110; ip saddr {} counter dnat to numgen inc mod 2 map "
    "{{ 0: 172.17.0.2, 1: 172.17.0.3 }}",
}


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with one_host_lab(tmp_path_factory.mktemp("strays")) as running:
        running.serve_echo_in(start_container(running, 1, 0, published=PUBLISHED, port=ECHO_PORT))
        add_container(running, HOST, "container 1 3", 3)
        yield running


def send_stray(lab: Lab, kind: int, source: tuple[str, int], port: int) -> None:
    with lab.open(AF_INET, kind, place="router") as stray, contextlib.suppress(BlockingIOError):
        stray.setsockopt(SOL_IP, IP_TRANSPARENT, 1)
        stray.setsockopt(SOL_SOCKET, SO_REUSEADDR, 1)
        stray.settimeout(0)
        stray.bind(source)
        stray.connect((lab.vips[AF_INET], port))
        stray.send(b"stray")


@pytest.mark.parametrize("rule", RULES.values(), ids=RULES.keys())
def test_sources_that_a_hosts_nat_treats_apart_close_it_to_nobody(lab: Lab, rule: str) -> None:
    shell(lab, HOST, f"nft 'table ip apart {{ chain c {{ type nat {rule.format(STRAYS)}; }}; }}'")
    try:
        for number in range(10, 30):
            for kind in (SOCK_DGRAM, SOCK_STREAM):
                send_stray(lab, kind, (f"172.18.0.{number}", 0), PUBLISHED)
            rest(0.03)
            assert fault(lab) == ""
        assert "packets 0 " not in shell(lab, HOST, "nft list table ip apart")
        assert_served(lab, port=PUBLISHED)
    finally:
        shell(lab, HOST, "nft delete table ip apart")


def test_syns_from_the_source_of_a_forwarders_own_trials_do_not_count_as_those(lab: Lab) -> None:
    """Its firewall keeps out its own TCP trials, as it may. A SYN with no ACK would look like a fault."""
    forwarder = lab.info["forwarders"][0]
    sources = []
    for own in (forwarder["address"], lab.vips[AF_INET]):
        network, last = own.rsplit(".", 1)
        sources.append(f"{network}.{int(last) & ~3 | 1 + int(last) % 2}")
    with firewall(lab, FORWARDER, "forward", f"tcp dport != {ECHO_PORT} drop; tcp sport 61008 counter"):
        stopwatch = Stopwatch()
        while stopwatch.running_s < 2:
            for source in sources:
                send_stray(lab, SOCK_STREAM, (source, 61008), ECHO_PORT)
            rest(0.02)
        wait_until(lambda: "packets 0 " not in shell(lab, FORWARDER, "nft list table inet wall"), "a stray")
    assert not any("its firewall keeps" in log.read_text() for log in lab.folder.rglob("*.log"))
