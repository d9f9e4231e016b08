#!/usr/bin/env python3
"""Measures the wait at connect with and without a map of networks, and what a site's loss costs each.

    experiments/regions.py FOLDER [NAME...] [--run "build/flowfabric drill --slow 4"]

A wait is a connection's setup time less the round trip from its client to its own server.
"""

import argparse
import csv
import json
import math
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

Matrix = list[list[int]]

KESTREL = [
    [0, 69, 84, 158, 227, 118],
    [69, 0, 146, 108, 171, 186],
    [84, 146, 0, 226, 159, 185],
    [158, 108, 226, 0, 72, 280],
    [227, 171, 159, 72, 0, 343],
    [118, 186, 185, 280, 343, 0],
]
# Ashburn, Chicago, Dallas, Atlanta, San Jose, Los Angeles, Seattle, Sao Paulo, Santiago, Lima, London,
# Amsterdam, Frankfurt, Paris, Madrid, Stockholm, Warsaw, Dubai, Mumbai, Singapore, Hong Kong, Tokyo, Seoul
# and Sydney.
CITIES = [
    (39.0, -77.5), (41.9, -87.6), (32.8, -96.8), (33.7, -84.4), (37.3, -121.9), (34.1, -118.2),
    (47.6, -122.3), (-23.6, -46.6), (-33.4, -70.7), (-12.0, -77.0), (51.5, -0.1), (52.4, 4.9),
    (50.1, 8.7), (48.9, 2.4), (40.4, -3.7), (59.3, 18.1), (52.2, 21.0), (25.2, 55.3),
    (19.1, 72.9), (1.4, 103.8), (22.3, 114.2), (35.7, 139.7), (37.6, 127.0), (-33.9, 151.2),
]  # fmt: skip
MS_PER_KM = 0.015  # The median of Kestrel's links, beyond 2 ms for equipment.
PARTNER_MS = 2
CLIENT_MS = 20


def round_trip_ms(one: tuple[float, float], other: tuple[float, float]) -> int:
    north, east, other_north, other_east = map(math.radians, (*one, *other))
    across = math.cos(north) * math.cos(other_north) * math.cos(east - other_east)
    return round(2 + 6371 * math.acos(min(1, math.sin(north) * math.sin(other_north) + across)) * MS_PER_KM)


WORLD = [[0 if one == other else round_trip_ms(one, other) for other in CITIES] for one in CITIES]


@dataclass(frozen=True)
class Trial:
    links: Matrix
    copies: int = 3
    mapped: bool = True
    wrongly: float = 0
    partners: int = 0  # So many of the loneliest sites have one.
    placement: str = "nearest"  # Or "anywhere", or "claimed".
    protocol: str = "tcp"
    ip: int = 4
    is_skewed: bool = False
    displaced: str = ""  # Unless empty, the event befalls the first site under load.
    event: str = "site_down"

    def matrix(self) -> Matrix:
        sites = range(len(self.links))
        lonely = sorted(sites, key=lambda site: -sorted(self.links[site])[1])
        cities = list(enumerate([*sites, *lonely[: self.partners]]))
        return [[0 if i == j else self.links[a][b] or PARTNER_MS for j, b in cities] for i, a in cities]

    def scenario(self) -> str:
        serving = [1] * len(self.links) + [0] * self.partners
        text = f"""duration_ms = {7000 if self.displaced else 4500}
[topology]
sites = {len(serving)}
forwarders_per_site = 1
backends_per_site = {serving}
site_share = {serving}
site_rtt_ms = {self.matrix()}
client_rtt_ms = {CLIENT_MS}
convergence_ms = 300
copies = {self.copies}
placement = "{"nearest" if self.placement == "nearest" else "anywhere"}"
displaced = "{self.displaced or "spread"}"
network_map = {str(self.mapped).lower()}
mapped_wrongly = {self.wrongly}
"""
        groups = len(self.links) if self.placement == "claimed" else 1
        for group in range(groups):
            text += f"""[[traffic]]
name = "g{group}"
protocol = "{self.protocol}"
ip = {self.ip}
connections = {12000 // groups if self.displaced else 0}
new_per_s = {900 / groups}
start_ms = 1500
lifetime_ms = {20000 if self.displaced else 500}
"""
            if self.is_skewed:  # The first address opens 38% of the connections.
                text += "client_addresses = 100000\naddress_zipf = 1.5\n"
            if self.placement == "claimed":
                text += f'[[event]]\nat_ms = 0\ndo = "backend_claim"\nsite = {group}\nbackend = 0\n'
                text += f"port = {7000 + group}\n"
        return text + (f'[[event]]\nat_ms = 3000\ndo = "{self.event}"\nsite = 0\n' if self.displaced else "")


