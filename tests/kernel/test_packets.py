"""Ordinary awkward packets, through TUN devices on both forwarders and agents."""

import json
import os
import socket
import time

import pytest
from harness import (
    BACKENDS,
    ECHO_PORT,
    TUN,
    BgpLab,
    assert_echoes,
    read_greeting,
    receive_exactly,
    wait_until,
)
from newcomers import Tries
from running_clock import Stopwatch
from scapy.layers.inet import IP, TCP, UDP, fragment
from scapy.layers.inet6 import IPv6, IPv6ExtHdrFragment, fragment6

V4, V6 = socket.AF_INET, socket.AF_INET6
both_families = pytest.mark.parametrize("family", [V4, V6], ids=["v4", "v6"])

TCPI_OPT_ECN = 8
TCPI_OPT_SYN_DATA = 32
TCP_REPAIR, TCP_REPAIR_QUEUE, TCP_QUEUE_SEQ = 19, 20, 21
TCP_RECV_QUEUE, TCP_SEND_QUEUE = 1, 2
PADDING_HEADER = bytes([0, 0, 1, 4, 0, 0, 0, 0])


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with BgpLab(tmp_path_factory.mktemp("packets")) as running:
        for site, number in BACKENDS:
            # Hosts behind one address must share the key of their Fast Open cookies.
            settings = ["net.ipv4.tcp_fastopen=3", "net.ipv4.tcp_fastopen_key=1-2-3-4"]
            running.run(f"backend {site} {number}", "sysctl", *settings)
        running.run("client", "sysctl", "net.ipv4.tcp_ecn=1")
        running.serve_echo()
        yield running


def tcp_options(connection):
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[5]


def exchange(udp, data):
    udp.send(data)
    return udp.recv(65536)


@both_families
def test_a_wildcard_server_sees_the_players_own_address(lab, family):
    with lab.connect(family) as tcp, lab.connect(family, socket.SOCK_DGRAM) as udp:
        for client, seen in ((tcp, read_greeting(tcp)), (udp, json.loads(exchange(udp, b"who")))):
            assert (seen["address"], seen["port"]) == client.getsockname()[:2]


@both_families
def test_a_port_with_no_server_refuses(lab, family):
    with lab.open(family) as tcp, pytest.raises(ConnectionRefusedError):
        tcp.connect((lab.vips[family], 9))
    with lab.knock(family, socket.SOCK_DGRAM, port=9) as udp, pytest.raises(ConnectionRefusedError):
        exchange(udp, b"anyone?")


@both_families
@pytest.mark.parametrize("size", [56, 1452, 4000])
def test_ping_is_answered(lab, family, size):
    assert " 1 received" in lab.run("client", "ping", "-n", "-c", 1, "-W", 5, "-s", size, lab.vips[family])


@both_families
def test_udp_of_every_size_around_the_mtu_and_far_beyond(lab, family):
    with lab.connect(family, socket.SOCK_DGRAM) as udp:
        for size in [0, 1, 3000, 9000, 60000]:
            assert exchange(udp, data := os.urandom(size)) == data
        sent = [os.urandom(size) for size in range(1300, 1510)]
        for first in range(0, len(sent), 15):
            burst = sent[first : first + 15]
            for data in burst:
                udp.send(data)
            assert sorted(udp.recv(65536) for _ in burst) == sorted(burst)


@both_families
@pytest.mark.parametrize("opens_the_flow", [True, False], ids=["first", "later"])
def test_fragments_in_reverse_order_arrive(lab, family, opens_the_flow):
    with lab.connect(family, socket.SOCK_DGRAM) as udp, lab.open(family, socket.SOCK_RAW, 255) as raw:
        if not opens_the_flow:
            exchange(udp, b"hello")
        address, port = udp.getsockname()[:2]
        datagram = UDP(sport=port, dport=ECHO_PORT) / (data := os.urandom(4000))
        if family == V4:
            pieces = fragment(IP(src=address, dst=lab.vips[V4], id=port) / datagram, 600)
        else:
            pieces = fragment6(
                IPv6(src=address, dst=lab.vips[V6]) / IPv6ExtHdrFragment(id=port) / datagram, 1280
            )
        for piece in reversed(pieces):
            raw.sendto(bytes(piece), (lab.vips[family], 0))
        assert udp.recv(65536) == data


@both_families
def test_a_stream_of_full_size_segments(lab, family):
    with lab.connect(family) as tcp:
        read_greeting(tcp)
        assert_echoes(tcp, 4 << 20)


def passages(lab, server):
    """Packets in and out, as the server's gate saw them and as its kernel did."""
    gate = lab.status(lab.backend(server["site"], server["number"]))["counters"]
    shown = lab.run(
        f"backend {server['site']} {server['number']}", "ip", "-json", "-stats", "link", "show", TUN
    )
    device = json.loads(shown)[0]["stats64"]
    return gate["delivered_packets"], gate["reply_packets"], device["rx"]["packets"], device["tx"]["packets"]


@both_families
def test_the_gate_sees_every_segment_and_the_kernel_far_fewer(lab, family):
    size = 8 << 20

    def is_joined() -> bool:
        """A hitch loses segments, and those that follow a gap or a small window come singly."""
        stopwatch = Stopwatch()
        with lab.connect(family) as tcp:
            server = read_greeting(tcp)
            before = passages(lab, server)
            assert_echoes(tcp, size)
            delivered, replied, written, read = (
                b - a for a, b in zip(before, passages(lab, server), strict=True)
            )
        print(f"{delivered=} {written=} {replied=} {read=}")
        assert min(delivered, replied) > size / 1500
        joined = written < delivered / 2 and read < replied / 2
        assert joined or stopwatch.met_hitch
        return joined

    assert any(is_joined() for _ in range(5))


