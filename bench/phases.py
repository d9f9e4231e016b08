#!/usr/bin/env python3
"""Runs a drill, and shows when each phase ends, what the nodes do meanwhile, and which are last.

Every time is by the drill's clock, and a core is one CPU second in one of its seconds.
Options that it does not know go to `flowfabric drill`. With no scenario it reads an earlier run's folder.
On several machines, collect their folders into one, and have `drill-merge` write report.json there.
"""

import argparse
import asyncio
import bisect
import collections
import itertools
import json
import re
import statistics
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from recorder import FAULT, ROUND_S, Row, record

ROOT = Path(__file__).resolve().parent.parent
NODES = ("forwarder", "agent")
ROLES = (*NODES, "etcd", "lab-clients", "lab-servers", "relay")
TIMED_LINE = re.compile(r" *([\d.]+) s  ")
READY_LINE = re.compile(r"the fabric is ready after ([\d.]+) s")
SHARES = (0.5, 0.9, 1.0)
STEP_S = 0.02
CALM_S = 3

Reading = Callable[[Row], float]


def field(*names: str) -> Reading:
    return lambda row: float(sum(row[name] for name in names))


def counter(key: str) -> Reading:
    """A family's name stands for its sum."""
    return lambda row: float(
        sum(n for name, n in row["counters"].items() if key in (name, name.split(".")[0]))
    )


CPU = field("user_s", "kernel_s")


class Series:
    """The samples of one process or thread."""

    def __init__(self, name: str, rows: list[Row]) -> None:
        self.name = name
        self.rows = rows
        self.times: list[float] = [row["at_s"] for row in rows]

    def value(self, read: Reading, at_s: float) -> float:
        after = bisect.bisect(self.times, at_s)
        if after in (0, len(self.rows)):
            return read(self.rows[-1]) if after else 0
        part = (at_s - self.times[after - 1]) / (self.times[after] - self.times[after - 1])
        return (1 - part) * read(self.rows[after - 1]) + part * read(self.rows[after])

    def rate(self, read: Reading, from_s: float, to_s: float) -> float:
        return (self.value(read, to_s) - self.value(read, from_s)) / (to_s - from_s)

    def first(self, holds: Callable[[Row], bool], from_s: float) -> float | None:
        """Half way between the first sample since then for which it holds, and the one before."""
        for index in range(bisect.bisect(self.times, from_s), len(self.rows)):
            if holds(self.rows[index]):
                return (self.times[index] + max(self.times[max(index - 1, 0)], from_s)) / 2
        return None


def read_samples(file: Path) -> list[Row]:
    """One machine's. Each gets a time, counted from the start of the timed part."""
    rows = [json.loads(line) for line in file.read_text().splitlines()]
    timed = [row for row in rows if "at_s" in row]
    real_times = [row["real_s"] for row in timed]
    times = list(itertools.accumulate((row["at_s"] for row in timed), max))
    for row in rows:
        row.setdefault("at_s", times[max(bisect.bisect(real_times, row["real_s"]) - 1, 0)])
    # The last sample before a line is older than the line.
    zero = max(
        row["at_s"] - float(match[1]) for row in rows if (match := TIMED_LINE.match(row.get("text", "")))
    )
    return [row | {"at_s": row["at_s"] - zero} for row in rows]


class Run:
    """Times count from the start of the timed part. Real times are those of the first machine."""

    def __init__(self, folder: Path) -> None:
        self.report = json.loads((folder / "report.json").read_text())
        machines = [read_samples(file) for file in sorted(folder.glob("samples*.jsonl"))]
        self.rows = machines[0]
        lines = [row for row in self.rows if row["kind"] == "line"]
        grouped = collections.defaultdict(list)
        for machine, rows in enumerate(machines):
            for row in rows:
                if row["kind"] != "line":
                    role = row["name"].partition("/")[0] if row["kind"] == "lab" else row["kind"]
                    grouped[role, row["name"], machine].append(row)
        self.series: dict[str, list[Series]] = collections.defaultdict(list)
        for (role, name, _), own in grouped.items():
            self.series[role].append(Series(name, own))

        self.ready_s, start_s = next(
            (row["at_s"], float(match[1])) for row in lines if (match := READY_LINE.match(row["text"]))
        )
        self.began_s = self.ready_s - start_s
        self.stop_s = self.report["duration_ms"] / 1000
        self.fault_s = next(float(row["text"].split()[0]) for row in lines if FAULT.search(row["text"]))
        self.real_span_s = (lines[0]["real_s"], lines[-1]["real_s"])

    def real_s(self, at_s: float) -> float:
        return float(next((row for row in self.rows if row["at_s"] >= at_s), self.rows[-1])["real_s"])

    def rates(self, roles: Iterable[str], read: Reading, from_s: float, to_s: float) -> list[float]:
        """Of those that ran in that time."""
        ran = [one for role in roles for one in self.series[role] if one.times[-1] > from_s]
        return [one.rate(read, from_s, to_s) for one in ran]

    def times_of_shares(self, read: Reading, from_s: float, to_s: float) -> list[float]:
        """When the nodes had counted each share of what they counted in that time."""
        nodes = [node for role in NODES for node in self.series[role]]

        def total(at_s: float) -> int:
            return round(sum(node.value(read, at_s) for node in nodes))

        steps = [from_s + STEP_S * step for step in range(round((to_s - from_s) / STEP_S) + 1)]
        before, after = total(from_s), total(steps[-1])
        return [
            steps[bisect.bisect_left(steps, before + share * (after - before), key=total)] for share in SHARES
        ]


