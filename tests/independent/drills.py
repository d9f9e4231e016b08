"""Runs a plan as a drill, and reads its history."""

import json
import subprocess

from record import read_history


def run_drill(program, plan, folder, *options):
    (folder / "scenario.toml").write_text(plan.toml())
    report = folder / "report.json"
    command = [program, "drill", folder / "scenario.toml", "--report", report, "--history", folder]
    with (folder / "drill.log").open("w") as log:
        subprocess.run([*command, *options], stdout=log, stderr=log, timeout=300, check=False)
    if not report.exists():
        raise RuntimeError((folder / "drill.log").read_text())


def read_drill(plan, folder):
    """Returns the record and the product's own report."""
    return read_history(plan, folder), json.loads((folder / "report.json").read_text())
