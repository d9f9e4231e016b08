"""Drills aimed at single mechanisms of docs/internals/protocol.md, which other plans meet by chance."""

import random

from edges import LOSS_AT_MS, overlap
from plans import SETTLE_MS, Author, Plan, group_maker, make_topology, make_traffic

DOUBTED_AFTER_MS = 17000
HOLD_ENDED_MS = 23000


def crash(plan, at_ms, forwarder, for_ms):
    plan.add(at_ms, "forwarder_crash", **forwarder, restart_after_ms=for_ms)


def shift_routes(plan, author, times_ms):
    for at_ms in times_ms:
        site, to = author.link().values()
        plan.add(at_ms, "route_shift", site=site, to=to, share=0.8, for_ms=author.dice.randint(60, 500))


def add_group(plan, author, *words, **keys):
    plan.traffic.append(group_maker(author.dice, resends=False)(*words) | keys)


def every_forwarder_killed_in_an_election(plan, author):
    plan.add(LOSS_AT_MS - 100, "control_crash", member="leader", restart_after_ms=3000)
    crash(plan, LOSS_AT_MS, {"site": "all", "forwarder": "all"}, author.dice.choice([0, 100, 300]))


def restarts_without_etcd(plan, author):
    """The same forwarder twice, and its wall clock steps in between."""
    forwarder = author.forwarder()
    plan.add(500, "control_crash", member="all", restart_after_ms=8000)
    crash(plan, 1500, forwarder, author.dice.choice([0, 100]))
    plan.add(3500, "clock_step", site=forwarder["site"], by_ms=author.dice.choice([-3600000, 3600000]))
    crash(plan, 5500, forwarder, author.dice.choice([0, 100]))


def restart_after_a_loss(plan, author):
    """The dark site had etcd's leader, if it had a member."""
    dark, living = author.link().values()
    plan.add(LOSS_AT_MS, "site_down", site=dark)
    crash(plan, LOSS_AT_MS + author.dice.randrange(1200), {"site": living, "forwarder": "all"}, 50)
    plan.exact = False


def drain_all_but_one(plan, author):
    undrained = author.site()
    for site in set(author.sites) - {undrained}:
        plan.add(300 + 100 * site, "site_drain", site=site, for_ms=15000)
    return undrained


def last_undrained_site_dies(plan, author):
    """The drained sites take its players, and give them up again when it is back."""
    dark = drain_all_but_one(plan, author)
    plan.add(LOSS_AT_MS, "site_down", site=dark)
    plan.add(LOSS_AT_MS + 3000, "site_up", site=dark)


def last_undrained_site_is_cut_off(plan, author):
    plan.add(LOSS_AT_MS, "site_isolate", site=drain_all_but_one(plan, author), for_ms=3500)


def udp_races_into_full_tables(plan, author):
    """One ingress refuses a flow while another could open it. No flow that opened may end."""
    plan.topology |= {"forwarders_per_site": [1] * len(author.sites), "max_flows_per_forwarder": 4096}
    keys = {"protocol": "udp", "connections": 0, "start_ms": 1000, "retransmit_ms": 60}
    add_group(plan, author, "storm", 1500, 2000, 3, **keys)
    shift_routes(plan, author, range(1000, 9000, 250))


def udp_races_in_a_fault(plan, author):
    add_group(plan, author, "squad", 600, 1500, 12, protocol="udp", retransmit_ms=60, reconnect=True)
    episodes = [author.site_isolate, author.partition, author.site_pause, author.all_of_a_sites_forwarders]
    author.dice.choice(episodes)(LOSS_AT_MS)
    shift_routes(plan, author, range(LOSS_AT_MS - 500, LOSS_AT_MS + 4000, 400))


def old_uploads_move(plan, author):
    """Their sequence numbers are so far from the SYN's that every home doubts their routes."""
    keys = {"payload_bytes": 1200, "server_packets_per_s": 5}
    add_group(plan, author, "upload", 60, 600000, 150, **keys)
    shift_routes(plan, author, range(DOUBTED_AFTER_MS - 1000, DOUBTED_AFTER_MS + 8000, 700))
    author.forwarder_crash(DOUBTED_AFTER_MS)
    plan.add(DOUBTED_AFTER_MS + 6000, "site_down", site=author.site())


def tuples_return_after_a_missed_release(plan, author):
    reuse = {"port_reuse": 0.9, "port_reuse_after_ms": {"uniform": [HOLD_ENDED_MS, HOLD_ENDED_MS + 6000]}}
    add_group(plan, author, "again", 250, 500, 5, client_addresses=500, **reuse)
    plan.add(HOLD_ENDED_MS - 2500, "site_isolate", site=(deaf := author.site()), for_ms=3500)
    plan.add(HOLD_ENDED_MS - 1000, "backend_add", site=author.site())
    plan.add(HOLD_ENDED_MS + 4000, "site_isolate", site=deaf, for_ms=700)
    shift_routes(plan, author, range(HOLD_ENDED_MS + 3000, HOLD_ENDED_MS + 9000, 200))


