"""More UDP flows than the kernel's maps hold."""

import collections
import contextlib
import socket
import struct
from collections.abc import Iterator
from socket import AF_INET, SOCK_DGRAM

import pytest
from harness import Lab, readable, wait_until
from one_host import HOST, one_host_lab
from running_clock import Stopwatch


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with one_host_lab(tmp_path_factory.mktemp("many_flows")) as running:
        yield running


def receive_round(server: socket.socket, port: int, senders: int) -> list[tuple[bytes, tuple[str, int]]]:
    """Until so many addresses have been heard from `port`. A busy fabric may deliver a datagram twice."""
    received, heard = [], set()
    while len(heard) < senders:
        data, peer = server.recvfrom(100)
        received.append((data, peer))
        if peer[1] == port:
            heard.add(peer)
    return received


def test_with_more_udp_flows_than_the_kernel_remembers_a_fresh_answer_has_the_right_source(lab: Lab) -> None:
    buffer_force, packet_info = 33, 8
    from_each = [
        [(socket.IPPROTO_IP, packet_info, struct.pack("i4s4s", 0, bytes([203, 0, 113, host]), bytes(4)))]
        for host in range(3, 253)
    ]
    service, sources = (lab.vips[AF_INET], 7200), collections.Counter()
    stopwatch = Stopwatch()
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(lab.inside(HOST, lambda: socket.socket(AF_INET, SOCK_DGRAM)))
        crowd = lab.inside("client", lambda: [socket.socket(AF_INET, SOCK_DGRAM) for _ in range(560)])
        for each in (server, *map(stack.enter_context, crowd)):
            each.setsockopt(socket.SOL_SOCKET, buffer_force, 1 << 22)
            each.bind(("", service[1] if each is server else 0))
            each.settimeout(1)
        resting = stack.enter_context(lab.open(AF_INET, SOCK_DGRAM))
        wait_until(lambda: resting.sendto(b"join", service) and readable([server], 1), "it has joined")
        resting_at = server.recvfrom(10)[1]
        for player in [player for player in crowd for _ in range(3)] + crowd * 3:
            for source in from_each:
                player.sendmsg([b"move"], source, 0, service)
            assert stopwatch.running_s < 150
            with contextlib.suppress(TimeoutError):
                for data, peer in receive_round(server, player.getsockname()[1], len(from_each)):
                    server.sendto(data, peer)
                sources.update(player.recvfrom(10)[1][0] for _ in from_each)
        server.sendto(b"match found", resting_at)
        assert resting.recvfrom(100) == (b"match found", service)
    assert set(sources) == {service[0]}
    assert sources.total() > 500_000
