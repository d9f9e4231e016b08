"""An upgrade by restart from an older release, as CHANGELOG.md has it: agents first, a node at a time."""

import random
import shlex
import shutil

from kernel_lab import KernelRun
from plans import SETTLE_MS, Author, Plan, make_kernel_run, make_topology, make_traffic

AGENT_GAP_MS = 1200
FORWARDER_GAP_MS = 2000


def upgrade_steps(plan):
    topology = plan.topology
    per_host = topology.get("backends_per_host", 1)
    steps = [
        ("agent_restart", {"site": site, "backend": backend}, AGENT_GAP_MS)
        for site, backends in enumerate(topology["backends_per_site"])
        for backend in range(0, backends, per_host)
    ]
    return steps + [
        ("forwarder_restart", {"site": site, "forwarder": forwarder}, FORWARDER_GAP_MS)
        for site, forwarders in enumerate(topology["forwarders_per_site"])
        for forwarder in range(forwarders)
    ]


def add_restarts(plan, dice, steps, has_fault):
    """The fault comes while the releases are mixed."""
    author = Author(plan, dice)
    fault_before = dice.randrange(1, len(steps)) if has_fault else None
    episodes = [*[author.site_loss] * 2, author.site_isolate, author.partition, author.backend_crash]
    at = 1500
    for number, (do, keys, gap_ms) in enumerate(steps):
        if number == fault_before:
            at += dice.choice(episodes)(at + 1000) + 1000 + SETTLE_MS
        plan.add(at, do, **keys, restart_after_ms=50)
        at += gap_ms
    plan.duration_ms = at + SETTLE_MS
    return plan


def make_small_plan(kind, seed):
    dice = random.Random(f"{kind} {seed}")
    topology = make_topology(dice, lossy=False)
    while sum(topology["forwarders_per_site"]) > 12:
        topology = make_topology(dice, lossy=False)
    return Plan(f"{kind}-{seed}", seed, True, topology, make_traffic(dice, resends=False)), dice


def make_upgrade(seed):
    plan, dice = make_small_plan("upgrade", seed)
    return add_restarts(plan, dice, upgrade_steps(plan), has_fault=seed % 3 != 0)


def make_rollback(seed):
    """A node's peers still send it the newer release's messages as it starts again."""
    plan, dice = make_small_plan("rollback", seed)
    return add_restarts(plan, dice, upgrade_steps(plan)[::-1], has_fault=False)


def make_kernel_upgrade(seed):
    plan = Plan(f"kernel-upgrade-{seed}", seed, True, make_kernel_run(seed, 0).topology)
    return add_restarts(plan, random.Random(f"upgrade {seed}"), upgrade_steps(plan), has_fault=seed % 3 != 0)


def write_node_program(first, later, folder):
    """Runs one program at a node's first start, and the other after that."""
    script = folder / "node"
    first, later = (shlex.quote(str(path.resolve())) for path in (first, later))
    script.write_text(f'#!/bin/sh\n[ -e "$3.ran" ] && exec {later} "$@"\n: >"$3.ran"\nexec {first} "$@"\n')
    script.chmod(0o755)
    return script


class KernelUpgrade(KernelRun):
    """The old release's lab starts its nodes from a file that is then replaced, as by a package."""

    def __init__(self, old, new, plan, folder):
        self.old, self.new = old, new
        super().__init__(shutil.copy(old, folder / "installed"), plan, folder)

    def play(self):
        installed, self.program = self.program, self.old
        shutil.copy(self.new, self.folder / "unpacked").replace(installed)
        super().play()
