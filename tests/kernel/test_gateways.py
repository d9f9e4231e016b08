"""A game server's host whose gateway stops answering, or loses its carrier."""

import contextlib
import select
import time
from collections.abc import Iterator
from pathlib import Path
from socket import AF_INET, AF_INET6

import pytest
from harness import Lab, forget_neighbours, let_nodes_look, readable, wait_until
from one_host import (
    HOST,
    SilenceError,
    add_second_card,
    assert_served,
    exchange,
    fault,
    one_host_lab,
    players,
    require_device_type,
    restart_agent,
    served_or_refused,
    shell,
    wait_for_filter,
)
from running_clock import Stopwatch, for_a_while, turns


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with one_host_lab(tmp_path) as running:
        yield running


def route_players_by_a_second_card(lab: Lab) -> None:
    add_second_card(lab)
    shell(lab, "router", "sysctl -q net.ipv6.conf.second.keep_addr_on_down=1")
    shell(lab, "router", "ip address add fd09::1/64 dev second nodad")
    script = """ip address add 198.19.9.2/24 dev eth1; ip address add fd09::2/64 dev eth1 nodad
        ip route replace default via 198.19.9.1; ip route replace default via fd09::1"""
    shell(lab, HOST, script)
    wait_for_filter(lab, "eth1")


SILENT_GATEWAY = "ip link set second address 02:00:00:00:09:09 arp off; ip address flush dev second"


def shorten_waits_for_neighbours(lab: Lab) -> None:
    for family in ("ipv4", "ipv6"):
        timers = ["base_reachable_time_ms=300", "delay_first_probe_time=0", "retrans_time_ms=200"]
        shell(lab, HOST, "sysctl -q " + " ".join(f"net.{family}.neigh.eth1.{timer}" for timer in timers))
    shell(lab, HOST, forget_neighbours("eth1"))


@pytest.mark.parametrize("gateway", ["198.19.9.1", "inet6 fd09::1"], ids=["plain", "ipv6-next-hop"])
def test_a_host_whose_gateway_fails_closes_and_resets_its_players(lab: Lab, gateway: str) -> None:
    route_players_by_a_second_card(lab)
    shell(lab, HOST, f"ip -4 route replace default via {gateway}")
    shorten_waits_for_neighbours(lab)
    with players(lab) as sockets:
        shell(lab, "router", SILENT_GATEWAY)
        for player in sockets:
            with pytest.raises((ConnectionResetError, ConnectionRefusedError)):
                for _ in turns(8, every_s=0.1):
                    player.send(b"move")
    assert "does not answer" in fault(lab)
    script = """ip link set second arp on
        ip address add 198.19.9.1/24 dev second; ip address add fd09::1/64 dev second nodad"""
    shell(lab, "router", script)
    wait_until(lambda: fault(lab) == "", "the fault ends")
    assert_served(lab, [AF_INET])


SECOND_GATEWAY = {
    "two-cards": "ip route replace default nexthop via 198.19.9.1 nexthop via 198.18.0.1",
    "one-card": "ip route replace default nexthop via 198.19.9.1 nexthop via 198.19.9.3",
    "objects": """ip nexthop add id 1 via 198.19.9.1 dev eth1; ip nexthop add id 2 via 198.18.0.1 dev eth0
        ip nexthop add id 3 group 1/2; ip route replace default nhid 3""",
}
SECOND_GATEWAY["resilient"] = SECOND_GATEWAY["objects"].replace("1/2", "1/2 type resilient buckets 64")


@pytest.mark.parametrize("way", SECOND_GATEWAY)
def test_a_silent_gateway_is_gone_round_beside_a_sound_one(lab: Lab, way: str) -> None:
    """Each of 24 flows of either protocol has an even chance of either gateway."""
    require_device_type("macvlan")
    route_players_by_a_second_card(lab)
    spare = "ip link add link second spare up type macvlan; ip address add 198.19.9.3/32 dev spare"
    shell(lab, "router", f"sysctl -q net.ipv4.conf.all.arp_ignore=1; {spare}")
    script = f"""sysctl -q net.ipv4.fib_multipath_hash_policy=1 net.ipv4.fib_multipath_use_neigh=0
        ip -6 route replace default via fd00::1; {SECOND_GATEWAY[way]}"""
    shell(lab, HOST, script)
    with contextlib.ExitStack() as stack:
        pairs = [stack.enter_context(players(lab, families=[AF_INET])) for _ in range(24)]
        shell(lab, "router", SILENT_GATEWAY)
        failed = "ip neighbour show 198.19.9.1 nud failed nud incomplete"
        wait_until(lambda: shell(lab, HOST, failed), "Linux gives that gateway up", patience_s=6)
        let_nodes_look()
        for tcp, udp in pairs:
            exchange(tcp)
            exchange(udp)
    assert fault(lab) == ""
    assert_served(lab, [AF_INET])


def test_so_is_one_of_ipv6_until_it_answers_again(lab: Lab) -> None:
    def has_detour() -> bool:
        return "lookup 7102" in shell(lab, HOST, "ip -6 rule")

    route_players_by_a_second_card(lab)
    script = """sysctl -q net.ipv6.fib_multipath_hash_policy=1 net.ipv6.conf.all.forwarding=1
        ip route replace default via 198.18.0.1
        ip -6 route replace default nexthop via fd09::1 nexthop via fd00::1"""
    shell(lab, HOST, script)
    with contextlib.ExitStack() as stack:
        pairs = [stack.enter_context(players(lab, families=[AF_INET6])) for _ in range(24)]
        shell(lab, "router", SILENT_GATEWAY)
        wait_until(has_detour, "the agent goes round it", patience_s=10)
        let_nodes_look()
        for tcp, udp in pairs:
            exchange(tcp)
            exchange(udp)
    assert fault(lab) == ""
    shell(lab, "router", "ip link set second arp on; ip address add fd09::1/64 dev second nodad")
    wait_until(lambda: not has_detour(), "the detour ends")
    assert_served(lab, [AF_INET6])


