"""Runs a drill, and follows the CPU time and memory of each of its roles from outside.

A drill's report has only totals, and a fleet is sized by its worst second.
"""

import bisect
import contextlib
import json
import re
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PRODUCT = ("forwarder", "agent")
LAB = ("lab-clients", "lab-servers", "relay")
PERIOD_S = 0.1
PROGRESS = re.compile(r" *([\d.]+) s  open ")


@dataclass
class Sample:
    at_s: float
    cpu_s: dict[str, float]  # By role, since the start.
    product_bytes: int  # Heaps, tables and ledgers, but not the program.


@dataclass
class Run:
    """Times count from the start of the drill's timed part."""

    report: dict[str, Any]
    samples: list[Sample]

    def sample(self, at_s: float) -> Sample:
        """The last that was taken by then."""
        return self.samples[max(bisect.bisect(self.samples, at_s, key=lambda sample: sample.at_s) - 1, 0)]

    def cores(self, roles: Iterable[str], from_s: float, to_s: float) -> float:
        first, last = self.sample(from_s), self.sample(to_s)
        return sum(last.cpu_s[role] - first.cpu_s[role] for role in roles) / (last.at_s - first.at_s)


class Threads:
    """The threads of a process and its descendants. One that has ended keeps its last reading."""

    def __init__(self, root: int) -> None:
        self.root = root
        self.roles: dict[Path, str] = {}
        self.nodes: set[Path] = set()
        self.cpu_s: dict[Path, float] = defaultdict(float)

    def discover(self) -> None:
        processes = [Path(f"/proc/{self.root}")]
        while processes:
            process = processes.pop()
            with contextlib.suppress(OSError, IndexError):
                command = (process / "cmdline").read_text().split("\0")[1]
                if command in PRODUCT:
                    self.nodes.add(process)
                for thread in (process / "task").iterdir():
                    self.roles[thread] = (
                        command if command in PRODUCT else (thread / "comm").read_text().strip()
                    )
                    processes += [Path("/proc", child) for child in (thread / "children").read_text().split()]

    def sample(self) -> Sample:
        sample = Sample(time.monotonic(), defaultdict(float), 0)
        for thread, role in self.roles.items():
            with contextlib.suppress(OSError):
                self.cpu_s[thread] = int((thread / "schedstat").read_text().split()[0]) / 1e9
            sample.cpu_s[role] += self.cpu_s[thread]
        for node in self.nodes:
            with contextlib.suppress(OSError):
                sizes_kb = re.findall(r"Rss(?:Anon|Shmem):\s+(\d+)", (node / "status").read_text())
                sample.product_bytes += 1024 * sum(map(int, sizes_kb))
        return sample


class NoReportError(Exception):
    """The drill ended early. The argument is its last line."""


def run_drill(command: list[str], report_file: Path) -> Run:
    lines: list[tuple[float, str]] = []

    def follow(output: Iterable[str]) -> None:
        lines.extend((time.monotonic(), line) for line in output)

    report_file.unlink(missing_ok=True)
    command = [*command, f"--report={report_file}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as drill:
        follower = threading.Thread(target=follow, args=[drill.stdout])
        follower.start()
        threads = Threads(drill.pid)
        samples: list[Sample] = []
        while drill.poll() is None:
            if len(samples) % 10 == 0:
                threads.discover()
            samples.append(threads.sample())
            time.sleep(PERIOD_S)
        follower.join()

    report_file.with_suffix(".log").write_text("".join(line for _, line in lines))
    if not report_file.exists():
        raise NoReportError(lines[-1][1].strip() if lines else f"exit status {drill.returncode}")
    zero = min(read_at - float(match[1]) for read_at, line in lines if (match := PROGRESS.match(line)))
    for sample in samples:
        sample.at_s -= zero
    return Run(json.loads(report_file.read_text()), samples)