def hosts_reboot_under_reused_tuples(plan, author):
    """A retired host's votes are dropped while their tuples come back, and a new home copies them."""
    reuse = {"port_reuse": 0.9, "port_reuse_after_ms": {"uniform": [5, 6000]}, "client_addresses": 50}
    add_group(plan, author, "again", 300, 700, 5, **reuse)
    for at_ms in (1500, 8000):
        plan.add(at_ms - 300, "replication_lag", site=author.site(), lag_ms=400, for_ms=1000)
        plan.add(at_ms, "backend_crash", **author.backend(), restart_after_ms=100)
        crash(plan, at_ms + SETTLE_MS, author.forwarder(), 100)


def ack_flood_while_a_home_is_down(plan, author):
    plan.topology["forwarders_per_site"] = author.forwarders = [2] * len(author.sites)
    forwarder = author.forwarder()
    plan.add(1000, "flood", site="all", kind="ack", per_s=5000, for_ms=8000)
    crash(plan, LOSS_AT_MS, forwarder, author.dice.choice([100, 3000]))
    other = author.dice.choice([site for site in author.sites if site != forwarder["site"]])
    plan.add(LOSS_AT_MS + 100, "route_shift", site=other, to=forwarder["site"], share=0.8, for_ms=2000)


def ack_flood_and_a_loss_while_a_home_is_down(plan, author):
    ack_flood_while_a_home_is_down(plan, author)
    shift = plan.events.pop()
    plan.add(shift["at_ms"], "site_down", site=shift["site"])
    overlap(plan)


def stall_runs_into_a_cut(plan, author):
    """One side of the cut never hears the site wake. The players of the other have lost under a second."""
    plan.add(LOSS_AT_MS, "site_pause", site=author.site(), for_ms=author.dice.choice([400, 700, 950]))
    side = sorted(author.dice.sample(author.sites, len(author.sites) // 2))
    plan.add(LOSS_AT_MS + author.dice.randint(100, 700), "partition", sites=side, for_ms=3500)
    plan.exact = False


def two_faults_within_a_second(plan, author):
    for episode in author.dice.sample([author.site_loss, *author.episodes()[3:]], 2):
        episode(LOSS_AT_MS - 2000 + author.dice.randrange(1000))
    plan.exact = False


def isolated_site_hears_its_neighbour_first(plan, author):
    """The router brings its players back before it has heard the far pair of sites."""
    plan.topology |= {
        "sites": 4,
        "forwarders_per_site": [2] * 4,
        "backends_per_site": [4] * 4,
        "site_share": [1] * 4,
        "site_rtt_ms": [[0, 8, 160, 160], [8, 0, 160, 160], [160, 160, 0, 8], [160, 160, 8, 0]],
        "convergence_ms": {"uniform": [20, 100]},
    }
    add_group(plan, author, "crowd", 500, 60000, 10)
    add_group(plan, author, "squad", 500, 60000, 15, protocol="udp")
    plan.add(LOSS_AT_MS, "site_isolate", site=author.dice.randrange(4), for_ms=2500)


def reused_udp_ports_cross_a_split(plan: Plan, author: Author) -> None:
    """A known fault: the error that answers a tuple's last flow can end its next."""
    plan.topology |= {"sites": 4, "site_rtt_ms": 50, "site_share": [1] * 4}
    plan.topology |= {"forwarders_per_site": [2] * 4, "backends_per_site": [4] * 4}
    reuse = {"port_reuse": 0.9, "port_reuse_after_ms": {"uniform": [5, 400]}, "protocol": "udp"}
    add_group(plan, author, "console", 400, 700, 8, **reuse)
    add_group(plan, author, "beacon", 400, 1500, 1, **reuse)
    plan.add(2000, "partition", sites=[0, 1], for_ms=4500)
    for site in range(4):
        at_ms = author.dice.randint(3000, 5000)
        author.timed(at_ms, "route_shift", [250, 450], site=site, to=(site + 2) % 4, share=0.8)


CORNERS = [
    every_forwarder_killed_in_an_election,
    restarts_without_etcd,
    restart_after_a_loss,
    last_undrained_site_dies,
    udp_races_into_full_tables,
    udp_races_in_a_fault,
    old_uploads_move,
    tuples_return_after_a_missed_release,
    hosts_reboot_under_reused_tuples,
    ack_flood_while_a_home_is_down,
    ack_flood_and_a_loss_while_a_home_is_down,
    stall_runs_into_a_cut,
    two_faults_within_a_second,
    last_undrained_site_is_cut_off,
    isolated_site_hears_its_neighbour_first,
    reused_udp_ports_cross_a_split,
]


def make_aimed(aim, seed, dice, topology, *, exact):
    plan = Plan(f"{aim.__name__}-{seed}", seed, exact, topology, make_traffic(dice, resends=False))
    aim(plan, Author(plan, dice))
    plan.events.sort(key=lambda event: event["at_ms"])
    plan.duration_ms = plan.events[-1]["at_ms"] + 2 * SETTLE_MS
    return plan


def make_corner(seed, number):
    dice = random.Random(f"corner {seed}")
    topology = make_topology(dice, lossy=False)
    return make_aimed(CORNERS[number % len(CORNERS)], seed, dice, topology, exact=True)
