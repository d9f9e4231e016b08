#!/usr/bin/env python3
"""Measures what Kestrel's mix costs through a site's loss, and then what each unit of work costs.

A run that was void, answered wrongly or saved work by refusing gives no figure.
Options that it does not know go to `flowfabric drill`.
"""

import argparse
import json
import random
import re
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from meter import LAB, PERIOD_S, PRODUCT, NoReportError, Run, run_drill

ROOT = Path(__file__).resolve().parent.parent
MIX = (ROOT / "scenarios/large/capacity.toml").read_text()
ROLES = PRODUCT + LAB
SITES = 6
CONNECTIONS = 30_000_000  # Like all loads here, before scaling.
OPENING_S = 12
STEADY_S = 4  # This long before the event, or the end.
EVENT_S = 7
AFTERMATH_S = 3.8
BATCH_MS = 3
# As shares of the connections. Some SYNs die with the site, and TCP's back-off makes a few clients late.
MOST_REFUSED_IN_A_LOSS = 0.025
MOST_LATE = 0.0008
SITE_LOSS = ['do = "site_down"\nsite = 0']
SITES_SWAP_PLAYERS = [f'do = "route_shift"\nsite = {site}\nto = {1 - site}\nshare = 1.0' for site in (0, 1)]

ByRole = dict[str, float]


class NoFigureError(Exception):
    """The run's cost says nothing. The argument says why."""


def objections_to(report: dict[str, Any], *, loses_a_site: bool) -> list[str]:
    connections = report["connections"]
    counts = report["violations"] | {name: report[name] for name in ("stray_packets", "wrong_refusals")}
    counts |= {name: connections[name] for name in ("refused", "refused_calm", "young_lost")}
    allowed = {"late": MOST_LATE, "refused": MOST_REFUSED_IN_A_LOSS} if loses_a_site else {}
    found = [f"{n} {name}" for name, n in counts.items() if n > allowed.get(name, 0) * connections["peak"]]
    return found + ([f"void: {report['void_reason']}"] if "void_reason" in report else [])


def unit_scenario(seconds: int, events: list[str], **traffic: float) -> str:
    """One kind of work on the mix's links. Fixed rests make the passes cost the same in every such run."""
    topology = MIX[MIX.index("[topology]") : MIX.index("[[traffic]]")]
    topology = re.sub(r"backends_per_host.*", f"backends_per_host = 20\nbatch_ms = {BATCH_MS}", topology)
    quiet = {
        "connections": 0,
        "new_per_s": 0,
        "packets_per_s": 0,
        "server_packets_per_s": 0,
        "lifetime_ms": 1e9,
    }
    lines = [f'name = "unit"\nduration_ms = {seconds * 1000}', topology, "[[traffic]]"]
    lines += [f"{key} = {value}" for key, value in (quiet | traffic).items()]
    return "\n".join(lines + [f"[[event]]\nat_ms = {EVENT_S * 1000}\n{event}" for event in events])


@dataclass
class Rig:
    folder: Path
    program: Path
    scale: float
    copies: int | None
    drill_options: list[str]

    def run(self, name: str, text: str) -> Run:
        scenario = self.folder / f"{name}.toml"
        copies = "" if self.copies is None else f"\ncopies = {self.copies}"
        scenario.write_text(text.replace("[topology]", f"[topology]{copies}"))
        seed = random.randrange(1_000_000)
        print(f"{name}, seed {seed}", flush=True)
        command = [str(self.program), "drill", str(scenario), f"--seed={seed}", f"--scale={self.scale}"]
        command += [f"--opening-per-s={CONNECTIONS * self.scale / OPENING_S}"]
        # A node pays for each thread that it sends to, so their number must not follow the machine.
        command += [f"--{job}-threads=3" for job in ("relay", "client", "server")]
        try:
            run = run_drill(command + self.drill_options, self.folder / f"{name}.json")
        except NoReportError as error:
            raise NoFigureError(f"{name}: {error}") from error
        if objections := objections_to(run.report, loses_a_site="site_down" in text):
            raise NoFigureError(f"{name}: {', '.join(objections)}")
        return run


def steady_cores(run: Run, until_s: float) -> ByRole:
    return {role: run.cores([role], until_s - STEADY_S, until_s - PERIOD_S) for role in ROLES}