def take_over_numbers(connection):
    """The next sequence numbers to send and to receive. From now on the socket is silent."""
    connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    for queue in (TCP_SEND_QUEUE, TCP_RECV_QUEUE):
        connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR_QUEUE, queue)
        yield connection.getsockopt(socket.IPPROTO_TCP, TCP_QUEUE_SEQ) % 2**32


@both_families
def test_a_damaged_segment_is_not_mended_by_joining(lab, family):
    def checksum_errors():
        shown = lab.run(f"backend {server['site']} {server['number']}", "nstat", "-aszj", "TcpInCsumErrors")
        return json.loads(shown)["kernel"]["TcpInCsumErrors"]

    with lab.connect(family) as tcp, lab.open(family, socket.SOCK_RAW, 255) as raw:
        server = read_greeting(tcp)
        before = checksum_errors()
        seq, ack = take_over_numbers(tcp)
        address, port = tcp.getsockname()[:2]
        ip = (
            IP(src=address, dst=lab.vips[V4], flags="DF")
            if family == V4
            else IPv6(src=address, dst=lab.vips[V6])
        )
        headers = [
            TCP(sport=port, dport=ECHO_PORT, seq=(seq + 500 * n) % 2**32, ack=ack, flags="A")
            for n in range(40)
        ]
        segments = [bytearray(bytes(ip / header / os.urandom(500))) for header in headers]
        for segment in segments[2::4]:
            segment[-1] ^= 1
        for segment in segments:
            raw.sendto(segment, (lab.vips[family], 0))
        wait_until(lambda: checksum_errors() == before + 10, "the server's kernel finds each damaged segment")


@both_families
def test_too_big_from_a_narrow_path_reaches_the_server(lab, family):
    with lab.connect(family, place="nat-client") as tcp:
        server = read_greeting(tcp)
        narrow = [tcp.getsockname()[0], "dev", "inner", "mtu", "lock", 1280]
        lab.run("nat-router", "ip", "route", "replace", *narrow)
        assert_echoes(tcp, 200_000)
    lookup = ["ip", "route", "get", server["address"], "from", lab.vips[family]]
    learned = [(site, n) for site, n in BACKENDS if "mtu 1280" in lab.run(f"backend {site} {n}", *lookup)]
    assert learned == [(server["site"], server["number"])]


@pytest.mark.parametrize("kind", [socket.SOCK_STREAM, socket.SOCK_DGRAM], ids=["tcp", "udp"])
@pytest.mark.parametrize(
    ("family", "level", "option", "value"),
    [
        (V4, socket.IPPROTO_IP, socket.IP_OPTIONS, bytes([1] * 8)),
        (V4, socket.IPPROTO_IP, socket.IP_OPTIONS, bytes([7, 39, 4] + [0] * 37)),
        (V6, socket.IPPROTO_IPV6, socket.IPV6_HOPOPTS, PADDING_HEADER),
        (V6, socket.IPPROTO_IPV6, socket.IPV6_DSTOPTS, PADDING_HEADER),
    ],
    ids=["padding", "record-route", "hop-by-hop", "destination"],
)
def test_options_and_extension_headers(lab, kind, family, level, option, value):
    with lab.open(family, kind) as client:
        client.setsockopt(level, option, value)
        client.join((lab.vips[family], ECHO_PORT))
        if kind == socket.SOCK_STREAM:
            read_greeting(client)
        assert_echoes(client, 50_000 if kind == socket.SOCK_STREAM else 1000)


@both_families
def test_ecn_is_negotiated_and_a_congestion_mark_arrives(lab, family):
    with lab.connect(family) as tcp, lab.connect(family, socket.SOCK_DGRAM) as udp:
        read_greeting(tcp)
        assert_echoes(tcp, 10_000)
        assert tcp_options(tcp) & TCPI_OPT_ECN
        option = (
            (socket.IPPROTO_IP, socket.IP_TOS) if family == V4 else (socket.IPPROTO_IPV6, socket.IPV6_TCLASS)
        )
        udp.setsockopt(*option, 3)
        assert json.loads(exchange(udp, b"who"))["tos"] == 3


@both_families
def test_fast_open_carries_data_in_the_syn(lab, family):
    def options_of_a_connection() -> int:
        with lab.open(family) as tcp:
            tcp.setblocking(False)  # A blocking call sends its data twice if the process is stopped in it.
            try:
                sent = tcp.sendto(b"early", socket.MSG_FASTOPEN, (lab.vips[family], ECHO_PORT))
            except BlockingIOError:
                sent = 0
            tcp.settimeout(10)
            try:
                read_greeting(tcp)
            except ConnectionRefusedError:
                return 0
            tcp.sendall(b"early"[sent:])
            assert receive_exactly(tcp, 5) == b"early"
            assert_echoes(tcp, 10_000)
            return tcp_options(tcp)

    tries = Tries()
    options_of_a_connection()  # To get the cookie.
    while not options_of_a_connection() & TCPI_OPT_SYN_DATA:
        assert tries.allow_another()


@both_families
def test_a_half_closed_connection_still_receives(lab, family):
    with lab.connect(family) as tcp:
        read_greeting(tcp)
        # A small window makes the rest of the echo depend on ACKs that follow the FIN.
        tcp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        tcp.sendall(data := os.urandom(150_000))
        tcp.shutdown(socket.SHUT_WR)
        time.sleep(0.3)
        assert receive_exactly(tcp, len(data) + 3) == data + b"bye"
        assert tcp.recv(1) == b""
