"""A crowd of busy players on the kernel's TCP and UDP. They log as those of kernel_client.py do.

Each seat is taken by one player after another, until the standard input ends.

usage: crowd.py LOG VIP VIP6 CROWD_AS_JSON
"""

import asyncio
import contextlib
import dataclasses
import gc
import itertools
import json
import math
import random
import resource
import socket
import sys
import time
from pathlib import Path
from typing import TextIO

from crowd_server import ABORT, BYE, FIN, NO_SERVER
from kernel_client import SO_SNDBUFFORCE

PATIENCE_S = 15
GREETING_S = 0.5
ARRIVING_S = 4
RESTING_TUPLES = 30
PORTS = range(10000, 60000)


@dataclasses.dataclass
class Crowd:
    seats: int
    port: int = 7100
    udp: float = 0.6  # These two are shares of the players.
    ipv6: float = 0.3
    packets_per_s: tuple[float, float] = (3, 40)  # Most players send the least, and a few far more.
    life_s: float = 40
    moves_every_s: float = math.inf  # A UDP player then takes a new address and port.
    addresses: tuple[int, int] = (10, 199)  # The first and last in the lab's IPv4 network of players.
    rest_s: float = 1  # The longest pause between two players of a seat.
    is_silent: bool = False  # Its players send only a first line and a last.
    parts: bool = False  # A TCP player ends by its FIN, the server's FIN or the server's RST, and logs that.
    seed: int = 0
    number: int = 0  # Under 10. It keeps the crowds' ports and attempts apart.


class Arena:
    """What the players of one process share."""

    def __init__(self, file: TextIO, vips: list[str], crowd: Crowd) -> None:
        self.file = file
        self.vips = vips
        self.crowd = crowd
        self.dice = random.Random(f"{crowd.seed} {crowd.number}")
        self.conns = itertools.count(crowd.number, 10)
        self.sockets: dict[str, int] = {}
        self.used: list[tuple[str, int]] = []  # Where the server has ended a TCP connection.
        self.is_over = False

    def log(self, text: str) -> None:
        self.file.write(f"{time.monotonic():f} {text}\n")

    def open(self, is_udp: bool, is_ipv6: bool) -> socket.socket:
        """No 5-tuple comes twice, bar those of `used`."""
        address = "2001:db8:1::2" if is_ipv6 else f"203.0.113.{self.dice.randint(*self.crowd.addresses)}"
        family = socket.AF_INET6 if is_ipv6 else socket.AF_INET
        made = socket.socket(family, socket.SOCK_DGRAM if is_udp else socket.SOCK_STREAM)
        made.setblocking(False)
        made.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 22)  # No write waits in a stall.
        if not is_udp:
            made.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if not is_udp and not is_ipv6 and len(self.used) > RESTING_TUPLES:
            made.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            with contextlib.suppress(OSError):  # Its last socket still waits for an ACK.
                made.bind(self.used.pop(0))
                return made
        self.sockets[address] = self.sockets.get(address, 0) + 1
        made.bind((address, PORTS[10 * self.sockets[address] + self.crowd.number]))
        return made


