"""The four promises, for the kernel's own TCP, through a site loss while membership changes.

The 2 s are the promises' own, and a wait gains only the stalls that overlap it. So it runs alone. The 1 s
has the margin of running_clock.py, unless STRICT=1.
"""

import asyncio
import collections
import contextlib
import dataclasses
import itertools
import re
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from containers import start_container
from harness import BACKENDS, ECHO_PORT, SITES, TOPOLOGY, BgpLab, Lab, read_greeting
from running_clock import Stopwatch
from source_checks import at_switch, no_anycast_source
from stalls import STRICT, Span, net_s, worst_added_s

pytestmark = pytest.mark.usefixtures("watched_cores")

LOST_SITE = 1
PER_KIND = 40  # The chance that some kind has no connection to the lost site is under 1 in 10,000.
KINDS = list(itertools.product(["client", "nat-client"], [socket.AF_INET, socket.AF_INET6], [True, False]))
WATCH_S = 3.5


@dataclasses.dataclass
class Player:
    kind: tuple
    connection: socket.socket
    server: dict
    round_trips: list[Span] = dataclasses.field(default_factory=list)
    reset_at: float | None = None


def join(lab, kind):
    place, family, _ = kind
    connection = lab.connect(family, place=place)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return Player(kind, connection, read_greeting(connection))


async def play(player, over):
    """A busy player sends 10 numbered messages a second; a silent one sends one, at the very end."""
    reader, writer = await asyncio.open_connection(sock=player.connection)
    sent_at = asyncio.Queue()

    async def send():
        while player.kind[2] and not over.is_set():
            sent_at.put_nowait(now := time.monotonic())
            writer.write(f"{now}\n".encode())
            await asyncio.sleep(0.1)
        await over.wait()
        writer.write(b"end\n")

    sender = asyncio.create_task(send())
    try:
        while (line := await reader.readline()) != b"end\n":
            began = sent_at.get_nowait()
            assert float(line) == began
            player.round_trips.append((began, time.monotonic()))
    except ConnectionResetError:
        player.reset_at = time.monotonic()
    sender.cancel()
    writer.close()


async def arrive(connection, address, after_s):
    """From when to when a new connection waits to be greeted or refused."""
    await asyncio.sleep(after_s)
    connection.setblocking(False)
    loop, began = asyncio.get_running_loop(), time.monotonic()
    with contextlib.suppress(ConnectionError):
        await loop.sock_connect(connection, (address, ECHO_PORT))
        assert await loop.sock_recv(connection, 1)
    return began, time.monotonic()


def kernel_packets(lab, role):
    nodes = [node for node in lab.info[role] if node["site"] != LOST_SITE]
    return sum(lab.status(node)["counters"]["kernel_packets"] for node in nodes)


async def lose_site(lab, players, newcomers, captures):
    over = asyncio.Event()
    games = asyncio.gather(*(play(player, over) for player in players))
    await asyncio.sleep(1)
    await asyncio.to_thread(lab.do, "membership_lag", site=0, lag_ms=2000, for_ms=5000)
    await asyncio.to_thread(lab.do, "backend_drain", site=2, backend=0)
    await asyncio.to_thread(lab.do, "backend_weight", site=3, backend=1, weight=300)
    await asyncio.to_thread(lab.do, "backend_add", site=3)
    captures[3, 2] = await asyncio.to_thread(start_capture, lab, 3, 2)
    if isinstance(lab, BgpLab):
        await asyncio.to_thread(lab.use_shipped_bfd, LOST_SITE)
    lost_at = time.monotonic()
    await asyncio.to_thread(lab.do, "site_down", site=LOST_SITE)
    arrivals = asyncio.gather(*(arrive(new, lab.vips[new.family], n / 50) for n, new in enumerate(newcomers)))
    await asyncio.sleep(WATCH_S)
    over.set()
    await asyncio.wait_for(games, 10)
    return lost_at, await asyncio.wait_for(arrivals, 10)


def start_capture(lab, site, number):
    path = lab.folder / f"{site}-{number}.pcap"
    # Netfilter sees a player's packet whether the agent or the kernel has unwrapped it.
    rule = f"type filter hook prerouting priority raw; iifname eth0 tcp dport {ECHO_PORT} log group 1"
    rule += " snaplen 128 queue-threshold 1;"
    lab.run(f"backend {site} {number}", "nft", f"table inet capture {{ chain in {{ {rule} }}; }}")
    options = ["-i", "nflog:1", "-s", 512, "-Z", "root", "--immediate-mode", "-U", "-w", path]
    capture = lab.start(f"backend {site} {number}", "tcpdump", *options, stderr=subprocess.PIPE)
    assert "listening" in capture.stderr.readline()
    return path


