"""A game server's host whose way to its players is not one plain card with default routes."""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from socket import AF_INET, AF_INET6, SOCK_DGRAM

import pytest
from containers import start_container
from harness import (
    PROGRAM,
    SMALLEST_TOPOLOGY,
    Lab,
    assert_echoes,
    forget_neighbours,
    read_greeting,
    wait_until,
)
from hooks import needs_tcx
from one_host import (
    HOST,
    add_second_card,
    add_setting,
    assert_refused,
    assert_served,
    classify_first,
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
from running_clock import Stopwatch, rest


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with one_host_lab(tmp_path) as running:
        yield running


def move_uplink(lab: Lab, script: str) -> None:
    """The script makes the device `up0`, which gets the host's addresses and routes."""
    own6 = shell(lab, HOST, "ip -6 -brief address show eth0 scope global").split()[2]
    restart_agent(
        lab,
        f"""ip address flush dev eth0; ip -6 route flush dev eth0; tc qdisc delete dev eth0 clsact
        {script}
        ip address add {lab.backend(1, 0)["address"]}/16 dev up0; ip address add {own6} dev up0 nodad
        ip route add default via 198.18.0.1; ip route replace default via fd00::1""",
    )
    shell(lab, "router", forget_neighbours("sites"))


def test_players_packets_pass_the_nat_of_a_host_on_a_bridge(lab: Lab) -> None:
    if not Path("/proc/sys/net/bridge").exists():
        pytest.skip("this kernel has no br_netfilter")
    card = shell(lab, HOST, "ip -brief link show eth0").split()[2]
    move_uplink(
        lab,
        f"""ip link add up0 address {card} up type bridge mcast_snooping 0; ip link set eth0 master up0
        sysctl -q net.bridge.bridge-nf-call-iptables=1 net.bridge.bridge-nf-call-ip6tables=1""",
    )
    lab.serve_echo_in(start_container(lab, 1, 0, published=7001, port=7000))
    assert_served(lab, port=7001)


def test_a_host_on_a_vlan_of_a_card_with_an_address_is_served(lab: Lab) -> None:
    require_device_type("vlan id 100")
    index = shell(lab, HOST, "ip -oneline link show eth0").split("@if")[1].split(":")[0]
    cable = shell(lab, "router", f"ip -oneline link | grep ^{index}:").split()[1].split("@")[0]
    tagging = (
        f"ip link set {cable} nomaster; ip link add link {cable} tagged master sites up type vlan id 100"
    )
    shell(lab, "router", tagging)
    move_uplink(lab, "ip address add 10.9.9.2/24 dev eth0; ip link add link eth0 up0 up type vlan id 100")
    assert_served(lab)


def test_no_reply_leaves_by_the_card_beneath_a_macvlan(lab: Lab) -> None:
    require_device_type("macvlan")
    move_uplink(lab, "ip address add 10.9.9.2/24 dev eth0; ip link add link eth0 up0 up type macvlan")
    with players(lab, families=[AF_INET]) as (_, busy):
        for _ in range(30):
            with lab.open(AF_INET) as tcp:
                tcp.setblocking(False)
                tcp.connect_ex((lab.vips[AF_INET], 7000))
                for _ in range(3):
                    exchange(busy)
        assert busy.getsockname()[0] not in shell(lab, HOST, "ip neighbour show dev eth0")


def test_replies_keep_to_the_route_that_a_mark_has_chosen(lab: Lab) -> None:
    add_second_card(lab)
    marking = "type route hook output priority mangle; th sport 7000 meta mark set 9;"
    script = f"""ip address add 198.19.9.2/24 dev eth1
        ip route add default via 198.19.9.1 table 9; ip rule add fwmark 9 table 9
        nft 'table ip marks {{ chain out {{ {marking} }}; }}'"""
    shell(lab, HOST, script)
    wait_for_filter(lab, "eth1")
    assert_served(lab, [AF_INET])


def test_replies_by_a_device_with_no_address_are_seen(lab: Lab) -> None:
    add_second_card(lab)
    shell(lab, HOST, "ip route add 203.0.113.0/24 via inet6 fe80::1 dev eth1")
    wait_for_filter(lab, "eth1")
    assert_served(lab, [AF_INET])
    with lab.connect(AF_INET) as tcp:
        read_greeting(tcp)
        assert_echoes(tcp, 3 << 20)


@needs_tcx
@pytest.mark.parametrize("port", [7000, 65535])
def test_an_earlier_filter_for_a_services_port_does_no_harm(lab: Lab, port: int) -> None:
    assert_served(lab)
    classify_first(lab, port)
    rest(1)
    with lab.knock(AF_INET, SOCK_DGRAM) as udp, served_or_refused():
        udp.settimeout(2)
        exchange(udp)
    assert_served(lab)


def add_five_ways_out(lab: Lab) -> None:
    add = """ip link add br$n up type bridge; ip address add 172.20.$n.1/24 dev br$n
        ip route add 172.21.$n.0/24 via 172.20.$n.2"""
    shell(lab, HOST, f"for n in 1 2 3; do {add}; done")
    add_second_card(lab)
    shell(lab, HOST, "ip address add 198.19.9.2/24 dev eth1; ip route add 203.0.113.0/24 via 198.19.9.1")
    wait_for_filter(lab, "eth1")
    assert_served(lab, [AF_INET])


@needs_tcx
def test_nor_does_one_on_a_fifth_way_out(lab: Lab) -> None:
    add_five_ways_out(lab)
    classify_first(lab, 7000, "eth1")
    rest(1)
    assert_served(lab, [AF_INET])


@needs_tcx
def test_nor_does_one_on_each_of_them(lab: Lab) -> None:
    add_five_ways_out(lab)
    for device in ("eth0", "br1", "br2", "br3", "eth1"):
        classify_first(lab, 7000, device)
    rest(1)
    assert fault(lab) == ""
    assert_served(lab, [AF_INET])


@needs_tcx
def test_one_of_the_agents_own_priority_is_overtaken(lab: Lab) -> None:
    add_five_ways_out(lab)
    for device in ("eth0", "br1", "br2", "br3"):
        classify_first(lab, 7000, device)
    shell(lab, HOST, "tc qdisc replace dev eth1 clsact")
    source_port_is_7000 = "4,40 0 0 34,21 0 1 7000,6 0 0 1,6 0 0 0"
    shell(lab, HOST, f"tc filter add dev eth1 egress priority 1 bpf bytecode '{source_port_is_7000}'")
    rest(1)
    assert fault(lab) == ""
    assert_served(lab, [AF_INET])


def test_the_hosts_own_connections_never_come_from_the_anycast_address(lab: Lab) -> None:
    gateway = shell(lab, "router", "ip -6 -brief address show sites scope link").split()[2].split("/")[0]
    script = f"""ip -6 address flush dev eth0 scope global; ip address add 2001:db8:200::5/128 dev lo nodad
        ip -6 route replace default via {gateway} dev eth0"""
    shell(lab, HOST, script)
    for to in ("2001:db8:1::2", "2001:db8:200:1::9", "fd00::1"):
        assert " src 2001:db8:200::5 " in shell(lab, HOST, f"ip -6 route get {to}")


def test_losing_the_ipv6_route_ends_only_the_ipv6_players(lab: Lab) -> None:
    with players(lab) as (tcp4, udp4, tcp6, udp6):
        shell(lab, HOST, "ip -6 route delete default")
        stopwatch = Stopwatch()
        with pytest.raises(ConnectionResetError):
            tcp6.recv(1)
        with pytest.raises(ConnectionRefusedError):
            udp6.recv(1)
        assert stopwatch.running_s <= 2
        restart_agent(lab)
        assert "no default route for IPv6" in fault(lab)
        time.sleep(2)
        exchange(tcp4)
        exchange(udp4)
        with pytest.raises(ConnectionRefusedError):
            lab.knock(AF_INET6)


def test_a_host_with_only_a_route_to_some_players_serves_them_and_refuses_the_others(lab: Lab) -> None:
    with lab.connect(AF_INET6, SOCK_DGRAM) as known:
        route = f"ip route add {known.getsockname()[0]} via fd00::1"
    restart_agent(lab, f"ip -6 route delete default; {route}")
    assert fault(lab) == ""
    assert_served(lab)
    with pytest.raises(ConnectionRefusedError):
        lab.knock(AF_INET6, place="nat-client")


def test_a_host_with_no_gateway_serves_the_players_on_its_link(lab: Lab) -> None:
    shell(lab, "router", "sysctl -q net.ipv4.conf.sites.proxy_arp=1 net.ipv4.neigh.sites.proxy_delay=0")
    restart_agent(
        lab, "ip route delete default; ip -6 route delete default; ip route add 203.0.113.0/24 dev eth0"
    )
    assert fault(lab) == ""
    assert_served(lab, [AF_INET])


def test_so_does_one_that_has_a_default_route_for_the_other_family(lab: Lab) -> None:
    shell(lab, "router", "sysctl -q net.ipv4.conf.sites.proxy_arp=1 net.ipv4.neigh.sites.proxy_delay=0")
    restart_agent(lab, "ip route delete default; ip route add 203.0.113.0/24 dev eth0")
    assert fault(lab) == ""
    assert_served(lab)


def route_one_ipv4_player(lab: Lab, script: str = "") -> None:
    add_second_card(lab)
    shell(lab, "router", "sysctl -q net.ipv4.conf.second.proxy_arp=1 net.ipv4.neigh.second.proxy_delay=0")
    with lab.connect(AF_INET, SOCK_DGRAM) as known:
        route = f"ip route add {known.getsockname()[0]} dev eth1"
    restart_agent(lab, f"ip route delete default; {route}; {script}")


def test_a_host_with_a_route_for_each_player_serves_them(lab: Lab) -> None:
    route_one_ipv4_player(lab, "ip -6 route delete default")
    assert fault(lab) == ""
    assert_served(lab, [AF_INET])


def test_a_route_for_each_player_serves_beside_the_other_familys_default(lab: Lab) -> None:
    route_one_ipv4_player(lab)
    assert fault(lab) == ""
    assert_served(lab, [AF_INET])


def test_so_it_does_on_a_host_that_forwards_if_its_uplink_is_named(lab: Lab) -> None:
    """Its routes otherwise look like those that lead to containers."""
    add_setting(lab, 'uplink = "eth1"')
    route_one_ipv4_player(lab, "sysctl -q net.ipv4.ip_forward=1")
    assert fault(lab) == ""
    assert_served(lab, [AF_INET])


def test_an_uplink_that_is_named_but_missing_is_a_fault(lab: Lab) -> None:
    add_setting(lab, 'uplink = "eth7"')
    restart_agent(lab)
    assert "`servers.uplink` is eth7" in fault(lab)
    assert_refused(lab)


def test_a_containers_route_hides_no_missing_default(lab: Lab) -> None:
    add_second_card(lab)
    restart_agent(lab, "ip -6 route delete default; ip route add fd17::2 dev eth1")
    assert "no default route for IPv6" in fault(lab)


def test_beside_another_fault_a_route_that_is_away_briefly_resets_nobody(lab: Lab) -> None:
    with players(lab, families=[AF_INET]) as sockets:
        shell(lab, HOST, "ip -6 route delete default")
        for _ in range(6):
            time.sleep(0.7)
            shell(lab, HOST, "ip route delete default; sleep 0.5; ip route add default via 198.18.0.1")
        time.sleep(0.5)
        for player in sockets:
            exchange(player)


def test_a_host_that_never_had_a_default_resets_whom_it_cannot_reach(lab: Lab) -> None:
    script = "ip route delete default; ip -6 route delete default; ip route add 203.0.113.0/24 via 198.18.0.1"
    restart_agent(lab, script)
    with players(lab, families=[AF_INET]) as (tcp, _):
        shell(lab, HOST, "ip route delete 203.0.113.0/24")
        tcp.settimeout(3)
        with served_or_refused(), pytest.raises(ConnectionResetError):
            exchange(tcp)


def test_a_home_with_no_way_back_has_its_clients_reset_by_another_forwarder(tmp_path: Path) -> None:
    topology = SMALLEST_TOPOLOGY.replace("forwarders_per_site = 1", "forwarders_per_site = 2")
    with one_host_lab(tmp_path, topology) as lab, contextlib.ExitStack() as stack:
        shell(lab, "forwarder 0 1", "ip -6 route delete default")
        wait_until(lambda: lab.status(lab.info["forwarders"][1])["fault"], "it has a fault")
        crowd = [stack.enter_context(lab.connect(AF_INET6)) for _ in range(20)]
        for player in crowd:
            read_greeting(player)
        lab.do("backend_crash", site=1, backend=0)
        for player in crowd[::2]:
            player.send(b"move")
        for player in crowd:
            player.settimeout(2)
            with pytest.raises(ConnectionResetError):
                player.recv(1)


def test_a_successor_with_another_uplink_is_refused(lab: Lab) -> None:
    add_setting(lab, "uplink = 'eht0'")
    file = lab.backend(1, 0)["config"]
    successor = lab.start(HOST, PROGRAM, "agent", "--config", file, "--take-over", stderr=subprocess.STDOUT)
    assert "servers: differs from the running node's" in successor.communicate(timeout=30)[0]
    assert_served(lab)
