"""A host changes under a UDP flow whose datagrams have been taking the short way of src/kernel/routine.h."""

import time
from collections.abc import Iterator
from socket import AF_INET, AF_INET6, SOCK_DGRAM, socket

import pytest
from harness import Lab, wait_until
from one_host import HOST, firewall, one_host_lab, shell

PORT = 7522
Ends = tuple[socket, socket]


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with one_host_lab(tmp_path_factory.mktemp("routine")) as running:
        yield running


def echo(player: socket, server: socket) -> None:
    player.send(b"move")
    server.sendto(*server.recvfrom(9))
    assert player.recv(9) == b"move"


def wait_for_kernel(lab: Lab, ends: Ends, echoes: int = 10) -> None:
    def count() -> int:
        time.sleep(0.05)  # The agent collects its kernel's counts every 10 ms.
        return int(lab.status(lab.backend(1, 0))["counters"]["kernel_packets"])

    def stays_there() -> bool:
        before = count()
        for _ in range(echoes):
            echo(*ends)
            time.sleep(0.01)
        return count() - before >= 2 * echoes

    wait_until(stays_there, "the kernel carries the flow")


@pytest.fixture(params=[AF_INET, AF_INET6])
def ends(lab: Lab, request: pytest.FixtureRequest) -> Iterator[Ends]:
    family = request.param
    with (
        lab.open(family, SOCK_DGRAM, place=HOST) as server,
        lab.connect(family, SOCK_DGRAM, port=PORT) as player,
    ):
        server.bind(("", PORT))
        wait_for_kernel(lab, (player, server))
        yield player, server


def test_the_forwarder_goes_on_hearing_that_its_tunnels_arrive(lab: Lab, ends: Ends) -> None:
    wait_for_kernel(lab, ends, echoes=80)


def test_a_server_may_connect_its_socket_late(lab: Lab, ends: Ends) -> None:
    """By a route of its own, so that the socket gets the host's address."""
    player, server = ends
    ip = "ip -4" if player.family == AF_INET else "ip -6"
    gateway = shell(lab, HOST, f"{ip} route show default").split()[2]
    route = f"{player.getsockname()[0]} via {gateway} dev eth0"
    shell(lab, HOST, f"{ip} route add {route}")
    server.connect(player.getsockname())
    assert server.getsockname()[0] != lab.vips[player.family]
    for _ in range(3):
        echo(player, server)
    shell(lab, HOST, f"{ip} route del {route}")


def test_drops_with_datagrams_between_them_do_not_add_up(lab: Lab, ends: Ends) -> None:
    """Five in a row would end the flow, if they took over a second."""
    player, server = ends
    with firewall(lab, HOST, "input", "udp length 9 drop"):
        for _ in range(16):
            player.send(b"x")
            time.sleep(0.1)
            echo(player, server)


def test_a_firewall_that_begins_to_drop_them_all_is_noticed(lab: Lab, ends: Ends) -> None:
    player, _ = ends
    with firewall(lab, HOST, "input", f"udp dport {PORT} drop"), pytest.raises(ConnectionRefusedError):
        wait_until(lambda: not player.send(b"move"), "the player is told")
