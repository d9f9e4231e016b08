"""The agent asks by ARP from an address of its host. A guest may ignore that, and a proxy may answer it."""

import socket
from collections.abc import Iterator

import pytest
from echo_matches import (
    TOLD,
    Match,
    Player,
    answers,
    backend_target,
    claim,
    hand_over,
    matches_lab,
    stations_file,
)
from harms import EndedError
from harness import Lab, readable, wait_until
from running_clock import rest, turns
from strict_host import TCP, UDP, V4, own_address, shell

OWN_SUBNET_ONLY = "sysctl -q net.ipv4.conf.all.arp_ignore=2"
ANSWERS_AT_ONCE = "sysctl -q net.ipv4.conf.eth0.proxy_arp=1 net.ipv4.neigh.eth0.proxy_delay=0"
LONGER_THAN_A_SILENCE_S = 2.5


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("picky")) as running:
        yield running


def join(guest: Match, port: int) -> list[Player]:
    """It is named only in IPv4, since its answers in IPv6 would show that it still sends."""
    claim(guest.lab, port, guest.targets[:1])
    players = [Player(guest.lab, kind, port) for kind in (UDP, TCP)]
    assert answers(players) == {guest.name}
    return players


def assert_served_until_it_vanishes(guest: Match, players: list[Player]) -> None:
    rest(LONGER_THAN_A_SILENCE_S)
    assert answers(players) == {guest.name}
    guest.crash()
    assert readable([players[1].socket], 2)
    assert answers(players) == {TOLD}


def with_no_subnet(lab: Lab, number: int) -> Match:
    """As a pod is that has a /32, and a permanent entry on its host."""
    guest = Match(lab, number)
    guest.shell(f"""{OWN_SUBNET_ONLY}; ip -4 address flush dev eth0
        ip address add 172.17.0.{number}/32 dev eth0; ip route add default via 172.17.0.1 dev eth0 onlink""")
    hardware_address = guest.shell("ip -brief link show eth0").split()[2]
    shell(lab, f"ip neighbour replace 172.17.0.{number} lladdr {hardware_address} dev docker0 nud permanent")
    return guest


def test_one_that_ignores_the_source_of_its_route_is_asked_from_its_own_subnet(lab: Lab) -> None:
    guest = Match(lab, 50)
    guest.shell(OWN_SUBNET_ONLY)
    shell(lab, f"ip route add 172.17.0.50 dev docker0 src {own_address(lab, V4)}")
    assert_served_until_it_vanishes(guest, join(guest, 7450))


def test_one_that_ignores_every_address_is_known_by_its_permanent_entry(lab: Lab) -> None:
    guest = with_no_subnet(lab, 51)
    players = join(guest, 7451)
    guest.wait_until_known()
    hand_over(lab)
    assert_served_until_it_vanishes(guest, players)


def test_an_entry_that_outlasts_it_counts_only_for_its_successor(lab: Lab) -> None:
    guest = with_no_subnet(lab, 57)
    with backend_target(lab, guest.targets[:1]):
        players = [Player(lab, kind, 7457) for kind in (UDP, TCP)]
        assert_served_until_it_vanishes(guest, players)
        successor = with_no_subnet(lab, 57)
        successor.shell("bash -c 'echo >/dev/udp/172.17.0.1/9'")  # So that the bridge knows its port.
        wait_until(lambda: Player(lab, UDP, 7457).ask() == successor.name, "its successor serves")


def test_so_is_one_that_has_answered_version_0_5_1(lab: Lab) -> None:
    """That asked from 0.0.0.0, and left a 1 where an answer now leaves a 2."""
    guest = with_no_subnet(lab, 52)
    guest.shell("sysctl -q net.ipv4.conf.all.arp_ignore=0")
    players = join(guest, 7452)
    guest.wait_until_known()
    with lab.agent_away(0, 0, 500):
        guest.shell(OWN_SUBNET_ONLY)
        stations = bytearray(stations_file(lab).read_bytes())
        sign = stations.index(socket.inet_aton("172.17.0.52")) + 19
        assert stations[sign] == 2
        stations[sign] = 1
        stations_file(lab).write_bytes(stations)
    lab.wait_for_agent(0, 0)
    assert_served_until_it_vanishes(guest, players)


def test_one_that_answers_is_missed_in_spite_of_its_permanent_entry(lab: Lab) -> None:
    guest = with_no_subnet(lab, 53)
    guest.shell("sysctl -q net.ipv4.conf.all.arp_ignore=0")
    players = join(guest, 7453)
    guest.wait_until_known()
    hand_over(lab)
    guest.shell("ip -4 address flush dev eth0")
    assert readable([players[1].socket], 4)
    assert answers(players) == {TOLD}


def behind_two_proxies(lab: Lab, last: int) -> tuple[Match, list[Match]]:
    """Its address ends in that number. Only the first proxy answers for it."""
    guest, proxies = Match(lab, last), [Match(lab, last + 1), Match(lab, last + 2)]
    shell(lab, f"ip link delete {guest.link}")
    for number, proxy in enumerate(proxies):
        proxy.shell(f"""sysctl -q net.ipv4.ip_forward=1
            ip link add name behind up type veth peer name way{number} netns {guest.server.pid}
            ip address add 169.254.{number}.1/24 dev behind
            ip route add 172.17.0.{last} via 169.254.{number}.2""")
        guest.shell(f"ip link set way{number} up; ip address add 169.254.{number}.2/24 dev way{number}")
    guest.shell(f"""sysctl -q net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.way1.rp_filter=0
        ip address add 172.17.0.{last}/32 dev way0
        ip route add default via 169.254.0.1 src 172.17.0.{last}""")
    proxies[0].shell(ANSWERS_AT_ONCE)
    return guest, proxies


def test_a_second_proxy_is_not_taken_for_a_successor(lab: Lab) -> None:
    """The first takes its time over a question to all. The second does not, and joins in later."""
    guest, proxies = behind_two_proxies(lab, 54)
    players = join(guest, 7454)
    guest.wait_until_known()
    proxies[0].shell("sysctl -q net.ipv4.neigh.eth0.proxy_delay=6000")
    proxies[1].shell(ANSWERS_AT_ONCE)
    loses_one = "type filter hook input priority 0; arp daddr ip 172.17.0.54 quota until 40 bytes drop;"
    proxies[0].shell(f"nft 'table arp lossy {{ chain c {{ {loses_one} }}; }}'")
    for _ in turns(LONGER_THAN_A_SILENCE_S, every_s=0.2):
        assert answers(players) == {guest.name}


@pytest.mark.xfail(strict=True, raises=EndedError, reason="docs/known-issues.md")
def test_known_issue_a_proxy_takes_over_from_a_dead_one(lab: Lab) -> None:
    guest, proxies = behind_two_proxies(lab, 60)
    player = join(guest, 7460)[0]
    guest.wait_until_known()
    proxies[1].shell(ANSWERS_AT_ONCE)
    guest.shell("ip route replace default via 169.254.1.1 src 172.17.0.60")
    proxies[0].crash()
    shell(lab, "ip neighbour flush 172.17.0.60")
    rest(LONGER_THAN_A_SILENCE_S)
    if player.ask() == TOLD:
        raise EndedError
