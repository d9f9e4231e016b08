"""Consoles keep their port from one match to the next, while the kernels carry their flows."""

import contextlib
import itertools
import socket
import sys
import time
from pathlib import Path
from socket import AF_INET, AF_INET6, SOCK_DGRAM

from harness import ECHO_PORT, SMALLEST_TOPOLOGY, BgpLab, Lab, readable, wait_until
from running_clock import Stopwatch
from test_phones import server_id
from test_services import apply

SERVICES = """
[[service]]
name = "game"
addresses = {addresses}
protocols = ["udp"]
ports = [{port}]
affinity = {{ offset = 0, length = 8 }}
"""
NOBODY = bytes(8)
LINGER_S = 15  # No datagram is later than this.
# It answers every datagram, whatever that names, and signs the answer.
SERVER = """
import select, socket, sys
servers = [socket.socket(family, socket.SOCK_DGRAM) for family in (socket.AF_INET, socket.AF_INET6)]
servers[1].setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
for server in servers:
    server.bind(("", int(sys.argv[1])))
print("ready", flush=True)
while True:
    for server in select.select(servers, [], [])[0]:
        data, peer = server.recvfrom(99)
        server.sendto(data + bytes.fromhex(sys.argv[2]), peer)
"""


class Console:
    def __init__(self, lab: Lab, family: socket.AddressFamily) -> None:
        self.socket = lab.connect(family, SOCK_DGRAM)
        self.numbers = itertools.count()
        self.first_server = b""
        self.changed_at = 0.0

    def is_answered(self, server: bytes, *late: bytes) -> bool:
        """It sends once to the server, behind the late datagrams of earlier matches."""
        for name in late:
            if name != NOBODY or time.monotonic() < self.changed_at + LINGER_S:
                self.socket.send(name + b"late")
        self.socket.send(sent := server + next(self.numbers).to_bytes(4, "big"))
        while readable([self.socket], 0.05):
            answer = self.socket.recv(99)
            named, signer = answer[:8], answer[-8:]
            self.first_server = self.first_server or signer
            assert signer == (self.first_server if named == NOBODY else named)
            if answer.startswith(sent):
                return True
        return False

    def join(self, server: bytes) -> None:
        self.changed_at = time.monotonic()
        stopwatch = Stopwatch()
        while not self.is_answered(server):
            assert stopwatch.running_s < 1

    def play(self, server: bytes, *late: bytes) -> None:
        for _ in range(5):
            wait_until(lambda: self.is_answered(server, *late), "the match goes on")


def test_they_change_matches_through_restarts_and_a_sites_loss(tmp_path: Path) -> None:
    with BgpLab(tmp_path, SMALLEST_TOPOLOGY) as lab:
        apply(lab, SERVICES.format(addresses=list(lab.vips.values()), port=ECHO_PORT))
        ids = [bytes.fromhex(server_id(lab, site)) for site in range(3)]
        for site, name in enumerate(ids):
            server = lab.start(f"backend {site} 0", sys.executable, "-c", SERVER, ECHO_PORT, name.hex())
            assert server.stdout.readline() == "ready\n"
        consoles = [Console(lab, family) for family in (AF_INET, AF_INET6) * 2]
        for console in consoles:
            wait_until(lambda one=console: one.is_answered(NOBODY), "it has a server")

        def in_kernel() -> list[int]:
            roles = (lab.info["forwarders"], lab.info["backends"])
            return [sum(lab.status(one)["counters"]["kernel_packets"] for one in role) for role in roles]

        def kernels_carry_them() -> bool:
            before = in_kernel()
            for console in consoles:
                console.play(console.first_server)
            return all(now - then >= 20 for now, then in zip(in_kernel(), before, strict=True))

        wait_until(kernels_carry_them, "the routes and the holds are lent")
        for console in consoles:
            for server in [name for name in ids if name != console.first_server] + [ids[0]]:
                console.join(server)
                console.play(server, *(name for name in [NOBODY, *ids] if name != server))

        lab.do("agent_restart", site=0, backend=0, restart_after_ms=0)
        lab.do("forwarder_crash", site=1, forwarder=0, restart_after_ms=0)
        for console in consoles:
            console.play(ids[0], ids[1], NOBODY)

        def has_caught_up() -> bool:
            return lab.status(lab.info["forwarders"][2])["spare_votes"] == 1

        wait_until(has_caught_up, "every site votes again")
        lab.do("site_down", site=0)
        for console in consoles:
            with contextlib.suppress(ConnectionRefusedError):
                while console.socket.recv(99):
                    pass
        for console in consoles:
            while readable([console.socket], 0.3):  # The error is repeated.
                console.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
            for server in ids[1:]:
                console.join(server)
                console.play(server, ids[0], NOBODY)