@pytest.mark.xfail(strict=True, raises=SilenceError, reason="journal/gateway-detour.md")
def test_known_issue_so_is_one_in_another_table(lab: Lab) -> None:
    route_players_by_a_second_card(lab)
    script = f"""sysctl -q net.ipv4.fib_multipath_hash_policy=1; ip -6 route replace default via fd00::1
        {SECOND_GATEWAY["resilient"]} table 9; ip rule add from {lab.vips[AF_INET]} table 9"""
    shell(lab, HOST, script)
    with contextlib.ExitStack() as stack:
        pairs = [stack.enter_context(players(lab, families=[AF_INET])) for _ in range(24)]
        shell(lab, "router", SILENT_GATEWAY)
        time.sleep(6)
        for _, udp in pairs:
            udp.settimeout(2)
            with served_or_refused():
                exchange(udp)


def test_a_client_that_resends_has_a_silent_gateway_found_in_seconds(lab: Lab) -> None:
    """With its usual timers, Linux alone would not ask that gateway for 20 s."""
    route_players_by_a_second_card(lab)
    with players(lab, families=[AF_INET]) as (tcp, udp):
        shell(lab, "router", SILENT_GATEWAY)
        tcp.settimeout(8)
        with pytest.raises(ConnectionResetError):
            exchange(tcp)
        with pytest.raises(ConnectionRefusedError):
            udp.recv(1)
    assert "does not answer" in fault(lab)


def test_a_gateway_that_only_stops_answering_arp_keeps_its_players(lab: Lab) -> None:
    route_players_by_a_second_card(lab)
    with players(lab, families=[AF_INET]) as (_, udp):
        shell(lab, "router", "sysctl -q net.ipv4.conf.second.arp_ignore=8")
        for _ in range(60):
            exchange(udp)
            time.sleep(0.1)
    assert fault(lab) == ""


@pytest.mark.xfail(strict=True, raises=SilenceError, reason="journal/no-way-back.md")
def test_known_issue_it_does_so_in_time(lab: Lab) -> None:
    route_players_by_a_second_card(lab)
    with players(lab, families=[AF_INET]) as (tcp, _):
        shell(lab, "router", SILENT_GATEWAY)
        tcp.send(b"move")
        if not select.select([tcp], [], [], 2)[0]:
            raise SilenceError
        with pytest.raises(ConnectionResetError):
            tcp.recv(1)


def test_a_host_whose_players_card_loses_carrier_closes_and_resets_them(lab: Lab) -> None:
    route_players_by_a_second_card(lab)
    with players(lab) as sockets:
        shell(lab, "router", "ip link set second down")
        stopwatch = Stopwatch()
        for player in sockets:
            player.settimeout(3)
            with pytest.raises((ConnectionResetError, ConnectionRefusedError)):
                readable([player], 1.7 - stopwatch.running_s)
                player.recv(1)
        assert stopwatch.running_s <= 2
    assert "eth1 has no carrier" in fault(lab)
    shell(lab, "router", "ip link set second up")
    wait_until(lambda: fault(lab) == "", "the fault ends")
    assert_served(lab)


@pytest.mark.parametrize(
    ("family", "gateway"), [(AF_INET, "198.19.9.1"), (AF_INET6, "fd09::1")], ids=["v4", "v6"]
)
@pytest.mark.parametrize("case", ["running", "restarting", "slow-gateway"])
def test_a_host_stays_open_once_its_carrier_is_back(lab: Lab, family: int, gateway: str, case: str) -> None:
    """Linux has sought the gateway while there was none, and would not ask again for a minute."""
    route_players_by_a_second_card(lab)
    shell(lab, HOST, f"sysctl -q net.ipv{4 if family == AF_INET else 6}.neigh.eth1.retrans_time_ms=60000")
    shell(lab, "router", "ip link set second down")
    wait_until(lambda: "no carrier" in (fault(lab) or ""), "the host closes")
    shell(lab, HOST, f"ip neighbour replace {gateway} dev eth1 use")
    assert "INCOMPLETE" in shell(lab, HOST, f"ip neighbour show {gateway}")
    if case == "slow-gateway":
        questions = "arp operation request" if family == AF_INET else "icmpv6 type nd-neighbor-solicit"
        rules = f"{questions} numgen inc mod 1000 < 2 drop"
        chain = f"type filter hook ingress device second priority 0; {rules};"
        shell(lab, "router", f"nft 'table netdev waking {{ chain c {{ {chain} }}; }}'")
    if case == "restarting":
        with lab.frozen(lab.backend(1, 0)):
            shell(lab, "router", "ip link set second up")
            restart_agent(lab)
    else:
        shell(lab, "router", "ip link set second up")
    wait_until(lambda: fault(lab) == "", "the fault ends")
    with players(lab) as sockets:
        for _ in for_a_while(2.5, every_s=0.05):
            assert fault(lab) == ""
            for player in sockets:
                exchange(player)