def trials() -> dict[str, Trial]:
    listed = {}
    for name, three in {"six": Trial(KESTREL), "world": Trial(WORLD), "world5": Trial(WORLD, 5)}.items():
        listed[f"{name}-plain"] = replace(three, mapped=False)
        listed[name] = three
        listed[f"{name}-wrong"] = replace(three, wrongly=0.1)
        listed[f"{name}-wrong-udp"] = replace(three, wrongly=0.1, protocol="udp")
        listed[f"{name}-skewed"] = replace(three, is_skewed=True)
        listed[f"{name}-partners"] = replace(three, partners=min(len(three.links), 8))
        variants = {
            "udp6": replace(three, protocol="udp", ip=6),
            "claimed": replace(three, placement="claimed"),
            "hash": replace(three, placement="anywhere"),
        }
        for displaced in ("nearest", "spread"):
            for protocol in ("tcp", "udp"):
                lost = replace(three, protocol=protocol, displaced=displaced)
                variants[f"loss-{displaced}-{protocol}"] = replace(lost, placement="claimed")
                variants[f"near-loss-{displaced}-{protocol}"] = lost
                variants[f"drain-{displaced}-{protocol}"] = replace(lost, event="site_drain")
        for variant, trial in variants.items():
            listed[f"{name}-{variant}-plain"] = replace(trial, mapped=False)
            listed[f"{name}-{variant}"] = trial
    return listed


def spread_of(waits: list[float]) -> str:
    p99 = statistics.quantiles(waits, n=100)[-1]
    return f"{statistics.median(waits):.1f}, {statistics.mean(waits):.1f}, {p99:.0f}"


def run(command: list[str], folder: Path, trial: Trial) -> str:
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "drill.toml").write_text(trial.scenario())
    (folder / "report.json").unlink(missing_ok=True)
    options = [f"{folder}/drill.toml", f"--report={folder}/report.json", f"--history={folder}"]
    done = subprocess.run([*command, *options], capture_output=True, text=True)
    if not (folder / "report.json").exists():
        return f"it failed: {done.stderr[-300:]}"
    report = json.loads((folder / "report.json").read_text())
    with (folder / "servers.csv").open() as servers, (folder / "clients.csv").open() as clients:
        hosts = {row["conn"]: int(row["site"]) for row in csv.DictReader(servers)}
        rows = [row for row in csv.DictReader(clients) if row["established_us"] and row["conn"] in hosts]
    matrix = trial.matrix()
    waits = [
        (int(row["established_us"]) - int(row["first_sent_us"])) / 1000
        - (CLIENT_MS + matrix[int(row["first_site"])][hosts[row["conn"]]])
        for row in rows
        if row["first_site"] and int(row["first_sent_us"]) > 0
    ]
    text = f"{report['verdict']}; wait {spread_of(waits)} ms"
    if table_bytes := report["cost"]["replication_bytes"]:  # A twin counts none.
        text += f"; {table_bytes / len(waits):.0f} table bytes each"
    if trial.displaced:
        text += f"; most delay {report['added_delay_ms']['max']}, last reset {report['reset_ms']['max']}"
        text += f"; {report['connections']['refused']} refused"
    return text + f"; violations { {kind: n for kind, n in report['violations'].items() if n} }"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("names", nargs="*", default=list(trials()))
    parser.add_argument("--run", default="build/tests/twin/drill_twin", help="what runs a scenario")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    with ThreadPoolExecutor(options.jobs) as pool:
        lines = pool.map(
            lambda name: run(options.run.split(), options.folder / name, trials()[name]), options.names
        )
        for name, line in zip(options.names, lines, strict=True):
            print(f"{name}: {line}", flush=True)


if __name__ == "__main__":
    main()
