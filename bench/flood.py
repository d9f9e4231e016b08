#!/usr/bin/python3 -B
"""Floods a forwarder in the lab's namespaces, beside players with real sockets, and through a site's loss.

Two forwarders take the players. One is flooded, and the other's site then loses power, so that all players
come to the flooded one. It needs root, and takes about twenty seconds for each kind and family.
"""

import argparse
import contextlib
import itertools
import json
import socket
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "tests" / "kernel"))
from harness import ECHO_PORT, PROGRAM, Lab, read_greeting, wait_until  # noqa: E402

LOAD = Path(PROGRAM).with_name("flood_load")
TOPOLOGY = "[topology]\nsites = 3\nforwarders_per_site = 1\nbackends_per_site = 1\nsite_rtt_ms = 10\n"
FAMILIES = {4: socket.AF_INET, 6: socket.AF_INET6}
PROTOCOLS = [socket.SOCK_STREAM, socket.SOCK_DGRAM]
FLOODED = "forwarder 1 0"
FLOOD_S = 7
NEW_PLAYERS, NEW_PER_S = 800, 200
FIRST_TRY_S = 0.9  # TCP sends its SYN again after a second.


def echo_s(player: socket.socket) -> float:
    """It sends once."""
    began = time.monotonic()
    player.send(b"echo")
    if player.recv(100) != b"echo":
        sys.exit("an echo was wrong")
    return time.monotonic() - began


def join(lab: Any, player: socket.socket) -> socket.socket:
    player.settimeout(FIRST_TRY_S)
    player.connect((lab.vips[player.family], ECHO_PORT))
    if player.type == socket.SOCK_STREAM:
        read_greeting(player)
    echo_s(player)
    echo_s(player)
    return player


def gets_in(lab: Any, player: socket.socket, at: float) -> bool:
    time.sleep(max(at - time.monotonic(), 0))
    with player, contextlib.suppress(OSError):
        join(lab, player)
        return True
    return False


def prepare(lab: Any) -> None:
    lab.do("backend_drain", site=0, backend=0)
    lab.serve_echo([(1, 0), (2, 0)])
    for forged in ("128.0.0.0/3", "3fff::/19"):
        lab.run("router", "ip", "route", "add", "blackhole", forged)
    wait_until(
        lambda: all(lab.status(node)["hosts_accepting"] == 2 for node in lab.info["forwarders"]),
        "two hosts take players",
    )


def route_to(lab: Any, family: int, site: int) -> None:
    """It overrules BGP, which would leave half of the players to the third site."""
    version = "-4" if family == socket.AF_INET else "-6"
    shown = lab.run(f"forwarder {site} 0", "ip", version, "-json", "address", "show", "eth0")
    via = next(each["local"] for each in json.loads(shown)[0]["addr_info"] if each["scope"] == "global")
    lab.run("router", "ip", "route", "replace", lab.vips[family], "via", via, "metric", 1)


def start_flood(lab: Any, family: int, kind: str, options: argparse.Namespace) -> list[Any]:
    station = json.loads(lab.run(FLOODED, "ip", "-json", "link", "show", "eth0"))[0]["address"]
    address = lab.vips[family] if family == socket.AF_INET else f"[{lab.vips[family]}]"
    pace = ["--per-second", options.per_second // options.senders, "--ms", FLOOD_S * 1000]
    words = [LOAD, "s1-f0", station, kind, f"{address}:{ECHO_PORT}", *pace]
    return [lab.start("router", *words) for _ in range(options.senders)]


def measure(family: int, kind: str, options: argparse.Namespace) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as folder, Lab(Path(folder), "--bgp", topology=TOPOLOGY) as lab:
        prepare(lab)
        playing = []
        for site in (1, 0):
            route_to(lab, family, site)
            playing += [join(lab, lab.open(family, protocol)) for protocol in PROTOCOLS * 25]
        new = [lab.open(family, protocol) for protocol in PROTOCOLS * (NEW_PLAYERS // 2)]
        senders = start_flood(lab, family, kind, options)
        time.sleep(1)
        lab.do("site_down", site=0)
        route_to(lab, family, 1)
        with ThreadPoolExecutor(200) as newcomers, ThreadPoolExecutor(len(playing)) as others:
            starts = itertools.count(time.monotonic(), 1 / NEW_PER_S)
            got_in = newcomers.map(gets_in, itertools.repeat(lab), new, starts)
            trips = [others.submit(lambda each: max(echo_s(each) for _ in range(20)), p) for p in playing]
        sent = sum(int(sender.stdout.readline()) for sender in senders)
        counters = lab.status(lab.info["forwarders"][1])["counters"]
        return {
            "flood_pps": round(sent / FLOOD_S),
            "shed_share": round(counters["dropped_packets"].get("flood", 0) / sent, 3),
            "queue_drops": counters["socket_drops"]["link"],
            "new_players_in": sum(got_in) / NEW_PLAYERS,
            "open_harmed": sum(trip.exception() is not None for trip in trips),
            "open_worst_ms": round(1000 * max((t.result() for t in trips if not t.exception()), default=0)),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--per-second", type=int, default=500_000)
    parser.add_argument("--senders", type=int, default=2, help="their cores also receive the flood")
    parser.add_argument("--kinds", nargs="+", choices=["syn", "ack", "udp"], default=["syn", "ack", "udp"])
    parser.add_argument("--ip", nargs="+", type=int, choices=FAMILIES, default=list(FAMILIES))
    options = parser.parse_args()
    figures = {}
    for kind, version in itertools.product(options.kinds, options.ip):
        name = f"{kind}_v{version}"
        figures[name] = measure(FAMILIES[version], kind, options)
        print(name, figures[name], file=sys.stderr)
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
