"""Drills at the edge of a stated guarantee, which the random plans of plans.py stay well inside."""

import random

from plans import SETTLE_MS, Author, Plan, make_topology, make_traffic

LOSS_AT_MS = 4000
KESTREL_RTT_MS = [
    [0, 69, 84, 158, 227, 118],
    [69, 0, 146, 108, 171, 186],
    [84, 146, 0, 226, 159, 185],
    [158, 108, 226, 0, 72, 280],
    [227, 171, 159, 72, 0, 343],
    [118, 186, 185, 280, 343, 0],
]


def lose_a_site_for_good(plan, author):
    plan.add(LOSS_AT_MS, "site_down", site=author.site())


def slow_router(plan, author, gap_ms):
    """On the links for which docs/internals/tcp.md states the gaps."""
    plan.topology |= {
        "convergence_ms": {"uniform": [gap_ms - 150, gap_ms]},
        "site_rtt_ms": 40,
        "client_rtt_ms": 20,
        "jitter_ms": 0,
    }
    lose_a_site_for_good(plan, author)


def slowest_router_for_stock_tcp(plan, author):
    slow_router(plan, author, 750)


def slowest_router_on_the_longest_links(plan, author):
    slow_router(plan, author, 750)
    plan.topology |= {"site_rtt_ms": 80, "client_rtt_ms": 70}


def slowest_router_without_the_nudge(plan, author):
    slow_router(plan, author, 600)
    plan.topology["nudge"] = False


def slowest_router_for_quick_resends(plan, author):
    for group in plan.traffic:
        group["retransmit_ms"] = 50
    slow_router(plan, author, 900)


def upgrade_through_a_loss(plan, author):
    """Nodes hand over before, while and after another site dies."""
    lose_a_site_for_good(plan, author)
    dark = plan.events[0]["site"]
    nodes = [("forwarder_upgrade", author.forwarder()) for _ in range(12)]
    nodes += [("agent_upgrade", author.backend()) for _ in range(12)]
    by_site_and_role = {(keys["site"], do): (do, keys) for do, keys in nodes if keys["site"] != dark}
    for do, keys in by_site_and_role.values():
        plan.add(author.dice.randrange(500, LOSS_AT_MS + 2000), do, **keys)


def young_orphans(plan, author):
    """The dying site's last copies never leave, and the others disagree about the game servers."""
    dark, behind = author.link().values()
    plan.add(LOSS_AT_MS - 2000, "membership_lag", site=behind, lag_ms=3000, for_ms=4000)
    plan.add(LOSS_AT_MS - 1500, "backend_add", site=behind)
    plan.add(LOSS_AT_MS - 1000, "backend_weight", **author.backend(), weight=400)
    plan.add(LOSS_AT_MS - 300, "replication_lag", site=dark, lag_ms=400, for_ms=1000)
    plan.add(LOSS_AT_MS, "site_down", site=dark)


def storm_into_full_tables(plan, author):
    """Newcomers overfill the tables as a site dies. They may be refused, but must disturb nobody."""
    plan.topology |= {"forwarders_per_site": [1] * len(author.sites), "max_flows_per_forwarder": 4096}
    storm = {"name": "storm", "connections": 0, "new_per_s": 1500, "start_ms": LOSS_AT_MS - 1500}
    plan.traffic.append(storm | {"stop_ms": LOSS_AT_MS + 1500, "packets_per_s": 0, "server_packets_per_s": 0})
    lose_a_site_for_good(plan, author)


def operator_at_work(plan, author):
    """What the operator has taken out stays out while etcd is down, and nobody is refused."""
    plan.add(500, "backend_weight", **author.backend(), weight=0)
    plan.add(500, "site_drain", site=author.site(), for_ms=9000)
    plan.add(LOSS_AT_MS, "control_crash", member="all", restart_after_ms=3000)


