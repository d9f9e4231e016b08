#!/usr/bin/env python3
"""Finds the most connections for each forwarder core at which scenarios/large/capacity.toml holds.

It climbs a ladder of sizes until a drill fails, then steps down until one size has held several times.
Options that it does not know go to `flowfabric drill`.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Callable
from dataclasses import asdict, dataclass, field
from functools import partial
from itertools import takewhile
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
SCENARIO = ROOT / "scenarios/large/capacity.toml"
PROGRAM = ROOT / "build/flowfabric"
FORWARDERS = 6
OPENING_S = 10  # Twice the rate of new connections, while none closes yet.
SIZES = [1000 * size for size in (10, 25, 50, 75, 100, 150, 200, 250, 300, 500, 750, 1000)]
MODES = {"bundled": "bundle = true", "single": "bundle = false"}
BAD_INPUT = 2
PASSED = {"held", "excused"}  # No load on a forwarder is ever an excuse.


@dataclass
class Trial:
    """One drill. `limit` says why it did not hold."""

    mode: str
    size: int
    seed: int
    verdict: str
    limit: str
    figures: dict[str, float] = field(default_factory=dict)

    def __str__(self) -> str:
        figures = ", ".join(f"{name} {value:g}" for name, value in self.figures.items())
        parts = (f"{self.mode} {self.size:,} a core, seed {self.seed}: {self.verdict}", self.limit, figures)
        return "; ".join(filter(None, parts))


def limit_of(report: dict[str, Any]) -> str:
    reasons = [report["void_reason"]] if "void_reason" in report else []
    reasons += [f"{count} {kind}" for kind, count in report["violations"].items() if count]
    reasons += [
        f"{bound['key']} is {bound['value']:g}" for bound in report["expectations"] if not bound["held"]
    ]
    return ", ".join(reasons)


def figures_of(report: dict[str, Any]) -> dict[str, float]:
    """Cores are means over the timed part. The lab's lateness is part of the measured delay."""
    cost, seconds = report["cost"], report["duration_ms"] / 1000
    counters = report["counters"]["forwarders"]
    figures = {
        "p99_ms": report["fabric_delay_ms"]["p99"],
        "p999_ms": report["fabric_delay_ms"]["p999"],
        "reset_max_ms": report["reset_ms"]["max"],
        "resets": report["connections"]["reset"],
        "probes": counters["probes"]["dying_host"],
        "wide_lookups": counters["lookups"]["wide"],
        "refused_busy": counters["refused_connections"]["busy"],
        "offered_mpps": report["load"]["offered_pps"] / 1e6,
        "busiest_forwarder_cores": cost["busiest_forwarder_cpu_s"] / seconds,
        "busiest_agent_cores": cost["busiest_agent_cpu_s"] / seconds,
        "lab_cores": cost["lab_cpu_s"] / seconds,
        "machine_cores": report["machines"]["busy_cores"],
        "lab_late_p99_ms": report["lab"]["lateness_ms"]["p99"],
        "relay_late_p99_ms": report["relay"]["late_ms"]["p99"],
    }
    return {name: round(value, 2) for name, value in figures.items()}


@dataclass
class Rig:
    folder: Path
    drill_options: list[str]
    trials: list[Trial] = field(default_factory=list)

    def holds(self, mode: str, size: int) -> bool:
        trial = self.drill(mode, size, seed=random.randrange(1_000_000))
        print(trial, flush=True)
        self.trials.append(trial)
        return trial.verdict in PASSED

    def drill(self, mode: str, size: int, seed: int) -> Trial:
        text = SCENARIO.read_text()
        connections = sum(group["connections"] for group in tomllib.loads(text)["traffic"])
        scenario = self.folder / f"{mode}.toml"
        scenario.write_text(text.replace(MODES["bundled"], MODES[mode]))
        report_file = self.folder / f"{mode}-{size}-{seed}.json"
        command = [str(PROGRAM), "drill", str(scenario), "--pin-forwarders", f"--seed={seed}"]
        command += [f"--scale={size * FORWARDERS / connections}", f"--report={report_file}"]
        command += [f"--opening-per-s={size * FORWARDERS / OPENING_S}"]
        done = subprocess.run(command + self.drill_options, capture_output=True, text=True, check=False)
        report_file.with_suffix(".log").write_text(done.stdout + done.stderr)
        if done.returncode == BAD_INPUT:
            sys.exit(done.stderr.strip())
        if not report_file.exists():
            return Trial(mode, size, seed, "unfinished", done.stderr.strip())
        report = json.loads(report_file.read_text())
        return Trial(mode, size, seed, report["verdict"], limit_of(report), figures_of(report))


def search(sizes: list[int], repeats: int, holds: Callable[[int], bool]) -> int:
    """The largest size that held `repeats` times and never failed, or 0."""
    held_once = list(takewhile(holds, sorted(sizes)))
    return next((size for size in reversed(held_once) if all(holds(size) for _ in range(repeats - 1))), 0)


def summary_of(mode: str, capacity: int, trials: list[Trial]) -> dict[str, Any]:
    """Only a broken drill bounds the capacity from above. In a void one it was the lab that gave out."""
    failed = [trial for trial in trials if trial.mode == mode and trial.verdict not in PASSED]
    nearest = min(failed, key=lambda trial: trial.size, default=None)
    return {
        f"connections_per_core_{mode}": capacity,
        f"{mode}_is_lower_bound": nearest is None or nearest.verdict != "broken",
    }


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("must be 1 or more")
    return int(text)


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/run capacity", description=__doc__, allow_abbrev=False)
    parser.add_argument("--sizes", type=positive, nargs="+", default=SIZES, help="connections for each core")
    parser.add_argument("--repeats", type=positive, default=3, help="how often the result must hold (3)")
    parser.add_argument("--mode", choices=MODES, help="only this one")
    parser.add_argument("--reports", type=Path, help="keep each drill's report and output in this folder")
    options, drill_options = parser.parse_known_args()

    result: dict[str, Any] = {}
    with tempfile.TemporaryDirectory() as scratch:
        rig = Rig(options.reports or Path(scratch), drill_options)
        rig.folder.mkdir(parents=True, exist_ok=True)
        for mode in [options.mode] if options.mode else MODES:
            capacity = search(options.sizes, options.repeats, partial(rig.holds, mode))
            result |= summary_of(mode, capacity, rig.trials)
    print(json.dumps(result | {"trials": [asdict(trial) for trial in rig.trials]}))
    return 0 if any(trial.figures for trial in rig.trials) else 1


if __name__ == "__main__":
    sys.exit(main())
