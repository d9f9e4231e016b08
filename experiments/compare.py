#!/usr/bin/env python3
"""Runs a study's drills on each of its designs, and prints the results side by side as Markdown."""

import argparse
import csv
import json
import os
import statistics
import subprocess
import tempfile
import tomllib
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
BUILD = HERE.parent / "build"
PRODUCT = "flowfabric"
DRILL_RAN = (0, 1, 3, 4)  # Held, broken, void or excused.

Figures = dict[str, float]


@dataclass
class Study:
    designs: list[str]  # CMake targets.
    counts: list[str]  # Summed over the seeds.
    costs: list[str]  # The median of the seeds, and their range.


STUDIES = {
    "usual_designs": Study(
        ["local_table", "copied_table", PRODUCT],
        ["moved", "misrouted packets", "misrouted connections", "broken", "young lost", "unreset",
         "unreset silent", "late", "unanswered", "refused"],
        ["setup p50 ms", "wait p50 ms", "table bytes", "forwarder CPU s", "agent CPU s"],
    ),
    "wait_at_connect": Study(
        ["plain_round", PRODUCT, "own_site", "nearby_plain_round", "nearby"],
        ["opened", "violations", "refused"],
        ["setup p50 ms", "setup p99 ms", "wait p50 ms", "wait mean ms", "wait p99 ms", "table bytes",
         "tunnel bytes", "forwarder CPU s", "agent CPU s"],
    ),
}  # fmt: skip


def program_of(design: str) -> Path:
    return BUILD / design if design == PRODUCT else BUILD / "experiments" / design


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open() as file:
        return list(csv.DictReader(file))


def plain_round_trip_ms(topology: dict[str, Any], ingress: int, host: int) -> float:
    links = topology["site_rtt_ms"]
    between = 0 if ingress == host else links[ingress][host] if isinstance(links, list) else links
    return float(topology["client_rtt_ms"] + between)


def history_figures(folder: Path, topology: dict[str, Any]) -> Figures:
    """The wait is a connection's setup time less the round trip from its client to its server."""
    visits = defaultdict(list)
    for visit in sorted(read_rows(folder / "servers.csv"), key=lambda row: int(row["first_us"])):
        visits[visit["conn"]].append(int(visit["site"]))
    clients = read_rows(folder / "clients.csv")
    waits_ms = [
        (int(client["established_us"]) - int(client["first_sent_us"])) / 1000
        - plain_round_trip_ms(topology, int(client["first_site"]), visits[client["conn"]][0])
        for client in clients
        if client["established_us"] and int(client["first_sent_us"]) >= 0
    ]
    return {
        "arrivals": len(waits_ms),
        "wait p50 ms": statistics.median(waits_ms),
        "wait mean ms": statistics.mean(waits_ms),
        "wait p99 ms": statistics.quantiles(waits_ms, n=100)[-1],
        "misrouted connections": sum(len(sites) > 1 for sites in visits.values()),
        "unreset silent": silent_unreset(folder, clients, visits),
    }


def silent_unreset(folder: Path, clients: list[dict[str, str]], visits: dict[str, list[int]]) -> int:
    """Silent clients of a dead site that were still waiting 2 s after its death."""
    deaths_us = {
        int(event["site"]): int(event["at_us"])
        for event in read_rows(folder / "events.csv")
        if event["do"] == "site_down"
    }
    return sum(
        not client["ended_us"] or int(client["ended_us"]) > deaths_us[visits[client["conn"]][0]] + 2_000_000
        for client in clients
        if client["group"] == "silent" and client["established_us"] and visits[client["conn"]][0] in deaths_us
    )


def read_figures(folder: Path, scenario: Path) -> Figures:
    report = json.loads((folder / "report.json").read_text())
    violations, connections, cost = report["violations"], report["connections"], report["cost"]
    history = history_figures(folder, tomllib.loads(scenario.read_text())["topology"])
    return history | {
        "void runs": report["verdict"] == "void",
        "violations": sum(violations.values()),
        "misrouted packets": violations["misrouted"],
        "broken": violations["broken"],
        "unreset": violations["blackholed"],
        "late": violations["late"],
        "unanswered": violations["unanswered"],
        "young lost": connections["young_lost"],
        "moved": connections["moved"],
        "opened": connections["opened"],
        "refused": connections["refused"],
        "setup p50 ms": report["setup_ms"]["p50"],
        "setup p99 ms": report["setup_ms"]["p99"],
        "table bytes": cost["replication_bytes"] / history["arrivals"],
        "tunnel bytes": cost["tunnel_bytes"] / history["arrivals"],
        "forwarder CPU s": cost["forwarder_cpu_s"],
        "agent CPU s": cost["agent_cpu_s"],
    }


def drill(out: Path, scenario: Path, design: str, seed: int) -> Figures:
    """A run that `out` already holds is not repeated."""
    folder = out / scenario.stem / design / str(seed)
    if not (folder / "report.json").exists():
        folder.mkdir(parents=True, exist_ok=True)
        options = [f"--seed={seed}", f"--report={folder}/report.json", f"--history={folder}"]
        command = [str(BUILD / PRODUCT), "drill", str(scenario), f"--node-program={program_of(design)}"]
        with tempfile.TemporaryDirectory() as logs:  # A drill keeps its nodes' files when a promise breaks.
            environment = os.environ | {"TMPDIR": logs}
            result = subprocess.run(
                command + options, capture_output=True, text=True, check=False, env=environment
            )
        (folder / "output.txt").write_text(result.stdout + result.stderr)
        if result.returncode not in DRILL_RAN or not (folder / "report.json").exists():
            raise RuntimeError(f"{folder}: {result.stdout}{result.stderr}")
    return read_figures(folder, scenario)


def total(values: list[float]) -> str:
    return f"{sum(values):,.0f}"


def median_and_range(values: list[float]) -> str:
    digits = 1 if max(values) < 10 else 0
    return f"{statistics.median(values):.{digits}f} ({min(values):.{digits}f}-{max(values):.{digits}f})"


def print_table(
    results: dict[tuple[str, str], list[Figures]], columns: list[str], combine: Callable[[list[float]], str]
) -> None:
    print("\n| drill | design | " + " | ".join(columns) + " |\n|---|---|" + "--:|" * len(columns))
    for names, runs in results.items():
        cells = [combine([run[column] for run in runs]) for column in columns]
        print("| " + " | ".join([*names, *cells]) + " |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", choices=STUDIES)
    parser.add_argument("out", type=Path, help="a folder for the reports and histories")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=1, help="drills at once; each takes 1 to 2 cores")
    args = parser.parse_args()
    study = STUDIES[args.study]
    subprocess.run(
        ["cmake", "--build", BUILD, "--target", "flowfabric-lab", *study.designs], check=True, stdout=2
    )

    scenarios = sorted((HERE / args.study / "drills").glob("*.toml"))
    runs = defaultdict(list)
    with ThreadPoolExecutor(args.jobs) as pool:
        # The designs take turns, so that a busy minute does not fall on one of them.
        for seed in range(1, args.seeds + 1):
            for scenario in scenarios:
                for design in study.designs:
                    runs[scenario.stem, design].append(pool.submit(drill, args.out, scenario, design, seed))
    results = {names: [run.result() for run in seeds] for names, seeds in runs.items()}
    print_table(results, [*study.counts, "void runs"], total)
    print_table(results, study.costs, median_and_range)


if __name__ == "__main__":
    main()
