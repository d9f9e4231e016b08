"""Players with the kernel's own sockets, who keep coming and stay to the end. Each checks every echo."""

import asyncio
import collections
import contextlib
import dataclasses
import itertools
import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Self

from harness import ECHO_PORT, Lab

KINDS = list(
    itertools.product(
        [socket.AF_INET, socket.AF_INET6], [socket.SOCK_STREAM, socket.SOCK_DGRAM], [True, False]
    )
)
PATIENCE_S = 20


@dataclasses.dataclass
class Player:
    link: socket.socket
    is_busy: bool  # The others are silent until the end.
    server: tuple[int, int] | None = None
    fate: str = "playing"
    error: str = ""
    ended_at: float = 0
    slowest_s: float = 0

    async def read_line(self) -> bytes:
        line = b""
        while not line.endswith(b"\n"):
            piece = await asyncio.get_running_loop().sock_recv(self.link, 1000)
            assert piece, "the server closed the connection"
            line += piece
        return line

    async def ask_who(self) -> bytes:
        while True:
            self.link.send(b"who")
            try:
                async with asyncio.timeout(0.5):
                    return await asyncio.get_running_loop().sock_recv(self.link, 1000)
            except TimeoutError:
                continue

    async def exchange(self) -> None:
        is_tcp = self.link.type == socket.SOCK_STREAM
        if is_tcp and self.server:
            self.link.send(sent := b"%f\n" % time.monotonic())
            assert await self.read_line() == sent
        else:
            said = json.loads(await (self.read_line() if is_tcp else self.ask_who()))
            assert self.server in (None, (said["site"], said["number"])), "a second server"
            self.server = (said["site"], said["number"])

    async def play(self, address: str, over: asyncio.Event) -> None:
        try:
            async with asyncio.timeout(PATIENCE_S):
                await asyncio.get_running_loop().sock_connect(self.link, (address, ECHO_PORT))
                await self.exchange()
            while self.fate == "playing":
                await asyncio.sleep(0.2)
                with contextlib.suppress(BlockingIOError):
                    self.link.recv(1, socket.MSG_PEEK)  # Unlike SO_ERROR, this ignores TCP's soft errors.
                is_last, began = over.is_set(), time.monotonic()
                if self.is_busy or is_last:
                    await asyncio.wait_for(self.exchange(), PATIENCE_S)
                    self.slowest_s = max(self.slowest_s, time.monotonic() - began)
                if is_last:
                    self.fate = "went on"
        except TimeoutError:
            self.fate = "hung"
        except OSError as error:
            self.error = f"{self.link}: {error}"
            self.fate = "reset" if self.server else "refused"
        self.ended_at = time.monotonic()


class Crowd:
    def __init__(self, lab: Lab, new_per_s: float) -> None:
        self.players: list[Player] = []
        self.is_over = threading.Event()
        self.games = ThreadPoolExecutor(1).submit(
            lab.inside, "client", lambda: asyncio.run(self.arrive(lab, new_per_s))
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.is_over.set()
        self.games.result()
        for player in self.players:
            player.link.close()

    async def arrive(self, lab: Lab, new_per_s: float) -> None:
        over, kinds = asyncio.Event(), itertools.cycle(KINDS)
        async with asyncio.TaskGroup() as games:
            while not self.is_over.is_set():
                family, kind, is_busy = next(kinds)
                self.players.append(Player(socket.socket(family, kind | socket.SOCK_NONBLOCK), is_busy))
                games.create_task(self.players[-1].play(lab.vips[family], over))
                await asyncio.sleep(1 / new_per_s)
            over.set()

    def fates(self) -> dict[str, int]:
        return dict(collections.Counter(player.fate for player in self.players))

    def summary(self) -> str:
        return f"{self.fates()}; the slowest echo took {max(one.slowest_s for one in self.players):.2f} s"