def table(heading: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    lines = [heading, ["---"] + ["--:"] * (len(heading) - 1), *rows]
    return "".join(f"| {' | '.join(cells)} |\n" for cells in lines)


def shares_of(times: Iterable[float]) -> list[float]:
    ordered = sorted(times)
    return [ordered[round(share * (len(ordered) - 1))] for share in SHARES]


def the_last(run: Run, times: dict[Series, float], from_s: float) -> str:
    """The last tenth: their sites, and how busy they were beside the others."""
    ordered = sorted(times, key=times.__getitem__)
    last = ordered[-max(len(ordered) // 10, 1) :]
    sites = collections.Counter(node.name.partition("-")[0] for node in last)

    def cores(nodes: list[Series]) -> float:
        return statistics.mean(node.rate(CPU, from_s, max(times.values()) + STEP_S) for node in nodes)

    where = ", ".join(f"{count} in {site}" for site, count in sites.most_common(3))
    return f"{where}; {cores(last):.2f} of a core against {cores(ordered):.2f}"


def lean_times(run: Run) -> Iterator[float]:
    """The ends of the tenths of a second after the fault in which too few connections opened."""
    opened = counter("opened_connections")
    calm = sum(run.rates(["agent"], opened, run.fault_s - CALM_S, run.fault_s))
    for tenth in range(round(run.fault_s * 10), round((run.stop_s - ROUND_S) * 10)):
        if sum(run.rates(["agent"], opened, tenth / 10, (tenth + 1) / 10)) < 0.9 * calm:
            yield (tenth + 1) / 10


def phase_rows(run: Run) -> Iterator[list[str]]:
    def row(name: str, times: list[float], from_s: float, last: str = "") -> list[str]:
        return [name, *(f"{at_s - from_s:.2f}" for at_s in times), last]

    def machines(name: str, role: str, holds: Callable[[Row], bool], from_s: float) -> Iterator[list[str]]:
        times = {node: at_s for node in run.series[role] if (at_s := node.first(holds, from_s)) is not None}
        if times:
            yield row(
                f"{name} ({len(times)})", shares_of(times.values()), from_s, the_last(run, times, from_s)
            )

    for role in NODES:
        yield from machines(f"Start: {role}s ready", role, lambda row: bool(row["ready"]), run.began_s)
    opened = run.times_of_shares(counter("opened_connections"), run.ready_s, 0)
    yield row("Opening: connections", opened, run.ready_s)
    for health in ("suspect", "dead"):
        gone = {health, "dead"}
        yield from machines(
            f"Detecting: forwarders find a site {health}",
            "forwarder",
            lambda row, gone=gone: bool(gone & set(row["sites"])),  # type: ignore[misc]
            run.fault_s,
        )
    for name, key in (
        ("Moving: a moved connection's worst added delay", "added_delay_ms"),
        ("Resetting", "reset_ms"),
    ):
        yield row(name, [run.report[key][part] / 1000 for part in ("p50", "p90", "max")], 0)
    refused = run.times_of_shares(counter("refused_connections"), run.fault_s, run.stop_s)
    yield row("Newcomers again: refusals over", refused, run.fault_s)
    recovered_s = max(lean_times(run), default=run.fault_s) - run.fault_s
    yield ["Newcomers again: openings back at 90% of the calm's", "", "", f"{recovered_s:.2f}", ""]


def request_rows(run: Run) -> Iterator[list[str]]:
    for key in (
        "setup_ms",
        "round_trip_ms",
        "fabric_delay_ms",
        "added_delay_ms",
        "bystander_delay_ms",
        "reset_ms",
    ):
        yield [f"`{key}`", *(f"{run.report[key][part]:,.1f}" for part in ("p50", "p99", "max"))]


def share_rows(run: Run) -> Iterator[list[str]]:
    periods = {
        "Start": (run.began_s, run.ready_s),
        "Opening": (run.ready_s, 0),
        "Calm": (run.fault_s - CALM_S, run.fault_s),
        "1st second of the loss": (run.fault_s, run.fault_s + 1),
        "2nd second": (run.fault_s + 1, run.fault_s + 2),
        "The rest": (run.fault_s + 2, run.stop_s),
    }
    for role, (name, period) in itertools.product(NODES, periods.items()):
        user, kernel, control, disk = (
            statistics.mean(run.rates([role], field(key), *period))
            for key in ("user_s", "kernel_s", "other_threads_s", "disk_bytes")
        )
        busiest = max(run.rates([role], CPU, *period))
        shares = (user, kernel, 1 - user - kernel, control, busiest)
        yield [f"{name}: {role}s", *(f"{100 * share:.1f}" for share in shares), f"{disk:.0f}"]


def second_rows(run: Run) -> Iterator[list[str]]:
    def short(rate: float) -> str:
        return (
            f"{rate / 1e6:.1f}M" if rate >= 1e6 else f"{rate / 1e3:.0f}k" if rate >= 1e4 else str(round(rate))
        )

    def row(name: str, role: str, read: Reading, show: Callable[[list[float]], str]) -> list[str]:
        return [name, *(show(run.rates([role], read, at_s, at_s + 1)) for at_s in range(int(run.stop_s)))]

    for role in ROLES:
        yield row(f"Cores: {role}", role, CPU, lambda rates: short(sum(rates)))
    for role in NODES:
        yield row(f"Busiest {role}", role, CPU, lambda rates: f"{max(rates):.2f}")
    for role in NODES:
        for name in sorted({name for node in run.series[role] for name in node.rows[-1]["counters"]}):
            cells = row(f"{role} `{name}`", role, counter(name), lambda rates: short(sum(rates)))
            if set(cells[1:]) != {"0"}:
                yield cells


def show(run: Run) -> None:
    factor = run.report["slow_motion"]["factor"]
    print(f"{run.report['name']}, seed {run.report['seed']}: {run.report['verdict']}.", end=" ")
    print(
        "In real time." if factor == 1 else f"In slow motion: the timed part ran {factor:.3g} times slower."
    )
    edges = (run.real_span_s[0], *map(run.real_s, (run.ready_s, 0, run.stop_s)), run.real_span_s[1])
    names = ("start", "opening", "timed part", "final exchange and judging")
    spans = (
        f"{name} {to - since:.0f}" for name, (since, to) in zip(names, itertools.pairwise(edges), strict=True)
    )
    print(f"Real seconds: {', '.join(spans)}.")
    peaks = {
        role: sum(max(row["rss_bytes"] for row in one.rows) for one in run.series[role]) / 1e9
        for role in (*NODES, "etcd", "drill")
    }
    print(f"Peak GB: {', '.join(f'{role} {peak:.1f}' for role, peak in peaks.items())}.\n")
    print(table(["Phase, s", "Half", "90%", "Last", "The last tenth"], phase_rows(run)))
    print(table(["Request, ms", "Typical", "Slowest 1%", "Worst"], request_rows(run)))
    heading = [
        "% of a core",
        "Computing",
        "Kernel",
        "Waiting",
        "Control threads",
        "Busiest node",
        "Disk, B/s",
    ]
    print(table(heading, share_rows(run)))
    print(table(["In second", *map(str, range(int(run.stop_s)))], second_rows(run)))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("folder", type=Path, help="for the report and the samples")
    parser.add_argument("scenario", nargs="?", help="one that loses a site, or cuts one off")
    parser.add_argument("--program", default=ROOT / "build/flowfabric")
    parser.add_argument("--machine", help="as for the drill")
    arguments, options = parser.parse_known_args()
    folder, machine = arguments.folder, arguments.machine
    report = folder / "report.json"
    status = 0
    if arguments.scenario:
        folder.mkdir(parents=True, exist_ok=True)
        command = [str(arguments.program), "drill", arguments.scenario, *options]
        if machine:
            command += [f"--machine={machine}", f"--part={folder}/{machine}.part"]
            return asyncio.run(record(command, folder / f"samples-{machine}.jsonl"))
        status = asyncio.run(record([*command, f"--report={report}"], folder / "samples.jsonl"))
    if not report.exists():
        sys.exit(f"{report} is missing")
    show(Run(folder))
    return status


if __name__ == "__main__":
    sys.exit(main())
