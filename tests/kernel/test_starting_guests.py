"""A guest makes sure that nobody else has its address before it uses it. The agent keeps asking for that."""

import json
import socket
from collections.abc import Iterator

import pytest
from echo_matches import Match, Player, backend_target, hand_over, matches_lab
from harness import Lab, readable, wait_until
from running_clock import rest
from strict_host import UDP, V4, V6, restart_agent, shell

ETH_P_ARP = 0x806


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("guests")) as running:
        yield running


def askers_of(listener: socket.socket, address: str) -> set[str]:
    """The senders' addresses in the ARP questions for it, from now until there have been five."""
    while readable([listener], 0):
        listener.recv(100)
    askers: list[str] = []
    while len(askers) < 5:
        if (packet := listener.recv(100))[24:28] == socket.inet_aton(address):
            askers.append(socket.inet_ntoa(packet[14:18]))
    return set(askers)


def test_no_arp_question_lays_claim_to_its_address(lab: Lab) -> None:
    """By RFC 5227, one from 0.0.0.0 does. Nor may the host go on naming an address that it has given up."""
    guest = Match(lab, 41)
    place = f"container 0 {guest.name}"
    with (
        backend_target(lab, guest.targets),
        lab.open(socket.AF_PACKET, UDP, socket.htons(ETH_P_ARP), place) as listener,
    ):
        assert askers_of(listener, "172.17.0.41") == {"172.17.0.1"}
        guest.shell("ip -4 address flush dev eth0")
        for upset in (lambda _: None, restart_agent, hand_over):
            upset(lab)
            assert askers_of(listener, "172.17.0.41") == {"172.17.0.1"}
        guest.shell("ip address add 172.17.0.41/24 dev eth0; ip route add default via 172.17.0.1")
        wait_until(lambda: Player(lab, UDP, 7441, V4).ask() == guest.name, "it serves again")

        shell(lab, "ip address delete 172.17.0.1/24 dev docker0; ip address add 172.17.0.99/24 dev docker0")
        rest(0.7)
        assert askers_of(listener, "172.17.0.41") == {"172.17.0.99"}


def test_nor_does_its_ipv6_address_count_as_a_duplicate(lab: Lab) -> None:
    def flags() -> set[str]:
        devices = json.loads(guest.shell("ip -json -6 address show eth0 scope global"))
        return set(devices[0]["addr_info"][0]) & {"tentative", "dadfailed"}

    guest = Match(lab, 42)
    with backend_target(lab, guest.targets[1:]):
        assert Player(lab, UDP, 7442, V6).ask() == guest.name
        script = """ip address delete fd17::42/64 dev eth0
            sysctl -q net.ipv6.conf.eth0.accept_dad=1 net.ipv6.conf.eth0.dad_transmits=3
            ip address add fd17::42/64 dev eth0"""
        guest.shell(script)
        assert flags() == {"tentative"}
        wait_until(lambda: flags() != {"tentative"}, "the guest has decided")
        assert flags() == set()
        wait_until(lambda: Player(lab, UDP, 7442, V6).ask() == guest.name, "it serves again")
