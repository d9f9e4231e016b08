#!/usr/bin/python3 -B
"""The short form of the check's drills. Each runs twice, and the independent judge reads both histories.

In virtual time every promise must hold. In real time the deadlines are left to tests/drill/real_time.py,
unless STRICT=1.
"""

import runpy
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

from drills import read_drill, run_drill
from judge import Finding, Judge
from plans import Plan, make_drill
from real_time import failures_of_run
from record import Record
from stalls import STRICT, stalls_so_far, watching_if_strict
from strict_judge import read_waits

CHECK = runpy.run_path(str(Path(__file__).with_name("run")))
SEEDS = (1000, 1001)
LENGTH_MS = 6000
TIMED_PROMISES = {"delay", "reset", "partition", "answer", "refusal", "checker"}


def run_twin(twin: Path, plan: Plan, folder: Path) -> None:
    (folder / "scenario.toml").write_text(plan.toml())
    command = [twin, folder / "scenario.toml", "--report", folder / "report.json", "--history", folder]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=False)


def not_from_stalls(findings: list[Finding], record: Record, folder: Path) -> list[Finding]:
    first_sent = {attempt.conn: attempt.first_sent for attempt in record.attempts}
    setup = next(wait for wait in read_waits(folder) if wait.figure == "setup_ms")
    zero, stalls = setup.began - first_sent[setup.conn], stalls_so_far()
    judge = Judge(record, stalled_s=lambda began, ended: stalls.during(zero + began, zero + ended))
    standing = {(finding.promise, finding.attempt.conn) for finding in judge.findings()}

    def stands(finding: Finding) -> bool:
        promise, _, attempt = finding
        if promise == "refusal":
            return not stalls.explain_suspicion(zero + attempt.first_sent, zero + attempt.ended)
        return (promise, attempt.conn) in standing if attempt else promise != "checker"

    return list(filter(stands, findings))


def holds(plan: Plan, folder: Path, in_real_time: bool) -> bool:
    record, findings, missed, remark = CHECK["check_history"](plan, folder, allows_known_issues=True)
    if in_real_time:
        failures = failures_of_run(read_drill(plan, folder)[1], tomllib.loads(plan.toml()), folder)
        if STRICT:
            findings = not_from_stalls(findings, record, folder)
        else:
            findings = [finding for finding in findings if finding.promise not in TIMED_PROMISES]
        findings += [Finding("checker", why, None) for why in failures]
    print(folder.parent.name, CHECK["describe"](plan, record, findings, missed, remark), flush=True)
    return not findings and not missed


def main(program: Path, twin: Path) -> None:
    root = Path(tempfile.mkdtemp(prefix="independent-"))
    results = []
    for plan in (make_drill(seed, LENGTH_MS) for seed in SEEDS):
        for time, run, runner in (("virtual", run_twin, twin), ("real", run_drill, program)):
            folder = root / time / plan.name
            folder.mkdir(parents=True)
            run(runner, plan, folder)
            results.append(holds(plan, folder, in_real_time=time == "real"))
    if not all(results):
        sys.exit(f"the scenarios and records are in {root}")
    shutil.rmtree(root)


if __name__ == "__main__":
    with watching_if_strict():
        main(*map(Path, sys.argv[1:]))
