#!/usr/bin/env python3
"""Drills a program, and counts the clients that believed themselves connected while no server knew of them.

Usage: measure.py FLOWFABRIC SCENARIO SEED
"""

import csv
import json
import subprocess
import sys
import tempfile
from pathlib import Path

PATIENCE_US = 2_000_000


def rows(path: Path) -> list[dict[str, str]]:
    with path.open() as file:
        return list(csv.DictReader(file))


def count_hanging(history: Path) -> int:
    served_us = {row["conn"]: int(row["first_us"]) for row in rows(history / "servers.csv")}
    waits_us = (
        served_us.get(row["conn"], int(row["ended_us"] or 0)) - int(row["established_us"])
        for row in rows(history / "clients.csv")
        if row["established_us"]
    )
    return sum(wait_us > PATIENCE_US for wait_us in waits_us)


def main(program: str, scenario: str, seed: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        options = ["--seed", seed, "--report", f"{name}/report.json", "--history", name]
        subprocess.run([program, "drill", scenario, *options], stdout=subprocess.DEVNULL, check=False)
        report = json.loads((folder / "report.json").read_text())
        figures = {key: report["connections"][key] for key in ("opened", "refused", "young_lost")}
        figures |= {"hanging": count_hanging(folder), "cpu_s": round(report["cost"]["product_cpu_s"], 1)}
        print(report["verdict"], figures, report["violations"], "setup_ms", report["setup_ms"])


if __name__ == "__main__":
    main(*sys.argv[1:])
