"""Players with the kernel's own sockets, who keep coming and stay to the end. Each checks every echo."""

import asyncio
import collections
import contextlib
import dataclasses
import itertools
import json
import random
import socket
import threading
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Self

from harness import ECHO_PORT, Lab, wait_until

KINDS = list(
    itertools.product(
        [socket.AF_INET, socket.AF_INET6], [socket.SOCK_STREAM, socket.SOCK_DGRAM], [True, False]
    )
)
PATIENCE_S = 20
ID_OFFSET = 3
FIRST_PORT = 10_000


@dataclasses.dataclass
class Player:
    link: socket.socket
    is_busy: bool  # The others are silent until the end.
    port: int
    ids: Mapping[tuple[int, int], bytes]  # With these, a UDP player takes a new port now and then.
    server: tuple[int, int] | None = None
    fate: str = "playing"
    error: str = ""
    ended_at: float = 0
    slowest_s: float = 0
    is_moving: bool = False  # Its new port has had no answer yet.
    last_links: list[socket.socket] = dataclasses.field(default_factory=list)  # Open, so none is reused.

    async def read_line(self) -> bytes:
        line = b""
        while not line.endswith(b"\n"):
            piece = await asyncio.get_running_loop().sock_recv(self.link, 1000)
            assert piece, "the server closed the connection"
            line += piece
        return line

    async def ask(self, question: bytes, answer_begins: bytes) -> bytes:
        while True:
            self.link.send(question)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0.5):
                    while True:
                        answer = await asyncio.get_running_loop().sock_recv(self.link, 1000)
                        if answer.startswith(answer_begins):
                            return answer

    async def ask_who(self) -> bytes:
        """An echo comes first, so that no late answer to an earlier question counts."""
        if self.server:
            question = self.ids.get(self.server, bytes(8)).rjust(ID_OFFSET + 8) + b"%f" % time.monotonic()
            await self.ask(question, question)
            self.is_moving = False
        return await self.ask(b"who", b"{")

    def move(self) -> None:
        self.last_links.append(last := self.link)
        self.link = socket.socket(last.family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.link.connect(last.getpeername())
        self.is_moving = True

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
                await asyncio.get_running_loop().sock_connect(self.link, (address, self.port))
                await self.exchange()
            while self.fate == "playing":
                await asyncio.sleep(0.2)
                with contextlib.suppress(BlockingIOError):
                    self.link.recv(1, socket.MSG_PEEK)  # Unlike SO_ERROR, this ignores TCP's soft errors.
                is_last, began = over.is_set(), time.monotonic()
                if self.is_busy or is_last:
                    if self.ids and self.link.type == socket.SOCK_DGRAM and random.random() < 0.03:
                        self.move()
                    await asyncio.wait_for(self.exchange(), PATIENCE_S)
                    self.slowest_s = max(self.slowest_s, time.monotonic() - began)
                if is_last:
                    self.fate = "went on"
        except TimeoutError:
            self.fate = "hung"
        except OSError as error:
            self.error = f"{self.link}: {error}"
            self.fate = "reset" if self.server and not self.is_moving else "refused"
        self.ended_at = time.monotonic()


class Crowd:
    def __init__(
        self,
        lab: Lab,
        new_per_s: float,
        ports: Sequence[int] = (ECHO_PORT,),
        ids: Mapping[tuple[int, int], bytes] | None = None,
    ) -> None:
        self.kinds, self.ids = list(itertools.product(ports, KINDS)), ids or {}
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
            for link in (player.link, *player.last_links):
                link.close()

    async def arrive(self, lab: Lab, new_per_s: float) -> None:
        over, kinds = asyncio.Event(), itertools.cycle(self.kinds)
        async with asyncio.TaskGroup() as games:
            while not self.is_over.is_set():
                port, (family, kind, is_busy) = next(kinds)
                link = socket.socket(family, kind | socket.SOCK_NONBLOCK)
                link.bind(("", FIRST_PORT + len(self.players)))  # A dead host's 5-tuple would be refused.
                self.players.append(Player(link, is_busy, port, self.ids))
                games.create_task(self.players[-1].play(lab.vips[family], over))
                await asyncio.sleep(1 / new_per_s)
            over.set()

    def let_in(self, players: int) -> None:
        wanted = len(self.players) + players
        wait_until(lambda: len(self.players) >= wanted, "more players come")

    def fates(self) -> dict[str, int]:
        return dict(collections.Counter(player.fate for player in self.players))

    def summary(self) -> str:
        return f"{self.fates()}; the slowest echo took {max(one.slowest_s for one in self.players):.2f} s"