class Player:
    def __init__(self, arena: Arena) -> None:
        crowd, dice = arena.crowd, arena.dice
        self.arena = arena
        self.loop = asyncio.get_running_loop()
        self.conn = next(arena.conns)
        self.is_udp = dice.random() < crowd.udp
        self.is_ipv6 = dice.random() < crowd.ipv6
        self.beat_s = 1 / min(crowd.packets_per_s[0] * dice.paretovariate(3), crowd.packets_per_s[1])
        self.sockets: list[socket.socket] = []
        self.header = NO_SERVER if self.is_udp else b""
        self.pending = b""
        self.sent = 0
        self.echoed = -1
        self.heard_at = time.monotonic()
        self.is_established = False
        self.has_ended = False
        self.parting = ""

    def end(self, how: str) -> None:
        if not self.has_ended:
            self.arena.log(f"ended {self.conn} {how}")
        self.has_ended = True
        while self.sockets:
            self.close_oldest()

    def close_oldest(self) -> None:
        self.loop.remove_reader(self.sockets[0].fileno())
        self.sockets.pop(0).close()

    def fail(self) -> None:
        self.end("reset" if self.is_established else "refused")

    def establish(self) -> None:
        if not self.is_established:
            self.arena.log(f"established {self.conn}")
        self.is_established = True

    async def connect(self) -> None:
        """The last socket stays open for the answers that are on their way."""
        if len(self.sockets) == 2:
            self.close_oldest()
        self.sockets.append(new := self.arena.open(self.is_udp, self.is_ipv6))
        self.arena.log("bound {} {} {}".format(self.conn, *new.getsockname()))
        to = (self.arena.vips[self.is_ipv6], self.arena.crowd.port)
        if self.is_udp:
            new.connect(to)
        else:
            await asyncio.wait_for(self.loop.sock_connect(new, to), PATIENCE_S)
            self.establish()
        self.loop.add_reader(new.fileno(), self.read, new)

    def read(self, ready: socket.socket) -> None:
        try:
            data = ready.recv(65536)
        except BlockingIOError:
            return
        except ConnectionError:
            self.hear_end(ready, is_reset=True)
            return
        if not data:
            self.hear_end(ready, is_reset=False)
            return
        self.establish()
        self.heard_at = time.monotonic()
        self.header, data = data[: len(self.header)], data[len(self.header) :]
        *lines, self.pending = (self.pending + data).split(b"\n")
        for line in lines:
            self.arena.log(f"got {line.decode()}")
            self.echoed = int(line.split()[1])

    def hear_end(self, ready: socket.socket, is_reset: bool) -> None:
        """The end that it has asked for stands for the echo of its last line."""
        if not self.parting or is_reset != (self.parting == ABORT):
            self.fail()
            return
        self.arena.log(f"got {self.conn} {self.sent} {self.parting}")
        if self.parting != FIN and not self.is_ipv6:
            self.arena.used.append(ready.getsockname())
        self.end("closed")

    async def part(self) -> None:
        """It first waits for every echo, since an RST would discard the rest."""
        while self.echoed < self.sent - 1 and not self.has_ended:
            if time.monotonic() - self.heard_at > PATIENCE_S:
                raise TimeoutError
            await asyncio.sleep(0.02)
        if self.has_ended:
            return
        self.parting = self.arena.dice.choice([FIN, BYE, ABORT])
        line = f"{self.conn} {self.sent} {self.parting}"
        self.arena.log(f"sent {line}")
        if self.parting == FIN:
            self.sockets[-1].shutdown(socket.SHUT_WR)
        else:
            self.sockets[-1].sendall(f"{line}\n".encode())
        await self.wait(time.monotonic() + PATIENCE_S)
        if not self.has_ended:
            raise TimeoutError

    async def wait(self, until: float) -> None:
        while not self.has_ended and time.monotonic() < until:
            await asyncio.sleep(0.1)

    async def keep_silent(self, until: float) -> None:
        while not self.has_ended and not self.arena.is_over and time.monotonic() < until:
            await asyncio.sleep(1)
        self.heard_at = time.monotonic()

    def send(self) -> None:
        dice = self.arena.dice
        line = f"{self.conn} {self.sent} {dice.randbytes(dice.randint(1, 30)).hex()}"
        self.arena.log(f"sent {line}")
        self.sent += 1
        self.sockets[-1].sendall(self.header + f"{line}\n".encode())

    async def talk(self) -> None:
        """It leaves only once a line that it sent after its time has been echoed, so no hang goes unseen."""
        crowd, dice = self.arena.crowd, self.arena.dice
        until = time.monotonic() + dice.expovariate(1 / crowd.life_s)
        moves_at = time.monotonic() + crowd.moves_every_s * dice.uniform(0.5, 1.5)
        last = math.inf
        while not self.has_ended and self.echoed < last:
            now = time.monotonic()
            if now - self.heard_at > PATIENCE_S:
                raise TimeoutError
            if self.is_established and (self.arena.is_over or now > until):
                last = min(last, self.sent)
            if self.is_udp and self.is_established and now > moves_at:
                self.arena.log(f"moved {self.conn}")
                await self.connect()
                moves_at = now + crowd.moves_every_s * dice.uniform(0.5, 1.5)
            self.send()
            await asyncio.sleep(self.beat_s if self.is_established else min(GREETING_S, 4 * self.beat_s))
            if crowd.is_silent and self.echoed >= 0 and last == math.inf:
                await self.keep_silent(until)
        if crowd.parts and not self.is_udp:
            await self.part()

    async def play(self) -> None:
        self.arena.log(f"began {self.conn} {'voice' if self.is_udp else 'match'}")
        try:
            await self.connect()
            await self.talk()
            self.end("closed")
        except TimeoutError:
            self.end("hung")
        except OSError:
            self.fail()


async def fill_seat(arena: Arena) -> None:
    await asyncio.sleep(arena.dice.uniform(0, ARRIVING_S))
    while not arena.is_over:
        await Player(arena).play()
        await asyncio.sleep(arena.dice.uniform(0, arena.crowd.rest_s))


async def main(arena: Arena) -> None:
    async with asyncio.TaskGroup() as tasks:
        for _ in range(arena.crowd.seats):
            tasks.create_task(fill_seat(arena))
        await asyncio.to_thread(sys.stdin.read)
        arena.is_over = True


if __name__ == "__main__":
    gc.disable()  # Its pauses would pass for the fabric's.
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with Path(sys.argv[1]).open("w") as log:
        asyncio.run(main(Arena(log, sys.argv[2:4], Crowd(**json.loads(sys.argv[4])))))
