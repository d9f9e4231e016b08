"""Drills in slow motion in which two of 0.6.0's features meet, or one meets a restart."""

import itertools
import os
import random
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from plans import Author, Plan, add_faults, make_topology, make_traffic

SLOW = "auto"
SITES = 6
MEMBERS = 5  # Of etcd.


def mapped(plan: Plan) -> None:
    plan.topology |= {"copies": 3, "placement": "nearest", "network_map": True, "mapped_wrongly": 0.1}


def stop_etcd(plan: Plan, at_ms: int, for_ms: int) -> None:
    """Members that start at one instant of the slowed clock draw the same time-outs, and elect nobody."""
    for member in range(MEMBERS):
        plan.add(at_ms, "control_crash", member=member, restart_after_ms=for_ms - 70 * member)


def moves(plan: Plan, sites: list[int]) -> None:
    """An operator applies one map after another all the while."""
    mapped(plan)
    plan.add(1500, "agent_restart", site=sites[0], backend=0)
    plan.add(4500, "forwarder_pause", site=sites[1], forwarder=0, for_ms=1500)
    plan.add(9000, "agent_upgrade", site=sites[2], backend=0)
    plan.add(9500, "forwarder_crash", site=sites[3], forwarder=0, restart_after_ms=100, disk="empty")
    plan.add(13000, "site_isolate", site=sites[4], for_ms=700)
    plan.add(17000, "site_down", site=sites[5])
    plan.duration_ms = 21000


def moves_in_overlaps(plan: Plan, sites: list[int]) -> None:
    """The same beside random faults that overlap, so only wrong answers and hangs count."""
    mapped(plan)
    plan.exact = False
    author = Author(plan, random.Random(str(sites)))
    add_faults(author, 12000)


def rebooting(plan: Plan, sites: list[int]) -> None:
    """Nobody can vote, so new players are refused. Open connections must go on."""
    mapped(plan)
    stop_etcd(plan, 500, 15500)
    plan.add(1500, "agent_restart", site=sites[0], backend=0)
    plan.add(5000, "forwarder_crash", site="all", forwarder="all", restart_after_ms=0, disk="empty")
    plan.duration_ms = 21000
    plan.exact = False


def patient(plan: Plan, sites: list[int]) -> None:
    mapped(plan)
    plan.topology["reset_after_ms"] = 5000
    plan.add(1500, "site_isolate", site=sites[0], for_ms=3500)
    plan.add(3000, "agent_restart", site=sites[0], backend=0)
    plan.add(10000, "site_pause", site=sites[1], for_ms=3000)
    plan.add(17000, "site_down", site=sites[2])
    plan.add(19500, "forwarder_crash", site=sites[3], forwarder=0, restart_after_ms=0)
    plan.duration_ms = 25000


def resuming(plan: Plan, sites: list[int]) -> None:
    mapped(plan)
    stop_etcd(plan, 1000, 15000)
    plan.add(2000, "forwarder_crash", site=sites[0], forwarder="all", restart_after_ms=0)
    plan.add(5500, "agent_restart", site=sites[1], backend=0)
    plan.add(8500, "forwarder_crash", site="all", forwarder="all", restart_after_ms=0)
    plan.add(13000, "site_down", site=sites[2])
    plan.duration_ms = 20000


def plain(plan: Plan, sites: list[int]) -> None:
    """The brief's own case, and the site's return and another's loss."""
    plan.add(2000, "site_down", site=sites[0])
    plan.add(5500, "site_up", site=sites[0], disk="empty")
    plan.add(11000, "site_down", site=sites[1])
    plan.duration_ms = 15000


DRILLS = [moves, moves_in_overlaps, patient, resuming, rebooting, plain]


def make_meeting(script: Callable[[Plan, list[int]], None], seed: int) -> Plan:
    dice = random.Random(f"{script.__name__} {seed}")
    topology = make_topology(dice, lossy=False)
    while topology["sites"] != SITES or max(map(max, topology["site_rtt_ms"])) > 80:
        topology = make_topology(dice, lossy=False)
    plan = Plan(f"{script.__name__}-{seed}", seed, True, topology, make_traffic(dice, resends=False))
    script(plan, dice.sample(range(SITES), SITES))
    return plan


def keep_moving(program: Path, drill: subprocess.Popen[bytes], folder: Path, dice: random.Random) -> int:
    """Applies the learnt map with its sites shuffled, again and again. Returns how many moves ended."""

    def succeeds(*words: object) -> bool:
        with (folder / "moves.log").open("a") as log:
            config = next(folder.rglob("s0-f0.toml"), None)
            command = subprocess.Popen(map(str, [program, *words, "-c", config]), stdout=log, stderr=log)
        while command.poll() is None and drill.poll() is None:
            time.sleep(0.1)
        command.kill()
        return command.wait() == 0

    def learnt() -> list[str]:
        (path := folder / "learnt").unlink(missing_ok=True)
        rows = path.read_text().splitlines() if succeeds("networks", "learn", path) else []
        return [row.split()[0] for row in rows if row and row[0] != "#"]

    while drill.poll() is None and len(networks := learnt()) < 4 * SITES:
        time.sleep(1)
    for count in itertools.count():
        (path := folder / "map").write_text("".join(f"{net} s{dice.randrange(SITES)}\n" for net in networks))
        if not succeeds("networks", "apply", path):
            return count
    raise AssertionError


def run_meeting(program: Path, plan: Plan, folder: Path) -> list[tuple[bool, str]]:
    (folder / "scenario.toml").write_text(plan.toml())
    command = [program, "drill", folder / "scenario.toml", "--slow", SLOW]
    command += ["--report", folder / "report.json", "--history", folder]
    with (folder / "drill.log").open("w") as log:
        drill = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | {"TMPDIR": str(folder)})
    checks = []
    if plan.name.startswith(moves.__name__):
        count = keep_moving(program, drill, folder, random.Random(plan.seed))
        checks.append((count > 0 or not plan.exact, f"{count} moves ended"))
    drill.wait(300)
    return checks