def even_split(plan, author):
    plan.add(LOSS_AT_MS - 2000, "partition", sites=list(author.sites[::2]), for_ms=3500)


def bare_majority_lags(plan, author):
    """One of three sites is cut off, and then another lags. No player may be sent back to the first."""
    cut_off, slow = author.link().values()
    plan.add(1000, "site_isolate", site=cut_off, for_ms=6000)
    plan.add(LOSS_AT_MS, "replication_lag", site=slow, lag_ms=450, for_ms=2000)


def udp_opens_as_a_site_is_cut_off(plan, author):
    """They try the cut-off site first, and open through another. The first must not end them later."""
    voice = next(group for group in plan.traffic if group["name"] == "voice")
    voice |= {"new_per_s": 400, "lifetime_ms": 2500, "retransmit_ms": 60}
    plan.add(LOSS_AT_MS, "site_isolate", site=author.site(), for_ms=3500)


def overlap(plan):
    """Only the drill's checker can time what follows, and it must count the refusals too."""
    plan.exact = False
    plan.expect = {"connections.refused_calm": {"max": 0}}


def lose_a_site_early(plan, author):
    """Returns a site that lives."""
    dark, living = author.link().values()
    plan.add(LOSS_AT_MS - 2500, "site_down", site=dark)
    overlap(plan)
    return living


def every_forwarder_killed(plan, _author):
    """They are back just in time for a second SYN."""
    plan.add(LOSS_AT_MS, "forwarder_crash", site="all", forwarder="all", restart_after_ms=300, disk="empty")
    overlap(plan)


def every_forwarder_killed_beside_a_dark_site(plan, author):
    lose_a_site_early(plan, author)
    every_forwarder_killed(plan, author)


def restart_in_a_bare_majority(plan, author):
    site = lose_a_site_early(plan, author)
    plan.add(LOSS_AT_MS, "forwarder_crash", site=site, forwarder=0, restart_after_ms=500, disk="empty")


def quorum_over_the_longest_link(plan, author):
    """With one site dark and another catching up, each of the other four must vote."""
    plan.topology["site_rtt_ms"] = KESTREL_RTT_MS
    site = lose_a_site_early(plan, author)
    plan.add(LOSS_AT_MS, "forwarder_crash", site=site, forwarder="all", restart_after_ms=3000, disk="empty")


def loss_in_an_even_split(plan, author):
    even_split(plan, author)
    plan.add(LOSS_AT_MS - 1800, "site_down", site=author.site())
    overlap(plan)


EDGES = [
    slowest_router_for_stock_tcp,
    slowest_router_for_quick_resends,
    upgrade_through_a_loss,
    young_orphans,
    storm_into_full_tables,
    even_split,
    bare_majority_lags,
    every_forwarder_killed,
    every_forwarder_killed_beside_a_dark_site,
    restart_in_a_bare_majority,
    quorum_over_the_longest_link,
    loss_in_an_even_split,
    slowest_router_on_the_longest_links,
    slowest_router_without_the_nudge,
    operator_at_work,
    udp_opens_as_a_site_is_cut_off,
]
SITES_FOR = {
    even_split: (4, 6),
    bare_majority_lags: (3,),
    restart_in_a_bare_majority: (3,),
    quorum_over_the_longest_link: (6,),
    loss_in_an_even_split: (6,),
}


def make_edge(seed, number):
    edge = EDGES[number % len(EDGES)]
    dice = random.Random(f"edge {seed}")
    topology = make_topology(dice, lossy=False)
    while edge in SITES_FOR and topology["sites"] not in SITES_FOR[edge]:
        topology = make_topology(dice, lossy=False)
    plan = Plan(f"{edge.__name__}-{seed}", seed, True, topology, make_traffic(dice, resends=False))
    plan.duration_ms = LOSS_AT_MS + 2 * SETTLE_MS
    edge(plan, Author(plan, dice))
    plan.events.sort(key=lambda event: event["at_ms"])
    return plan
