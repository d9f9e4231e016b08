#!/usr/bin/python3 -B
"""Runs one host's share of Kestrel, with real sockets, through the fabric, a plain router and DNAT.

One host has 125,000 players, and each of five forwarders' machines a fifth of them, as in Kestrel. `matches`
has as many packets, all of UDP matches. One of the five sites then loses power. Every echo is checked. It
needs root, and 24 cores at the full scale.
"""

import argparse
import collections
import json
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from kernel import ROUTED_ADDRESS, cpu_us

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests" / "kernel"))
from harness import PROGRAM, ROUTER, Lab, bypass_relay, processes_that_mention, wait_until

LOAD = Path(PROGRAM).with_name("player_load")
SITES = 5
TOPOLOGY = f"[topology]\nsites = {SITES}\nforwarders_per_site = 1\nbackends_per_site = 1\nsite_rtt_ms = 1\n"
HOST_SITE, LOST_SITE = 1, 0
HOST = f"backend {HOST_SITE} 0"
BARE_HOST = "198.18.200.1"
WAYS = ["fabric", "router", "dnat"]
LOADS = {"mix": {"matches": 1_250, "presence": 75_000, "lobby": 48_750}, "matches": {"matches": 3_000}}
SETTLING_S, CALM_S, LOSS_S = 3, 5, 4
BFD_NOTICES_S = 0.15
Second = dict[str, Any]


def route_through(lab: Any, forwarders: list[Any]) -> None:
    hops = [word for node in forwarders for word in ("nexthop", "via", node["address"])]
    lab.run("router", "ip", "route", "replace", ROUTED_ADDRESS, *hops)


def prepare(lab: Any, way: str) -> str:
    """Returns the address that the players ask."""
    forwarders = lab.info["forwarders"]
    lab.run("router", "ip", "route", "add", "local", "100.64.0.0/10", "dev", "lo")
    bypass_relay(lab)
    if way == "fabric":
        for site in set(range(SITES)) - {HOST_SITE}:
            lab.do("backend_drain", site=site, backend=0)
        wait_until(
            lambda: all(lab.status(one)["hosts_accepting"] == 1 for one in forwarders), "one host is left"
        )
        return str(lab.info["vip"])
    for site in range(SITES):
        place = f"forwarder {site} 0"
        lab.run(place, "sysctl", *(f"net.ipv4.conf.{name}.send_redirects=0" for name in ("all", "eth0")))
        if way == "router":
            lab.run(place, "ip", "route", "add", ROUTED_ADDRESS, "via", BARE_HOST)
            continue
        to_server = f"ip daddr {ROUTED_ADDRESS} dnat to {BARE_HOST}"
        rules = f"""table ip balance {{
            chain in {{ type nat hook prerouting priority dstnat; {to_server}; }}
            chain out {{ type nat hook postrouting priority srcnat; ct status dnat masquerade; }}
        }}"""
        lab.run(place, "nft", rules)
        # Each machine has only 64,000 ports for the one server.
        lab.run(place, "sysctl", "net.netfilter.nf_conntrack_tcp_timeout_time_wait=1")
    route_through(lab, forwarders)
    return ROUTED_ADDRESS


def delay_handshakes(lab: Any, delay_ms: int) -> None:
    """A virtual link is so quick that an ACK overtakes the fabric's own word of the admission. It also
    runs the player's stack in the thread of whoever has sent the SYN-ACK."""
    line = lab.start("router", LOAD, "delay", "--delay-ms", delay_ms)
    lab.contained.append(line)
    line.stdout.readline()
    syn_acks = "u32 match ip dst 100.64.0.0/10 match ip protocol 6 0xff match u8 0x12 0x12 at 33"
    diverting = f"tc filter add dev sites ingress {syn_acks} action mirred egress redirect dev far"
    lab.run("router", "sh", "-ec", f"tc qdisc add dev sites ingress; {diverting}")


def start_server(lab: Any, way: str, words: list[object]) -> Any:
    if way == "fabric":
        return lab.start(HOST, LOAD, "serve", f"{lab.info['vip']}:7000", *words)
    # A machine of its own, since an agent's programs would look at each packet.
    script = f"""echo; read go; ip link set lo up; ip link set eth0 up; ip address add {BARE_HOST}/16 dev eth0
        ip address add {ROUTED_ADDRESS} dev lo; ip route add default via {ROUTER}; exec "$@" """
    serve = [LOAD, "serve", f"{BARE_HOST if way == 'dnat' else ROUTED_ADDRESS}:7000", *words]
    server = lab.start("router", "unshare", "--net", "sh", "-ec", script, "sh", *serve, stdin=subprocess.PIPE)
    lab.contained.append(server)
    server.stdout.readline()
    lab.run("router", *f"ip link add bare up master sites type veth peer eth0 netns {server.pid}".split())
    print(file=server.stdin, flush=True)
    return server


def percentile(seconds: list[Second], keys: list[str], share: float) -> float:
    """In milliseconds, and up to 9% too high."""
    counts: collections.Counter[float] = collections.Counter()
    for pairs in (second[key] for second in seconds for key in keys):
        counts.update(dict(pairs))
    left = share * counts.total()
    for bound in sorted(counts):
        left -= counts[bound]
        if left <= 0:
            return bound / 1000
    return 0