def clients_in(capture):
    text = subprocess.run(
        ["tcpdump", "-nnq", "-r", capture], capture_output=True, text=True, check=True
    ).stdout
    return {(a, int(port)) for a, port in re.findall(rf"IP6? (\S+)\.(\d+) > \S+\.{ECHO_PORT}: tcp", text)}


@pytest.fixture(scope="module", params=["simulated", "bgp", "source_checks"])
def loss(request, tmp_path_factory):
    """Each site has one server on its host and one in a container."""
    has_bgp = request.param != "simulated"
    is_checked = request.param == "source_checks"
    topology = TOPOLOGY + ('replies = "forwarder"' if is_checked else "")
    with (
        (BgpLab if has_bgp else Lab)(tmp_path_factory.mktemp("loss"), topology=topology) as lab,
        contextlib.ExitStack() as stack,
    ):
        if is_checked:
            hosts = [f"backend {site} {number}" for site, number in BACKENDS]
            stack.enter_context(at_switch(lab, hosts, no_anycast_source(lab)))
        lab.serve_echo([(site, 0) for site in range(SITES)])
        for site in range(SITES):
            lab.serve_echo_in(start_container(lab, site, 1, published=ECHO_PORT, port=ECHO_PORT))
        captures = {backend: start_capture(lab, *backend) for backend in BACKENDS}
        with ThreadPoolExecutor(8) as threads:
            players = [join(lab, kind) for kind in KINDS]
            players += threads.map(lambda kind: join(lab, kind), KINDS * (PER_KIND - 1))
        carried = sum(status["counters"]["player_packets"] for status in lab.forwarder_statuses(LOST_SITE))
        assert carried > len(players) // 10, "the site that is to be lost must be carrying players"
        newcomers = [lab.open(family) for family in [socket.AF_INET, socket.AF_INET6] * 30]
        stopwatch = Stopwatch()
        lost_at, waits = asyncio.run(lose_site(lab, players, newcomers, captures))
        stood_s = stopwatch.stood_s
        for role in ["backends", "forwarders"] if has_bgp else ["backends"]:
            assert kernel_packets(lab, role) > len(players), "the kernel must be carrying players"
    return players, lost_at, captures, waits, stood_s


def test_connections_whose_server_lives_go_on_within_a_second(loss):
    players, *_, stood_s = loss
    survivors = [player for player in players if player.server["site"] != LOST_SITE]
    assert {(p.kind, p.server["number"]) for p in survivors} == set(itertools.product(KINDS, [0, 1]))
    assert [player for player in survivors if player.reset_at] == []
    trips_s = [[ended - began for began, ended in player.round_trips] for player in survivors]
    added_s = [max(own_s) - min(own_s) for own_s in trips_s if own_s]
    print(f"worst added delay: {max(added_s):.3f} s; the machine stood for {stood_s:.3f} s")
    worst_net_s = max(worst_added_s(player.round_trips) for player in survivors if player.round_trips)
    assert (worst_net_s if STRICT else max(added_s) - stood_s) <= 1
    assert max(added_s) > 0.05, "the loss must have been felt"


def test_connections_whose_server_died_are_reset_within_two_seconds(loss):
    players, lost_at, *_ = loss
    doomed = [player for player in players if player.server["site"] == LOST_SITE]
    assert {player.kind for player in doomed} == set(KINDS)
    assert [player.kind for player in doomed if not player.reset_at] == []
    resets_s = [player.reset_at - lost_at for player in doomed]
    print(f"resets: {min(resets_s):.3f} to {max(resets_s):.3f} s")
    assert min(resets_s) > 0
    assert max(net_s(lost_at, player.reset_at) for player in doomed) <= 2


def test_new_connections_are_answered_within_two_seconds(loss):
    *_, waits, _ = loss
    print(f"slowest answer: {max(ended - began for began, ended in waits):.3f} s")
    assert max(net_s(*wait) for wait in waits) <= 2


def test_each_connection_was_captured_on_its_own_host_only(loss):
    players, _, captures, *_ = loss
    seen = collections.defaultdict(list)
    for backend, capture in captures.items():
        for client in clients_in(capture):
            seen[client].append(backend)
    assert [hosts for hosts in seen.values() if len(hosts) > 1] == []
    greeted = [player.server for player in players]
    assert [seen[s["address"], s["port"]] for s in greeted] == [[(s["site"], s["number"])] for s in greeted]
