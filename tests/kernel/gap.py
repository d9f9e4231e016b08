"""Puts the kernel's TCP, at both ends, through the loss of the one site that all players enter by."""

import asyncio
import dataclasses
import itertools
import random
import select
import socket
import time

from harness import wait_until
from running_clock import Stopwatch
from stalls import Span, worst_added_s

PORT = 7000
GAP_MS = 700  # A slow router.
RTT_MS = 20
PLAYERS_SITE = 0
SERVERS = ["backend 1 0", "backend 2 0"]
SITE_RTT_MS = 10
BEAT_S = 1 / 30
QUIET_S = 4  # Before the event: long enough for an agent to take a quiet client for one.
# Who writes 30 messages a second. A quiet client writes nothing until one message, early in the gap.
HABITS = ["both", "client", "server", "quiet"]
PLACES = ["client", "nat-client"]
FAMILIES = [socket.AF_INET, socket.AF_INET6]


def topology(gap_ms, rtt_ms, nudge, site_rtt_ms=SITE_RTT_MS):
    """`rtt_ms` is what TCP sees: a packet's way between the sites is part of it."""
    return f"""
        [topology]
        sites = 3
        forwarders_per_site = 1
        backends_per_site = 1
        site_share = [1, 0, 0]
        displaced = "nearest"
        site_rtt_ms = {site_rtt_ms}
        client_rtt_ms = {rtt_ms - site_rtt_ms / 2}
        convergence_ms = {gap_ms}
        nudge = {str(nudge).lower()}
    """


@dataclasses.dataclass
class End:
    connection: socket.socket
    waits: list[Span] = dataclasses.field(default_factory=list)  # Of each message that it received.
    error: OSError | None = None

    @property
    def delays_s(self) -> list[float]:
        return [ended - began for began, ended in self.waits]

    @property
    def added_delay_s(self):
        return max(self.delays_s) - min(self.delays_s) if self.delays_s else 0


@dataclasses.dataclass
class Match:
    habit: str
    client: End
    server: End

    @property
    def added_delay_s(self):
        return max(self.client.added_delay_s, self.server.added_delay_s)


def worst_net_delay_s(matches: list[Match]) -> float:
    ends = [end for match in matches for end in (match.client, match.server)]
    return max(worst_added_s(end.waits) for end in ends if end.waits)


class Arena:
    def __init__(self, lab):
        self.lab = lab
        lab.do("backend_drain", site=PLAYERS_SITE, backend=0)
        for node in lab.info["forwarders"]:
            wait_until(lambda node=node: lab.status(node)["hosts_accepting"] == len(SERVERS), "the drain")
        self.listeners = [lab.inside(place, self.listen) for place in SERVERS]

    @staticmethod
    def listen():
        listener = socket.create_server(("", PORT), family=socket.AF_INET6, dualstack_ipv6=True)
        listener.setblocking(False)
        return listener

    def join(self, habit, place="client", family=socket.AF_INET):
        client = self.lab.connect(family, place=place, port=PORT)
        ready, _, _ = select.select(self.listeners, [], [], 10)
        server, _ = ready[0].accept()
        for connection in (client, server):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return Match(habit, End(client), End(server))

    def join_every_kind(self, copies):
        return [self.join(*kind) for kind in list(itertools.product(HABITS, PLACES, FAMILIES)) * copies]

    def play(self, matches, action="site_down", **keys):
        """Plays through the event, until every message has arrived. Returns how long the machine stood."""
        stopwatch = Stopwatch()
        asyncio.run(self.play_through(matches, action, keys or {"site": PLAYERS_SITE}))
        return stopwatch.stood_s

    async def play_through(self, matches, action, keys):
        struck, over = asyncio.Event(), asyncio.Event()
        games = []
        for match in matches:
            games.append(talk(match.client, client_writes(match.habit, struck, over)))
            games.append(talk(match.server, beats(over, match.habit in ("both", "server"))))
        playing = asyncio.gather(*games)
        await asyncio.sleep(QUIET_S)
        fault = asyncio.create_task(asyncio.to_thread(self.lab.do, action, **keys))
        struck.set()
        await fault
        await asyncio.sleep(2)
        over.set()
        await asyncio.wait_for(playing, 20)

    def nudges(self):
        hosts = [host for host in self.lab.info["backends"] if host["site"] != PLAYERS_SITE]
        return sum(self.lab.status(host)["counters"]["nudges"] for host in hosts)


async def beats(over, busy):
    await asyncio.sleep(random.uniform(0, BEAT_S))
    while busy and not over.is_set():
        yield
        await asyncio.sleep(BEAT_S)
    await over.wait()


async def client_writes(habit, struck, over):
    if habit == "quiet":
        yield  # To learn the usual delay.
        await struck.wait()
        await asyncio.sleep(random.uniform(0, 0.2))
        yield
    async for _ in beats(over, habit in ("both", "client")):
        yield


async def talk(end, moments):
    """Each message is the time at which it was written."""
    reader, writer = await asyncio.open_connection(sock=end.connection)

    async def send():
        async for _ in moments:
            writer.write(f"{time.monotonic()}\n".encode())
        writer.write_eof()

    sender = asyncio.create_task(send())
    try:
        while line := await reader.readline():
            end.waits.append((float(line), time.monotonic()))
        await sender
    except OSError as error:
        end.error = error
        sender.cancel()
    writer.close()
