#!/usr/bin/env python3
"""Offers three times as many new connections as the forwarders can open, beside open ones.

The six forwarders share one core, so that they give out before the lab does. The rate rises until they refuse
many, and the most that they opened is their capacity.
Options that it does not know go to `flowfabric drill`.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
from dataclasses import asdict, dataclass
from pathlib import Path

PROGRAM = Path(__file__).resolve().parent.parent / "build/flowfabric"
STANDING = 50_000
STORM_S = 8
STEP = 1.15
SATURATED = 0.85  # Batches grow with the load, so the first refusals come short of the capacity.
SCENARIO = """name = "overload"
duration_ms = {duration_ms}

[topology]
forwarders_per_site = 1
backends_per_site = 20
backends_per_host = 20

[[traffic]]
name = "open"
connections = {standing}
new_per_s = 0
lifetime_ms = 3_600_000
packets_per_s = 2

[[traffic]]
name = "new"
connections = 0
new_per_s = {rate}
stop_ms = {stop_ms}
lifetime_ms = 1000
packets_per_s = 0
server_packets_per_s = 0
"""
NODE_PROGRAM = """#!/bin/sh
[ "$1" != forwarder ] || exec taskset -c {core} "{program}" "$@"
exec "{program}" "$@"
"""


@dataclass
class Trial:
    offered_per_s: int
    opened_per_s: int
    refused: int
    slowest_answer_ms: float
    harmed: int  # Late, reset, unanswered or wrongly served.
    worst_delay_ms: float


def drill(rate: int, folder: Path, options: list[str]) -> Trial:
    scenario, report_file = folder / "overload.toml", folder / f"{rate}.json"
    stop_ms = 1000 * STORM_S
    text = SCENARIO.format(duration_ms=stop_ms + 2000, standing=STANDING, rate=rate, stop_ms=stop_ms)
    scenario.write_text(text)
    command = [str(PROGRAM), "drill", str(scenario), f"--report={report_file}"]
    command += [f"--node-program={folder / 'node'}", f"--seed={random.randrange(1_000_000)}"]
    done = subprocess.run(command + options, capture_output=True, text=True, check=False)
    if not report_file.exists():
        sys.exit(done.stderr.strip())
    report = json.loads(report_file.read_text())
    if report["verdict"] == "void":
        sys.exit(f"the drill at {rate} a second was void: {report['void_reason']}")
    counts = report["connections"]
    trial = Trial(
        rate,
        (counts["opened"] - STANDING) // STORM_S,
        counts["refused"],
        report["setup_ms"]["max"],
        sum(report["violations"].values()) + counts["reset"],
        report["added_delay_ms"]["max"],
    )
    print(trial, flush=True)
    return trial


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/run overload", description=__doc__, allow_abbrev=False)
    parser.add_argument("--first-rate", type=int, default=50_000, help="new connections a second (50000)")
    options, drill_options = parser.parse_known_args()
    core, *others = sorted(os.sched_getaffinity(0))
    if not others or options.first_rate * (STEP - 1) < 1:
        parser.error("it needs two cores or more, and a rate of 10 or more")
    os.sched_setaffinity(0, others)

    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        (folder / "node").write_text(NODE_PROGRAM.format(core=core, program=PROGRAM))
        (folder / "node").chmod(0o755)
        trials = [drill(options.first_rate, folder, drill_options)]
        while trials[-1].opened_per_s > SATURATED * trials[-1].offered_per_s:
            trials.append(drill(int(trials[-1].offered_per_s * STEP), folder, drill_options))
        if len(trials) == 1:
            sys.exit("the first rate was too high already: give a lower --first-rate")
        capacity = max(trial.opened_per_s for trial in trials)
        overload = drill(3 * capacity, folder, drill_options)
    served = round(overload.opened_per_s / capacity, 2)
    print(json.dumps({"capacity_per_s": capacity, "served_of_capacity": served} | asdict(overload)))
    return 1 if overload.harmed else 0


if __name__ == "__main__":
    sys.exit(main())
