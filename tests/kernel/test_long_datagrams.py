"""Datagrams that must be split on their way, and have IP options or extension headers."""

import os
import socket
from collections.abc import Iterator

import pytest
from harness import Lab, let_nodes_look, readable
from strict_host import HOST, UDP, V4, V6, nat_rules, shell, strict_host_lab

BOX = "container 0 0"
PADDING_HEADER = bytes([0, 0, 1, 4, 0, 0, 0, 0])
SIZES = (100, 1400, 3000, 9000, 16000, 32768, 60000)
OPTIONS = {
    "padding": (V4, (socket.IPPROTO_IP, socket.IP_OPTIONS, bytes([1] * 8))),
    "record-route": (V4, (socket.IPPROTO_IP, socket.IP_OPTIONS, bytes([7, 39, 4] + [0] * 37))),
    "hop-by-hop": (V6, (socket.IPPROTO_IPV6, socket.IPV6_HOPOPTS, PADDING_HEADER)),
    "destination": (V6, (socket.IPPROTO_IPV6, socket.IPV6_DSTOPTS, PADDING_HEADER)),
}


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    to_box = "udp dport 7141 dnat ip to 172.17.0.2:7142; udp dport 7141 dnat ip6 to [fd17::2]:7142"
    with strict_host_lab(tmp_path_factory.mktemp("long")) as running, nat_rules(running, to_box):
        yield running


def echo(client: socket.socket, server: socket.socket, size: int) -> None:
    client.send(data := os.urandom(size))
    got, player = server.recvfrom(65536)
    assert got == data
    server.sendto(data, player)
    assert client.recv(65536) == data


@pytest.mark.parametrize("name", OPTIONS)
@pytest.mark.parametrize("sender", ["client", "server"])
@pytest.mark.parametrize(
    ("place", "port", "inner"), [(HOST, 7140, 7140), (BOX, 7141, 7142)], ids=["host", "container"]
)
def test_every_size_arrives(lab: Lab, place: str, port: int, inner: int, sender: str, name: str) -> None:
    family, option = OPTIONS[name]
    with lab.open(family, UDP, place=place) as server, lab.connect(family, UDP, port=port) as client:
        server.bind(("", inner))
        (client if sender == "client" else server).setsockopt(*option)
        for size in SIZES:
            echo(client, server, size)


@pytest.mark.parametrize("name", ["hop-by-hop", "destination"])
def test_one_that_its_client_has_split_for_a_narrow_container_arrives(lab: Lab, name: str) -> None:
    """Joined, it would pass for one that is too big for that link."""
    shell(lab, "ip link set docker0 mtu 1300")
    try:
        with lab.open(V6, UDP, place=BOX) as server, lab.connect(V6, UDP, port=7141) as client:
            server.bind(("", 7142))
            client.setsockopt(*OPTIONS[name][1])
            let_nodes_look()
            client.send(bytes(1400))
            with pytest.raises(OSError, match="too long"):
                client.recv(1)
            for size in (1250, 1400):
                echo(client, server, size)
    finally:
        shell(lab, "ip link set docker0 mtu 1500")
        shell(lab, "ip -6 route flush cache", "client")


def test_a_first_datagram_that_is_too_big_for_a_container_draws_no_other_error(lab: Lab) -> None:
    shell(lab, "ip link set docker0 mtu 1300")
    try:
        with lab.open(V6, UDP, place=BOX) as server, lab.connect(V6, UDP, port=7141) as client:
            server.bind(("", 7142))
            let_nodes_look()
            client.send(bytes(1350))
            with pytest.raises(OSError, match="too long"):
                client.recv(1)
            assert not readable([client], 3)
            echo(client, server, 100)
    finally:
        shell(lab, "ip link set docker0 mtu 1500")
        shell(lab, "ip -6 route flush cache", "client")
