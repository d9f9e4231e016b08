"""An upgrade by restart from an older release, as CHANGELOG.md has it: agents first, a node at a time."""

import random
import shlex
import shutil

from kernel_lab import KernelRun
from plans import SETTLE_MS, Author, Plan, make_kernel_run, make_topology, make_traffic

AGENT_GAP_MS = 1200
FORWARDER_GAP_MS = 2000


def add_restarts(plan, dice):
    """Two plans in three also have a fault while the releases are mixed."""
    author, topology = Author(plan, dice), plan.topology
    per_host = topology.get("backends_per_host", 1)
    steps = [
        ("agent_restart", {"site": site, "backend": backend}, AGENT_GAP_MS)
        for site in author.sites
        for backend in range(0, topology["backends_per_site"][site], per_host)
    ]
    steps += [
        ("forwarder_restart", {"site": site, "forwarder": forwarder}, FORWARDER_GAP_MS)
        for site in author.sites
        for forwarder in range(author.forwarders[site])
    ]
    fault_before = dice.randrange(1, len(steps)) if plan.seed % 3 else None
    episodes = [*[author.site_loss] * 2, author.site_isolate, author.partition, author.backend_crash]
    at = 1500
    for number, (do, keys, gap_ms) in enumerate(steps):
        if number == fault_before:
            at += dice.choice(episodes)(at + 1000) + 1000 + SETTLE_MS
        plan.add(at, do, **keys, restart_after_ms=50)
        at += gap_ms
    plan.duration_ms = at + SETTLE_MS
    return plan


def make_upgrade(seed):
    dice = random.Random(f"upgrade {seed}")
    topology = make_topology(dice, lossy=False)
    while sum(topology["forwarders_per_site"]) > 12:
        topology = make_topology(dice, lossy=False)
    plan = Plan(f"upgrade-{seed}", seed, True, topology, make_traffic(dice, resends=False))
    return add_restarts(plan, dice)


def make_kernel_upgrade(seed):
    plan = Plan(f"kernel-upgrade-{seed}", seed, True, make_kernel_run(seed, 0).topology)
    return add_restarts(plan, random.Random(f"upgrade {seed}"))


def write_node_program(old, new, folder):
    """Runs the old program at a node's first start, and the new one after that."""
    script = folder / "node"
    old, new = (shlex.quote(str(path.resolve())) for path in (old, new))
    script.write_text(f'#!/bin/sh\n[ -e "$3.ran" ] && exec {new} "$@"\n: >"$3.ran"\nexec {old} "$@"\n')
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