def figures_of_mix(run: Run, loss_s: float) -> dict[str, float]:
    report, cost, connections = run.report, run.report["cost"], run.report["connections"]
    seconds = report["duration_ms"] / 1000
    million_connection_seconds = connections["peak"] * seconds / 1e6
    starts = [sample.at_s for sample in run.samples if loss_s - PERIOD_S <= sample.at_s <= seconds - 1]
    steady = steady_cores(run, loss_s)
    figures = {
        "core_us_per_connection_second": (cost["forwarder_cpu_s"] + cost["agent_cpu_s"])
        / million_connection_seconds,
        "steady_cores": sum(steady[role] for role in PRODUCT),
        "worst_second_cores": max(run.cores(PRODUCT, start, start + 1) for start in starts),
        "bytes_per_connection": round(run.sample(loss_s - PERIOD_S).product_bytes / connections["peak"]),
        "lab_core_us_per_connection_second": cost["lab_cpu_s"] / million_connection_seconds,
        "connections": connections["peak"],
        "refused": connections["refused"],
        "late": report["violations"]["late"],
        "fabric_delay_p999_ms": report["fabric_delay_ms"]["p999"],
    }
    return {name: round(value, 3) for name, value in figures.items()}


def us_each(cores: ByRole, less: ByRole, per_s: float) -> ByRole:
    return {role: round((cores[role] - less[role]) * 1e6 / per_s, 3) for role in ROLES}


def aftermath_cores(run: Run) -> ByRole:
    return {role: run.cores([role], EVENT_S, EVENT_S + AFTERMATH_S) for role in ROLES}


def measure_units(rig: Rig) -> Iterator[tuple[str, ByRole]]:
    """Each is a difference between two runs, or between two parts of one."""
    rest = steady_cores(rig.run("rest", unit_scenario(6, [], connections=CONNECTIONS // 2000)), 6)
    thin = unit_scenario(6, [], connections=CONNECTIONS // 30, packets_per_s=1.3)
    run = rig.run("passes", thin)
    passes, thin_pps = steady_cores(run, 6), run.report["load"]["offered_pps"]
    each_pass = us_each(passes, rest, SITES * 1000 / BATCH_MS)
    yield "pass", {role: each_pass[role] for role in PRODUCT}

    run = rig.run(
        "packets", unit_scenario(11, SITES_SWAP_PLAYERS, connections=CONNECTIONS, packets_per_s=1.3)
    )
    steady, moved = steady_cores(run, EVENT_S), run.report["connections"]["moved"]
    yield "packet_and_ack", us_each(steady, passes, run.report["load"]["offered_pps"] - thin_pps)
    yield "moved_connection", us_each(aftermath_cores(run), steady, moved / AFTERMATH_S)

    # Votes are released 20 s after a close.
    run = rig.run("churn", unit_scenario(29, [], new_per_s=2_250_000, lifetime_ms=2000))
    yield "connection", us_each(steady_cores(run, 29), passes, run.report["load"]["new_per_s"])

    run = rig.run("idle", unit_scenario(11, SITE_LOSS, connections=CONNECTIONS))
    steady, connections = steady_cores(run, EVENT_S), run.report["connections"]
    yield "idle_connection_second", us_each(steady, rest, connections["peak"])
    survivors = steady | {role: steady[role] * (SITES - 1) / SITES for role in PRODUCT}
    yield "lost_connection", us_each(aftermath_cores(run), survivors, connections["reset"] / AFTERMATH_S)


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/run cost", description=__doc__, allow_abbrev=False)
    parser.add_argument("--scale", type=float, default=0.04, help="the share of Kestrel (0.04, for 12 cores)")
    parser.add_argument("--copies", type=int, help="sites that vote on each shard (all six)")
    parser.add_argument("--only", choices=["mix", "units"], help="leave the other part out")
    parser.add_argument("--program", type=Path, default=ROOT / "build/flowfabric", help="another build's")
    parser.add_argument("--reports", type=Path, help="keep each drill's report and output in this folder")
    options, drill_options = parser.parse_known_args()

    result: dict[str, Any] = {"scale": options.scale, "copies": options.copies or SITES}
    with tempfile.TemporaryDirectory() as scratch:
        rig = Rig(
            options.reports or Path(scratch), options.program, options.scale, options.copies, drill_options
        )
        rig.folder.mkdir(parents=True, exist_ok=True)
        try:
            if options.only != "units":
                (loss,) = (event for event in tomllib.loads(MIX)["event"] if event["do"] == "site_down")
                result |= figures_of_mix(rig.run("mix", MIX), loss["at_ms"] / 1000)
            if options.only != "mix":
                for unit, cost in measure_units(rig):
                    result.setdefault("unit_us", {})[unit] = cost
        except NoFigureError as error:
            print(f"no figure for {error}", file=sys.stderr)
            result["no_figure"] = str(error)
    print(json.dumps(result))
    return 1 if "no_figure" in result else 0


if __name__ == "__main__":
    sys.exit(main())