def answered(seconds: list[Second], key: str, after_us: float = 0) -> int:
    return sum(count for second in seconds for bound, count in second[key] if bound > after_us)


def summarise(seconds: list[Second]) -> dict[str, float]:
    def total(key: str) -> int:
        return sum(second[key] for second in seconds)

    trips = ["segment_trips", "datagram_trips"]
    return {
        "messages_per_s": round((total("segments") + total("datagrams")) / len(seconds)),
        "connects_per_s": round(total("connects") / len(seconds)),
        "trip_p50_ms": percentile(seconds, trips, 0.5),
        "trip_p99_ms": percentile(seconds, trips, 0.99),
        "trip_p999_ms": percentile(seconds, trips, 0.999),
        "connect_p50_ms": percentile(seconds, ["handshakes"], 0.5),
        "connect_p99_ms": percentile(seconds, ["handshakes"], 0.99),
        "over_1_s": answered(seconds, "segment_trips", 1.1e6),
        "unanswered_segments": total("segments") - answered(seconds, "segment_trips"),
        "lost_datagrams": total("datagrams") - answered(seconds, "datagram_trips"),
        "refused": total("refused"),
        "broken": total("broken"),
        "echoes_in_pieces": total("pieces"),
    }


def process_rate_of(lab: Any, node: Any, counters: list[str]) -> Callable[[], float]:
    """The packets a second that its kernel leaves to it, from now until the result is called."""

    def count() -> int:
        status = lab.status(node)["counters"]
        return int(sum(status[name] for name in counters) - status["kernel_packets"])

    before, began = count(), time.monotonic()
    return lambda: round((count() - before) / (time.monotonic() - began))


def cores_over(parties: dict[str, list[int]], seconds: float) -> dict[str, float]:
    before = {name: cpu_us(processes) for name, processes in parties.items()}
    time.sleep(seconds)
    return {
        f"{name}_cores": round((cpu_us(parties[name]) - before[name]) / seconds / 1e6, 3) for name in parties
    }


def measure(way: str, load: str, options: argparse.Namespace) -> dict[str, dict[str, float]]:
    with tempfile.TemporaryDirectory() as folder, Lab(Path(folder), "--bgp", topology=TOPOLOGY) as lab:
        asked = prepare(lab, way)
        if options.handshake_ms > 0:
            delay_handshakes(lab, options.handshake_ms)
        host, survivors = lab.backend(HOST_SITE, 0), lab.info["forwarders"][LOST_SITE + 1 :]
        counts = {kind: round(count * options.scale) for kind, count in LOADS[load].items()}
        processes = ["--processes", max(round(10 * options.scale), 1)]
        server = start_server(lab, way, processes)
        wait_until(lambda: len(children_of(server.pid)) == processes[1], "the server runs")
        words = [word for kind, count in counts.items() for word in (f"--{kind}", count)]
        words += ["--opening-s", 20 if load == "mix" else 2, "--seconds", SETTLING_S + CALM_S + LOSS_S]
        players = lab.start("router", LOAD, "play", f"{asked}:7000", *processes, *words)
        if players.stdout.readline() != "ready\n":
            sys.exit("the players could not begin")
        loss_at = time.monotonic() + SETTLING_S + CALM_S
        parties = {"ends": [*children_of(server.pid), *children_of(players.pid)]}
        if way == "fabric":
            parties["agent"] = processes_that_mention(host["config"])
            parties["forwarder"] = processes_that_mention(survivors[-1]["config"])
        time.sleep(loss_at - CALM_S - time.monotonic())
        rates = {}
        if way == "fabric":
            rates["agent_packets_per_s"] = process_rate_of(lab, host, ["delivered_packets", "reply_packets"])
            rates["forwarder_packets_per_s"] = process_rate_of(lab, survivors[-1], ["player_packets"])
        calm_cores = cores_over(parties, CALM_S) | {name: rate() for name, rate in rates.items()}
        if options.restart_ms is not None:
            lab.do("agent_restart", site=HOST_SITE, backend=0, restart_after_ms=options.restart_ms)
        elif way == "fabric":
            lab.do("site_down", site=LOST_SITE)
        else:
            lab.run(f"forwarder {LOST_SITE} 0", "ip", "link", "set", "eth0", "down")
            time.sleep(BFD_NOTICES_S)
            route_through(lab, survivors)
        if options.restart_ms is not None:
            del parties["agent"]
        loss_cores = cores_over(parties, 1)
        line = players.stdout.readline()
        if players.wait() != 0:
            sys.exit("an echo was wrong")
        seconds = json.loads(line)[SETTLING_S:]
        return {
            "calm": summarise(seconds[:CALM_S]) | calm_cores,
            "loss": summarise(seconds[CALM_S:]) | loss_cores,
        }


def children_of(process: int) -> list[int]:
    return [
        int(word)
        for word in subprocess.run(["pgrep", "-P", str(process)], capture_output=True).stdout.split()
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--restart-ms", type=int, help="kill the agent for so long, in place of the site")
    parser.add_argument("--handshake-ms", type=int, default=10, help="how long a SYN-ACK takes to its player")
    options = parser.parse_args()
    if options.restart_ms is not None:
        options.ways = ["fabric"]
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    print(
        json.dumps(
            {load: {way: measure(way, load, options) for way in options.ways} for load in options.loads}
        )
    )


if __name__ == "__main__":
    main()
