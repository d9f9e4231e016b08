"""Hosts with block lists, peerings, tables from BGP and next-hop objects."""

import contextlib
import ipaddress
import time
from collections.abc import Iterator
from pathlib import Path
from socket import AF_INET

import pytest
from harness import Lab, wait_until
from one_host import (
    FORWARDER,
    HOST,
    add_second_card,
    assert_served,
    exchange,
    fault,
    one_host_lab,
    players,
    restart_agent,
    shell,
    wait_for_filter,
)

# They have no player, but most of the IPv4 addresses that a node looks up.
UNRELATED = ["0.0.0.0/1", "153.0.0.0/8", "2000::/16", "2001:8000::/19"]


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with one_host_lab(tmp_path) as running:
        yield running


def assert_undisturbed(lab: Lab, script: str) -> None:
    """It is run on the host and on the forwarder."""
    with players(lab) as sockets:
        for place in (HOST, FORWARDER):
            shell(lab, place, script)
        time.sleep(1.6)
        assert fault(lab) == ""
        assert lab.status(lab.info["forwarders"][0])["fault"] == ""
        for player in sockets:
            exchange(player)
    assert_served(lab)


def test_blackholes_for_unrelated_prefixes_close_nothing(lab: Lab) -> None:
    assert_undisturbed(lab, "\n".join(f"ip route add blackhole {prefix}" for prefix in UNRELATED))


def test_a_peering_moves_no_player_to_its_card(lab: Lab) -> None:
    script = """sysctl -q net.ipv4.conf.all.rp_filter=1
        ip link add peering up type veth peer far; ip link set far up
        ip address add 192.0.2.2/24 dev peering"""
    routes = "".join(f"\nip route add {prefix} via inet6 fe80::9 dev peering" for prefix in UNRELATED)
    assert_undisturbed(lab, script + routes + "\nsleep 0.5; ip link set far down")


@pytest.mark.parametrize("blocks", ["0 14 203", "0 $(seq 8 126) $(seq 128 223)"], ids=["few", "all"])
def test_a_table_from_bgp_may_lose_prefixes(lab: Lab, blocks: str) -> None:
    table = f"for n in {blocks}; do echo route add $n.0.0.0/$((n ? 8 : 5)) via 198.18.0.1; done"
    restart_agent(lab, f"{table} | ip -batch -; ip route delete default")
    with players(lab) as sockets:
        shell(lab, HOST, "ip route delete 0.0.0.0/5; ip route delete 14.0.0.0/8")
        time.sleep(1.6)
        assert fault(lab) == ""
        for player in sockets:
            exchange(player)
    with players(lab, families=[AF_INET]) as (tcp, _):
        shell(lab, HOST, "ip route delete 203.0.0.0/8")
        tcp.settimeout(3)
        with pytest.raises(ConnectionResetError):
            tcp.recv(1)


def test_both_uplinks_of_a_group_of_next_hop_objects_are_found(lab: Lab) -> None:
    """The second has no address. Each of 24 flows of either protocol has an even chance of either."""
    add_second_card(lab)
    script = """sysctl -q net.ipv4.nexthop_compat_mode=0 net.ipv4.fib_multipath_hash_policy=1
        ip nexthop add id 1 via 198.18.0.1 dev eth0; ip nexthop add id 2 via fe80::1 dev eth1
        ip nexthop add id 3 group 1/2; ip route replace default nhid 3"""
    shell(lab, HOST, script)
    wait_for_filter(lab, "eth1")
    with contextlib.ExitStack() as stack:
        for _ in range(24):
            stack.enter_context(players(lab, families=[AF_INET]))
    assert fault(lab) == ""
    shell(lab, HOST, "ip nexthop replace id 3 group 2; ip nexthop delete id 1")
    assert_served(lab, [AF_INET])
    shell(lab, HOST, "ip nexthop delete id 2")
    wait_until(lambda: "no default route for IPv4" in fault(lab), "the fault", patience_s=5)


def test_a_way_out_is_found_after_many_other_routes(lab: Lab, tmp_path: Path) -> None:
    add_second_card(lab)
    networks = (ipaddress.ip_address("100.0.0.0") + 256 * n for n in range(100_000))
    many = tmp_path / "routes"
    many.write_text("".join(f"route add {network}/24 via 198.18.0.1\n" for network in networks))
    script = f"""ip -batch {many}
        sysctl -q net.ipv4.nexthop_compat_mode=0
        ip nexthop add id 1 via fe80::1 dev eth1; ip route add 203.0.113.0/24 nhid 1"""
    shell(lab, HOST, script)
    wait_for_filter(lab, "eth1")
    assert_served(lab, [AF_INET])
