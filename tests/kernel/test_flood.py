"""The defences against SYN and ACK floods harm nobody behind a NAT or firewall, strict or lenient."""

import itertools
import re
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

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
convergence_ms = 300
max_flows_per_forwarder = {MAX_FLOWS}
"""
KINDS = list(itertools.product(["client", "nat-client"], [socket.AF_INET, socket.AF_INET6]))
COUNT_SYN_ACKS = """table inet count { chain through { type filter hook forward priority 10;
    iif outer tcp flags & syn == syn counter; }; }"""
COUNT_RESETS = """table inet count { chain through { type filter hook forward priority 10;
    iif inner tcp flags rst counter; }; }"""
OWN_FIREWALL = "table inet wall { chain in { type filter hook input priority 0; ct state invalid drop; }; }"


@pytest.fixture(scope="module", name="lab", params=[0, 1], ids=["strict", "lenient"])
def flooded_lab(tmp_path_factory: pytest.TempPathFactory, request: pytest.FixtureRequest) -> Iterator[Lab]:
    """Each NAT has a fabric of its own, since only strangers wait for their second SYN."""
    with Lab(tmp_path_factory.mktemp("flood"), topology=TOPOLOGY) as lab:
        prepare(lab, request.param)
        lab.do("flood", site="all", kind="syn", per_s=2000, for_ms=60000)
        wait_until(lambda: all(status["challenging"] for status in statuses(lab)), "the flood is noticed")
        yield lab


def prepare(lab: Lab, lenient: int) -> None:
    lab.serve_echo([(site, 0) for site in range(3)])
    lab.run("client", "nft", OWN_FIREWALL)
    set_nat(lab, lenient)
    for place, family in KINDS:
        with lab.connect(family, socket.SOCK_DGRAM, place=place) as flow:
            flow.send(b"is the way open?")
            flow.recv(1000)


def counted_at_the_nat(lab: Lab) -> int:
    return int(re.findall(r"packets (\d+)", lab.run("nat-router", "nft", "list table inet count"))[0])


def statuses(lab: Lab) -> list[dict]:
    return [lab.status(node) for node in lab.info["forwarders"]]


def join(lab: Lab, place: str, family: int) -> tuple[socket.socket, float]:
    began = time.monotonic()
    connection = lab.knock(family, place=place)
    waited_s = time.monotonic() - began
    read_greeting(connection)
    return connection, waited_s


def set_nat(lab: Lab, lenient: int) -> None:
    """A mapping that is left in any state but "established" then ends within a second's rest."""
    states = ["close", "syn_recv", "last_ack", "time_wait"]
    settings = [f"be_liberal={lenient}", *(f"timeout_{state}=1" for state in states), "loose=0"]
    lab.run("nat-router", "sysctl", *(f"net.netfilter.nf_conntrack_tcp_{setting}" for setting in settings))


def test_players_connect_in_time_and_their_mappings_last(lab: Lab) -> None:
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


@pytest.mark.parametrize("lenient", [0, 1], ids=["strict", "lenient"])
def test_players_connect_in_time_though_the_flood_repeats_its_syns(tmp_path: Path, lenient: int) -> None:
    with Lab(tmp_path, topology=TOPOLOGY) as lab:
        prepare(lab, lenient)
        lab.do("flood", site="all", kind="syn", per_s=2000, for_ms=60000, twice="true")
        wait_until(
            lambda: all(status["counters"]["refused_connections"]["busy"] > 0 for status in statuses(lab)),
            "the flood has used up the repeaters' places",
        )
        lab.run("nat-router", "nft", COUNT_RESETS)
        # An address needs only one proof, so more players would test no more.
        with ThreadPoolExecutor(len(KINDS)) as pool:
            players = list(pool.map(lambda kind: join(lab, *kind), KINDS))
        assert counted_at_the_nat(lab) >= 2, "its two players did not both answer a challenge"
        assert max(waited_s for _, waited_s in players) < 2
        time.sleep(1.5)
        for connection, _ in players:
            with connection:
                assert_echoes(connection, 300_000)


def test_players_that_move_in_an_ack_flood_answer_its_probes_unharmed(lab: Lab) -> None:
    # A twelfth of them move to a forwarder whose local home is down.
    with ThreadPoolExecutor(120) as pool:
        families = [socket.AF_INET, socket.AF_INET6] * 60
        players = list(pool.map(lambda family: join(lab, "nat-client", family)[0], families))
        lab.run("nat-router", "nft", COUNT_SYN_ACKS)
        lab.do("flood", site="all", kind="ack", per_s=5000, for_ms=20000)
        lab.do("forwarder_crash", site=0, forwarder=0)
        time.sleep(0.5)
        list(pool.map(lambda connection: assert_echoes(connection, 10), players))
        assert counted_at_the_nat(lab) > 0, "no player was probed"
        time.sleep(2)
        list(pool.map(lambda connection: assert_echoes(connection, 10), players))
    for connection in players:
        connection.close()
