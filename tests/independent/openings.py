"""Drills of how connections open: held-up SYNs, UDP at a split, lost deposits, claims and stalls."""

import random

from corners import add_group, crash
from judge import FIRST_PORT
from plans import SETTLE_MS, Author, Plan, group_maker, make_topology

FAULT_AT_MS = 2500


def make_players(dice: random.Random) -> list[dict]:
    """Many are young at any moment, and their servers speak first or they speak seldom."""
    group = group_maker(dice, resends=False)
    return [
        group("lobby", 300, 1200, 3, reconnect=True, client_addresses=40),
        group("match", 50, 2500, 25, payload_bytes={"uniform": [1, 900]}),
        group("greeted", 120, 1500, 0, server_packets_per_s=6),
        group("silent", 300, 9000, 0),
        group("voice", 90, 1500, 12, protocol="udp", reconnect=True),
        group("beacon", 150, 5000, {"uniform": [0.8, 4]}, protocol="udp"),
    ]


def even_sites(plan: Plan, author: Author) -> list[int]:
    """Returns one half."""
    while plan.topology["sites"] % 2:
        plan.topology |= make_topology(author.dice, lossy=False)
    author.sites, author.forwarders = range(plan.topology["sites"]), plan.topology["forwarders_per_site"]
    return sorted(author.dice.sample(author.sites, len(author.sites) // 2))


def syns_wait_out_brief_cuts(plan: Plan, author: Author) -> None:
    for at_ms in (FAULT_AT_MS, FAULT_AT_MS + 4000):
        do = author.dice.choice(["site_isolate", "site_pause"])
        author.timed(at_ms, do, [120, 220, 350, 600], site=author.site())


def held_up_syns_then_move(plan: Plan, author: Author) -> None:
    site = author.site()
    lag_ms = author.dice.choice([150, 300, 600, 1500])
    plan.add(FAULT_AT_MS - 1200, "replication_lag", site=site, lag_ms=lag_ms, for_ms=2500)
    plan.add(FAULT_AT_MS - 600, "backend_add", site=author.site())
    plan.add(FAULT_AT_MS, "site_down", site=site)


def players_visit_a_split(plan: Plan, author: Author) -> None:
    """Each site's players go across once, for under half a second, and to a site of their own."""
    side = even_sites(plan, author)
    others = [site for site in author.sites if site not in side]
    plan.add(FAULT_AT_MS, "partition", sites=side, for_ms=4000)
    for site, to in zip(side + others, others + side, strict=True):
        at_ms = FAULT_AT_MS + author.dice.randint(-400, 2500)
        author.timed(at_ms, "route_shift", [80, 250, 450], site=site, to=to, share=0.7)


def udp_ports_return_in_a_split(plan: Plan, author: Author) -> None:
    """With no help from the router: a tuple's flows all come to one site."""
    side = even_sites(plan, author)
    reuse = {"port_reuse": 0.9, "port_reuse_after_ms": {"uniform": [5, 1200]}, "protocol": "udp"}
    add_group(plan, author, "console", 300, 900, 10, **reuse)
    add_group(plan, author, "eager", 200, 900, 20, retransmit_ms=50, **reuse)
    author.timed(FAULT_AT_MS, "partition", [1200, 1700, 3500], sites=side)


def udp_opens_as_a_site_is_cut_off(plan: Plan, author: Author) -> None:
    add_group(plan, author, "squad", 500, 1200, 8, protocol="udp")
    author.timed(FAULT_AT_MS, "site_isolate", [800, 1150, 1600, 3000], site=author.site())


def keeper_dies_in_a_stall(plan: Plan, author: Author) -> None:
    """One host's agent is away, and meanwhile a whole site's hosts die. Then a third site goes dark."""
    stalled, bereft, dark = author.dice.sample(author.sites, 3)
    plan.add(FAULT_AT_MS, "agent_restart", site=stalled, backend=0, restart_after_ms=800)
    plan.add(FAULT_AT_MS + author.dice.randint(400, 750), "backend_crash", site=bereft, backend="all")
    plan.add(FAULT_AT_MS + author.dice.choice([1500, 4000]), "site_down", site=dark)
    plan.exact = False


def claims_through_a_fault(plan: Plan, author: Author) -> None:
    """Ports are claimed under open connections, while one site hears of it late."""
    plan.add(500, "membership_lag", site=author.site(), lag_ms=author.dice.choice([200, 900]), for_ms=800)
    for number in author.dice.sample(range(len(plan.traffic)), 4):
        plan.add(
            author.dice.randint(500, 1200), "backend_claim", **author.backend(), port=FIRST_PORT + number
        )
    episodes = [author.site_loss, author.forwarder_crash, author.agent_restart, author.backend_crash]
    author.dice.choice(episodes)(FAULT_AT_MS + 2000)


def nodes_stutter(plan: Plan, author: Author) -> None:
    """As on starved machines: stalls that are each short, all over the fabric, and then a real loss."""
    for at_ms in range(500, FAULT_AT_MS + 3000, 130):
        author.timed(at_ms, "forwarder_pause", [60, 140, 260, 400], **author.forwarder())
    for at_ms in range(700, FAULT_AT_MS + 3000, 1100):
        author.timed(at_ms, "site_pause", [90, 200, 330], site=author.site())
    plan.add(FAULT_AT_MS + 1000, "site_down", site=author.site())
    plan.exact = False


def site_reboots_before_its_verdict(plan: Plan, author: Author) -> None:
    dark, living = author.link().values()
    plan.add(FAULT_AT_MS, "site_down", site=dark)
    plan.add(FAULT_AT_MS + author.dice.choice([100, 400, 800]), "site_up", site=dark)
    crash(plan, FAULT_AT_MS + author.dice.randint(200, 1200), {"site": living, "forwarder": 0}, 50)
    plan.exact = False


OPENINGS = [
    syns_wait_out_brief_cuts,
    held_up_syns_then_move,
    players_visit_a_split,
    udp_ports_return_in_a_split,
    udp_opens_as_a_site_is_cut_off,
    keeper_dies_in_a_stall,
    claims_through_a_fault,
    nodes_stutter,
    site_reboots_before_its_verdict,
]


def make_opening(seed: int, number: int) -> Plan:
    """Every second round of the aims is spread over three machines."""
    dice = random.Random(f"opening {seed}")
    aim, is_spread = OPENINGS[number % len(OPENINGS)], number // len(OPENINGS) % 2 == 1
    name = f"{aim.__name__}{'_spread' if is_spread else ''}-{seed}"
    plan = Plan(name, seed, True, make_topology(dice, lossy=False), make_players(dice))
    plan.machines = 3 if is_spread else 1
    aim(plan, Author(plan, dice))
    plan.events.sort(key=lambda event: event["at_ms"])
    plan.duration_ms = plan.events[-1]["at_ms"] + 2 * SETTLE_MS
    return plan
