"""Runs a plan as a drill, and reads its history."""

import json
import random
import subprocess
import time
from pathlib import Path

from plans import Plan
from record import read_history


def run_drill(program, plan, folder, *options):
    (folder / "scenario.toml").write_text(plan.toml())
    report = folder / "report.json"
    command = [program, "drill", folder / "scenario.toml", "--report", report, "--history", folder]
    with (folder / "drill.log").open("w") as log:
        subprocess.run([*command, *options], stdout=log, stderr=log, timeout=300, check=False)
    if not report.exists():
        raise RuntimeError((folder / "drill.log").read_text())


def write_hosts(plan: Plan, folder: Path) -> None:
    """Each machine has players, and each site is on two machines."""
    network = f"127.{random.randint(1, 63)}.{random.randint(0, 255)}"
    text = 'key_file = "key"\n'
    for machine in range(plan.machines):
        sites = [site for site in range(plan.topology["sites"]) if (machine - site) % plan.machines < 2]
        text += f'[[machine]]\naddress = "{network}.{machine + 1}"\nclient_threads = 1\nsites = {sites}\n'
    (folder / "hosts.toml").write_text(text)


def run_spread_drill(program: Path, plan: Plan, folder: Path) -> None:
    (folder / "scenario.toml").write_text(plan.toml())
    write_hosts(plan, folder)
    machines = [str(machine) for machine in range(plan.machines)]
    with (folder / "drill.log").open("w") as log:

        def start(*words: str) -> subprocess.Popen:
            return subprocess.Popen([program.resolve(), *words], cwd=folder, stdout=log, stderr=log)

        start("key", "new", "key").wait(30)
        drill = ["drill", "scenario.toml", "--hosts", "hosts.toml", "--start", str(int(time.time()))]
        for process in [
            start(*drill, "--machine", n, "--part", f"{n}.part", "--history", n) for n in machines
        ]:
            process.wait(300)
        start(
            "drill-merge", "scenario.toml", *(f"{n}.part" for n in machines), "--report", "report.json"
        ).wait(60)
    if not (folder / "report.json").exists():
        raise RuntimeError((folder / "drill.log").read_text())
    for name in ("clients.csv", "servers.csv", "events.csv"):
        tables = [(folder / n / name).read_text().splitlines(keepends=True) for n in machines]
        (folder / name).write_text("".join([tables[0][0], *(row for table in tables for row in table[1:])]))


def read_drill(plan, folder):
    """Returns the record and the product's own report."""
    return read_history(plan, folder), json.loads((folder / "report.json").read_text())
