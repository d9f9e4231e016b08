#!/usr/bin/env python3
"""Measures what a site's loss costs the forwarders, in probes and in CPU, for each lost connection.

It runs scenarios/large/lost-connections.toml with and without the loss. All the extra CPU is charged to the
lost connections, the moved players' lookups included. Options that it does not know go to `flowfabric drill`.
"""

import argparse
import json
import random
import re
import statistics
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
SCENARIO = (ROOT / "scenarios/large/lost-connections.toml").read_text()
SITES = 6
WORKLOADS = {
    "silent": re.sub(r"(?m)^(\w*packets_per_s) = .*$", r"\1 = 0", SCENARIO),
    "kestrel": SCENARIO,
}


def drill(program: Path, scenario: str, options: list[str]) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as folder:
        path, report = Path(folder, "scenario.toml"), Path(folder, "report.json")
        path.write_text(scenario)
        command = [str(program), "drill", str(path), f"--report={report}", "--allow-excused", *options]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode != 0:
            sys.exit(f"the drill did not hold:\n{done.stdout}{done.stderr}")
        figures: dict[str, Any] = json.loads(report.read_text())
        return figures


def trial(program: Path, scenario: str, options: list[str]) -> dict[str, float]:
    options = [f"--seed={random.randrange(1_000_000)}", *options]
    calm = drill(program, scenario[: scenario.index("[[event]]")], options)
    loss = drill(program, scenario, options)
    plan = tomllib.loads(scenario)
    dark_share = (1 - plan["event"][0]["at_ms"] / plan["duration_ms"]) / SITES
    # The dark site's forwarders, and the traffic of its game servers, cost nothing from then on.
    usual_cpu_s = calm["cost"]["forwarder_cpu_s"] * (1 - dark_share)
    lost = loss["connections"]["reset"]
    probes = loss["counters"]["forwarders"]["probes"]
    return {
        "cpu_us": (loss["cost"]["forwarder_cpu_s"] - usual_cpu_s) / lost * 1e6,
        "probes": (probes["dying_host"] + probes["stranded"]) / lost,
        "quorum_reads": loss["counters"]["forwarders"]["lookups"]["wide"] / lost,
        "reset_max_ms": loss["reset_ms"]["max"],
        "lost": lost,
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run loss", description=__doc__, allow_abbrev=False)
    parser.add_argument("--repeats", type=int, choices=range(1, 100), default=3, metavar="N", help="(3)")
    parser.add_argument("--workload", choices=WORKLOADS, help="only this one")
    parser.add_argument("--program", type=Path, default=ROOT / "build/flowfabric")
    options, drill_options = parser.parse_known_args()

    result: dict[str, float] = {}
    for workload in [options.workload] if options.workload else WORKLOADS:
        trials = []
        for _ in range(options.repeats):
            trials.append(trial(options.program, WORKLOADS[workload], drill_options))
            print(workload, {name: round(value, 2) for name, value in trials[-1].items()}, flush=True)
        for name in trials[0]:
            result[f"{workload}_{name}"] = round(statistics.median(one[name] for one in trials), 2)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
