"""A UDP flow's datagrams keep their order, though some take the kernel and others the processes."""

import contextlib
import re
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import PROGRAM, SMALLEST_TOPOLOGY, TUN, Lab, wait_until
from one_host import FORWARDER, HOST, is_in_kernel, one_host_lab
from running_clock import Stopwatch

SO_RCVBUFFORCE = 33
SHORT, LONG, FRAGMENTED = 100, 1420, 4000
Ends = tuple[socket.socket, socket.socket]


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with one_host_lab(tmp_path_factory.mktemp("order")) as running:
        yield running


@contextlib.contextmanager
def open_flow(lab: Lab, family: int) -> Iterator[Ends]:
    with (
        lab.open(family, socket.SOCK_DGRAM, place=HOST) as server,
        lab.connect(family, socket.SOCK_DGRAM, port=7100) as client,
    ):
        wait_until(lambda: lab.status(lab.info["forwarders"][0])["hosts_accepting"] == 1, "the host is open")
        for end in (client, server):
            end.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
        server.bind((lab.vips[family], 7100))
        client.send(b"join")
        server.connect(server.recvfrom(9)[1])
        yield client, server


@contextlib.contextmanager
def flow_in_kernel(lab: Lab, family: int) -> Iterator[Ends]:
    with open_flow(lab, family) as (client, server):
        wait_until(lambda: is_in_kernel(lab, client, server), "the kernel carries the flow")
        yield client, server


def send(sender: socket.socket, sizes: list[int]) -> None:
    for number, size in enumerate(sizes):
        sender.send(bytes([number]) * size)


def assert_in_order(send_all: Callable[[], None], receiver: socket.socket, sizes: list[int]) -> None:
    """A hitch can change a flow's path, and with it the order. They are then sent once more."""

    def keep_order() -> bool:
        stopwatch = Stopwatch()
        send_all()
        came = [(datagram[0], len(datagram)) for datagram in [receiver.recv(9999) for _ in sizes]]
        assert (sorted(came) if stopwatch.met_hitch else came) == list(enumerate(sizes))
        return came == sorted(came)

    assert any(keep_order() for _ in range(5))


def assert_burst_in_order(sender: socket.socket, receiver: socket.socket, sizes: list[int]) -> None:
    assert_in_order(lambda: send(sender, sizes), receiver, sizes)


# The process that has the first datagram is paused, so the others would be sure to overtake it.
@pytest.mark.parametrize("family", [socket.AF_INET, socket.AF_INET6], ids=["v4", "v6"])
@pytest.mark.parametrize(
    ("paused", "is_reply", "size"),
    [
        ("forwarder", False, LONG),
        ("forwarder", False, FRAGMENTED),
        ("agent", False, LONG),
        ("agent", False, FRAGMENTED),
        ("agent", True, FRAGMENTED),
    ],
)
def test_short_datagrams_wait_for_a_long_one_and_then_return_to_the_kernel(
    lab: Lab, family: int, paused: str, is_reply: bool, size: int
) -> None:
    with open_flow(lab, family) as (client, server):
        sender, receiver = (server, client) if is_reply else (client, server)
        sizes = [size, SHORT, SHORT, SHORT]

        def send_in_a_pause() -> None:
            wait_until(lambda: is_in_kernel(lab, client, server), "the kernel carries the flow")
            with lab.frozen(lab.backend(1, 0) if paused == "agent" else lab.info["forwarders"][0]):
                for number, each in enumerate(sizes):
                    sender.send(bytes([number]) * each)
                    time.sleep(0.02)  # A forwarder that runs has the flow back in its kernel by the last.

        assert_in_order(send_in_a_pause, receiver, sizes)
        wait_until(lambda: is_in_kernel(lab, client, server), "the kernel carries the flow again")


@pytest.mark.parametrize("family", [socket.AF_INET, socket.AF_INET6], ids=["v4", "v6"])
def test_bursts_of_all_sizes_keep_their_order_both_ways(lab: Lab, family: int) -> None:
    sizes = [SHORT, LONG, LONG, SHORT, FRAGMENTED, SHORT, SHORT]
    with flow_in_kernel(lab, family) as (client, server):
        for sender, receiver in [(client, server), (server, client)] * 10:
            assert_burst_in_order(sender, receiver, sizes)
            time.sleep(0.04)


def test_a_forwarders_threads_keep_the_order_of_fragmented_datagrams(tmp_path: Path) -> None:
    with one_host_lab(tmp_path) as lab:
        forwarder = lab.info["forwarders"][0]
        lab.do("forwarder_crash", site=0, forwarder=0)
        wait_until(lambda: TUN not in lab.run(FORWARDER, "ip", "link"), "its device of one queue has gone")
        # The lab's links between sites know only one port of a forwarder, so the threads go without them.
        config = Path(forwarder["config"])
        text = re.sub(r"(?m)^wan_address = .*", "", config.read_text())
        config.write_text(re.sub(r"(?m)^(address = .*):\d+", r"\1:9100", text))
        lab.start(FORWARDER, PROGRAM, "forwarder", "--config", config, "--threads", 4)

        def is_ready(thread: int) -> bool:
            host, port = forwarder["admin"].rsplit(":", 1)
            with contextlib.suppress(subprocess.CalledProcessError):
                status = lab.status({"admin": f"{host}:{int(port) + thread}"})
                return (
                    status["announcement"] == "preferred" and status["seats_caught_up"] == status["seats"] > 0
                )
            return False

        wait_until(lambda: all(map(is_ready, range(4))), "the threads are ready")
        sizes = [FRAGMENTED, SHORT] * 10
        for family in (socket.AF_INET, socket.AF_INET6):
            with open_flow(lab, family) as (client, server):
                assert_burst_in_order(client, server, sizes)


@pytest.mark.parametrize("family", [socket.AF_INET, socket.AF_INET6], ids=["v4", "v6"])
def test_a_short_reply_waits_for_a_long_one_at_the_exit(tmp_path: Path, family: int) -> None:
    with (
        one_host_lab(tmp_path, SMALLEST_TOPOLOGY + 'replies = "forwarder"\n') as lab,
        open_flow(lab, family) as (client, server),
    ):
        own_exit = lab.info["forwarders"][1]

        def kernel_count() -> int:
            assert_burst_in_order(server, client, [SHORT])
            return lab.status(own_exit)["counters"]["kernel_packets"]

        def is_judged(sizes: list[int]) -> bool:
            before = kernel_count()
            wait_until(lambda: kernel_count() > before + 1, "the exit's kernel sends the replies on")
            with lab.frozen(own_exit):
                began = time.monotonic()
                for number, size in enumerate(sizes):
                    server.send(bytes([number]) * size)
                    time.sleep(0.02)
            came = [client.recv(9999)[0] for _ in sizes]
            if time.monotonic() - began > 0.12:  # The host may have turned to another exit.
                return False
            assert came == [0, 1, 2]
            return True

        wait_until(lambda: is_judged([1460, SHORT, SHORT]), "a pause is short enough")
        wait_until(lambda: is_judged([FRAGMENTED, SHORT, SHORT]), "a pause is short enough")
