#!/usr/bin/python3 -B
"""The short form of the check's drills. Each runs twice, and the independent judge reads both histories.

One run is in virtual time, and one has real processes in slow motion. Every promise must hold in both.
"""

import runpy
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from drills import read_drill, run_drill
from judge import Finding
from plans import Plan, make_drill

CHECK = runpy.run_path(str(Path(__file__).with_name("run")))
SEEDS = (1000, 1001)
LENGTH_MS = 6000


def run_twin(twin: Path, plan: Plan, folder: Path) -> None:
    (folder / "scenario.toml").write_text(plan.toml())
    command = [twin, folder / "scenario.toml", "--report", folder / "report.json", "--history", folder]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=False)


def run_slowed(program: Path, plan: Plan, folder: Path) -> None:
    run_drill(program, plan, folder, "--slow", "auto")


def holds(plan: Plan, folder: Path) -> bool:
    record, findings, missed, remark = CHECK["check_history"](plan, folder, allows_known_issues=True)
    if void_reason := read_drill(plan, folder)[1].get("void_reason"):
        findings.append(Finding("checker", void_reason, None))
    print(folder.parent.name, CHECK["describe"](plan, record, findings, missed, remark), flush=True)
    return not findings and not missed


def main(program: Path, twin: Path) -> None:
    root = Path(tempfile.mkdtemp(prefix="independent-"))
    results = []
    for plan in (make_drill(seed, LENGTH_MS) for seed in SEEDS):
        for time, run, runner in (("virtual", run_twin, twin), ("slowed", run_slowed, program)):
            folder = root / time / plan.name
            folder.mkdir(parents=True)
            run(runner, plan, folder)
            results.append(holds(plan, folder))
    if not all(results):
        sys.exit(f"the scenarios and records are in {root}")
    shutil.rmtree(root)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
