"""A SYN flood that would fill the tables harms nobody behind a NAT or firewall, strict or lenient."""

import itertools
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Lab, assert_echoes, read_greeting, wait_until

MAX_FLOWS = 3000
TOPOLOGY = f"""
[topology]
sites = 3
forwarders_per_site = 2
backends_per_site = 1
site_rtt_ms = 20
client_rtt_ms = 10
max_flows_per_forwarder = {MAX_FLOWS}
"""
KINDS = list(itertools.product(["client", "nat-client"], [socket.AF_INET, socket.AF_INET6]))
OWN_FIREWALL = "table inet wall { chain in { type filter hook input priority 0; ct state invalid drop; }; }"


@pytest.fixture(scope="module", name="lab")
def flooded_lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with Lab(tmp_path_factory.mktemp("flood"), topology=TOPOLOGY) as lab:
        lab.serve_echo([(site, 0) for site in range(3)])
        lab.run("client", "nft", OWN_FIREWALL)
        for place, family in KINDS:
            lab.connect(family, place=place).close()
        lab.do("flood", site="all", kind="syn", per_s=2000, for_ms=60000)
        wait_until(lambda: all(status["challenging"] for status in statuses(lab)), "the flood is noticed")
        yield lab


def statuses(lab: Lab) -> list[dict]:
    return [lab.status(node) for node in lab.info["forwarders"]]


def join(lab: Lab, place: str, family: int) -> tuple[socket.socket, float]:
    began = time.monotonic()
    connection = lab.connect(family, place=place)
    waited_s = time.monotonic() - began
    read_greeting(connection)
    return connection, waited_s


@pytest.mark.parametrize("lenient", [0, 1])
def test_players_connect_in_time_and_their_mappings_last(lab: Lab, lenient: int) -> None:
    # A mapping that is left in any state but "established" now ends in the players' rest.
    states = ["close", "syn_recv", "last_ack", "time_wait"]
    settings = [f"be_liberal={lenient}", *(f"timeout_{state}=1" for state in states), "loose=0"]
    lab.run("nat-router", "sysctl", *(f"net.netfilter.nf_conntrack_tcp_{setting}" for setting in settings))

    with ThreadPoolExecutor(40) as pool:
        players = list(pool.map(lambda kind: join(lab, *kind), KINDS * 10))
    waits_s = sorted(waited_s for _, waited_s in players)
    assert waits_s[len(waits_s) // 2] > 0.9, "most first SYNs were admitted, so this tested no defence"
    assert waits_s[-1] < 2
    time.sleep(1.5)
    for connection, _ in players[: len(KINDS)]:
        assert_echoes(connection, 300_000)  # A firewall that has lost the window's scale stops this.
    for connection, _ in players:
        with connection:
            assert_echoes(connection, 10)
    assert all(status["votes"] < MAX_FLOWS / 2 for status in statuses(lab))
