"""UDP players behind one address try a closed port. Linux sends them all one error a second."""

import time
from pathlib import Path
from socket import AF_INET, AF_INET6, SOCK_DGRAM

from harness import wait_until
from one_host import HOST, SMALLEST_TOPOLOGY, one_host_lab
from running_clock import Stopwatch

PORT = 7550
CONSOLES = 8  # Of each family.
CLOSED_FOR_S = 30  # With a time-out of 1 s, a hold ends after about 23 s, and so only once.
TOLD_WITHIN_S = 10
SPARE_S = 10  # Until a hold could have ended twice.


def test_their_flows_end_and_one_that_a_silent_socket_hears_does_not(tmp_path: Path) -> None:
    """Each flow that ends is opened again by its next datagram, and could then reach another host."""
    topology = SMALLEST_TOPOLOGY + "udp_timeout_ms = 1000\n"
    with one_host_lab(tmp_path, topology) as lab, lab.open(AF_INET, SOCK_DGRAM, place=HOST) as server:
        server.bind(("", PORT))
        heard = lab.connect(AF_INET, SOCK_DGRAM, port=PORT)
        heard.send(b"join")
        server.connect(server.recvfrom(10)[1])
        consoles = [lab.knock(family, SOCK_DGRAM, port=PORT) for family in [AF_INET, AF_INET6] * CONSOLES]
        untold = set(consoles)
        stopwatch, expected = Stopwatch(), 1 + 2 * len(consoles)

        def opened() -> int:
            return lab.status(lab.backend(1, 0))["counters"]["opened_connections"]

        def take_a_turn() -> None:
            for console in consoles:
                try:
                    console.send(b"join")
                except ConnectionRefusedError:
                    untold.discard(console)
            heard.send(b"move")
            assert server.recv(10) == b"move"
            time.sleep(0.25)

        for turn in range(4 * CLOSED_FOR_S):
            assert turn < 4 * TOLD_WITHIN_S or not untold
            take_a_turn()
        if stopwatch.met_hitch:  # It can put a flow's end off.
            wait_until(lambda: take_a_turn() or opened() >= expected, "each has ended", stopwatch.stood_s)
        assert opened() == expected or stopwatch.stood_s > SPARE_S
