"""Drills that draw the timing of a few faults afresh each time, to search round a repaired fault."""

import random

from corners import add_group, crash, make_aimed, shift_routes
from edges import LOSS_AT_MS
from plans import make_topology

EVERY_FORWARDER = {"site": "all", "forwarder": "all"}


def stall_into_an_even_split(plan, author):
    dice = author.dice
    add_group(plan, author, "crowd", 1500, 60000, 1.3)
    add_group(plan, author, "squad", 400, 60000, dice.choice([1.3, 10]), protocol="udp")
    stall_ms = dice.choice([700, 850, 950])
    plan.add(LOSS_AT_MS, "site_pause", site=author.site(), for_ms=stall_ms)
    side = sorted(dice.sample(author.sites, len(author.sites) // 2))
    plan.add(LOSS_AT_MS + dice.randrange(stall_ms), "partition", sites=side, for_ms=3500)


def kill_forwarders_under_udp(plan, author):
    """Flows open, resend and move while nobody can register. Returns when the forwarders die."""
    dice, at_ms = author.dice, LOSS_AT_MS + 1500
    add_group(plan, author, "squad", 300, 1500, 12, protocol="udp", retransmit_ms=60, reconnect=True)
    add_group(plan, author, "sparse", 600, 6000, 0.7, protocol="udp")
    add_group(plan, author, "spectator", 100, 3000, 0.3, protocol="udp", server_packets_per_s=10)
    for member in range(dice.choice([0, 1, 2, 2]) if len(author.sites) < 5 else dice.choice([0, 3, 3, 4])):
        plan.add(at_ms - 100, "control_crash", member=member, restart_after_ms=3500)
    if not plan.events:
        plan.add(at_ms - 100, "control_crash", member="leader", restart_after_ms=3500)
    crash(plan, at_ms, EVERY_FORWARDER, dice.choice([0, 100, 300]))
    shift_routes(plan, author, range(at_ms - 600, at_ms + 6000, 500))
    return at_ms


def startup_forwarders_lack_a_new_host(plan, author):
    at_ms = kill_forwarders_under_udp(plan, author)
    for site in author.dice.sample(author.sites, author.dice.randint(1, 2)):
        plan.add(500, "membership_lag", site=site, lag_ms=author.dice.choice([1500, 3000]), for_ms=8000)
    for before_ms in (1800, 900, 300):
        plan.add(at_ms - before_ms, "backend_add", site=author.site())


def startup_forwarders_beside_a_short_outage(plan, author):
    """A host that is away for under a second keeps its flows."""
    dice = author.dice
    at_ms = kill_forwarders_under_udp(plan, author) + dice.randrange(-300, 3500)
    do, keys = dice.choice([
        ("agent_restart", {**author.backend(), "restart_after_ms": dice.choice([0, 600])}),
        ("agent_upgrade", author.backend()),
        ("site_pause", {"site": author.site(), "for_ms": 800}),
        ("link_cut", {**author.link(), "for_ms": 900}),
        ("link_degrade", {**author.link(), "delay_ms": 150, "for_ms": 3000}),
        ("clock_step", {"site": author.site(), "by_ms": dice.choice([-3600000, 3600000])}),
        ("forwarder_crash", {**EVERY_FORWARDER, "restart_after_ms": 50}),
    ])  # fmt: skip
    plan.add(at_ms, do, **keys)


def every_forwarder_killed_beside_lagging_hosts(plan, author):
    dice = author.dice
    add_group(plan, author, "sparse", 800, 8000, 1, protocol="udp")
    lag = {"lag_ms": dice.choice([1200, 2000, 3000, 5000]), "for_ms": 7000}
    plan.add(LOSS_AT_MS - dice.randrange(1000), "membership_lag", site=author.site(), **lag)
    crash(plan, LOSS_AT_MS, EVERY_FORWARDER, dice.choice([0, 50, 300]))


SWEEPS = [
    stall_into_an_even_split,
    startup_forwarders_lack_a_new_host,
    startup_forwarders_beside_a_short_outage,
    stall_into_an_even_split,
    every_forwarder_killed_beside_lagging_hosts,
]


def make_sweep(seed, number):
    sweep = SWEEPS[number % len(SWEEPS)]
    dice = random.Random(f"sweep {seed}")
    topology = make_topology(dice, lossy=False)
    while sweep is stall_into_an_even_split and topology["sites"] % 2:
        topology = make_topology(dice, lossy=False)
    return make_aimed(sweep, seed, dice, topology, exact=False)
