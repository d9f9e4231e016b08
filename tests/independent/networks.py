"""Drills of broken paths, relays and floods, in fabrics with lanes and without, under each service option."""

import random

from corners import crash, shift_routes
from edges import LOSS_AT_MS
from plans import SETTLE_MS, Plan, add_faults, group_maker, make_kernel_run, make_topology, make_traffic
from workloads import Operator

MOST_NODES_WITHOUT_LANES = 48


class Network(Operator):
    def path_cut(self, at: int) -> int:
        dice = self.dice
        node = dice.choice([self.backend, self.forwarder])()
        peer = dice.choice([site for site in self.sites if site != node["site"]])
        far_end = dice.choice([
            {"peer": "all"},
            {"peer": peer},
            {"peer": peer, "peer_forwarder": dice.randrange(self.forwarders[peer])},
        ])  # fmt: skip
        manner = {"way": dice.choice(["both", "in", "out"]), "one_tuple": dice.random() < 0.25}
        return self.timed(at, "path_cut", [400, 1500, 3000], **node, **far_end, **manner)

    def flood(self, at: int, **keys: int | str) -> None:
        self.plan.add(at, "flood", kind=self.dice.choice(["syn", "syn", "ack", "garbage"]), **keys)


def mixed_faults(plan: Plan, author: Network) -> None:
    add_faults(author, 10000)


def broken_paths(plan: Plan, author: Network) -> None:
    at = 1000
    for _ in range(3):
        at += author.path_cut(at) + SETTLE_MS


def relays_fail(plan: Plan, author: Network) -> None:
    """With lanes, every forwarder relays for its siblings. Moved connections need the most relays."""
    shift_routes(plan, author, range(300, 9000, 900))
    crash(plan, 1000, author.forwarder(), author.dice.choice([0, 700, 2000]))
    author.forwarder_pause(6000)


def relay_fails_after_a_loss(plan: Plan, author: Network) -> None:
    dark, living = author.link().values()
    plan.add(1500, "site_down", site=dark)
    forwarder = author.dice.randrange(author.forwarders[living])
    plan.add(1500 + SETTLE_MS, "forwarder_crash", site=living, forwarder=forwarder)


def fault_beside_a_broken_path(plan: Plan, author: Network) -> None:
    length_ms = author.path_cut(LOSS_AT_MS - 2000)
    episodes = [author.site_loss, author.forwarder_crash, author.backend_crash, author.link_cut]
    author.dice.choice(episodes)(LOSS_AT_MS - 2000 + author.dice.randrange(length_ms))
    plan.exact = False


def fault_in_a_flood(plan: Plan, author: Network) -> None:
    author.flood(500, site="all", per_s=6000, for_ms=7000)
    episodes = [author.site_loss, author.forwarder_crash, author.backend_crash, author.path_cut]
    author.dice.choice(episodes)(LOSS_AT_MS - 1000)
    plan.exact = False


AIMS = [
    broken_paths,
    relays_fail,
    mixed_faults,
    fault_beside_a_broken_path,
    fault_in_a_flood,
    relay_fails_after_a_loss,
]


def enlarge(topology: dict, dice: random.Random) -> None:
    forwarders = [dice.randint(2, 30 // topology["sites"]) for _ in range(topology["sites"])]
    hosts = [1] * len(forwarders)
    while sum(forwarders) + sum(hosts) <= MOST_NODES_WITHOUT_LANES + 6:
        hosts[dice.randrange(len(hosts))] += 1
    topology |= {"forwarders_per_site": forwarders, "backends_per_site": hosts, "backends_per_host": 1}


def make_network(seed: int, number: int) -> Plan:
    """Two rounds of the aims in three have lanes."""
    dice = random.Random(f"network {seed}")
    aim, has_lanes = AIMS[number % len(AIMS)], number // len(AIMS) % 3 != 1
    topology = make_topology(dice, lossy=False) | {
        "placement": dice.choice(["anywhere", "anywhere", "nearest"]),
        "affinity": dice.choice(["flow", "flow", "address"]),
        "udp_goodbye": dice.choice(["", "bye"]),
    }
    if has_lanes:
        enlarge(topology, dice)
    traffic = make_traffic(dice, resends=False)
    traffic.append(group_maker(dice, resends=False)("parked", 200, 8000, 0, protocol="udp"))
    plan = Plan(f"{aim.__name__}{'_with_lanes' if has_lanes else ''}-{seed}", seed, True, topology, traffic)
    aim(plan, Network(plan, dice))
    plan.events.sort(key=lambda event: event["at_ms"])
    plan.duration_ms = plan.duration_ms or plan.events[-1]["at_ms"] + 2 * SETTLE_MS
    return plan


def make_kernel_network(seed: int) -> Plan:
    """Clients behind a NAT meet a loss, a broken path, another fault and a flood. Odd seeds have lanes."""
    dice = random.Random(f"kernel network {seed}")
    plan = Plan(f"nat-{seed}", seed, True, make_kernel_run(seed, 0).topology, behind_nat=True)
    if seed % 2:
        sites = plan.topology["sites"]
        plan.topology["forwarders_per_site"] = [MOST_NODES_WITHOUT_LANES // sites] * sites
    author = Network(plan, dice)
    at = 2000
    for episode in (author.site_loss, author.path_cut, dice.choice(author.episodes()[3:12])):
        at += episode(at) + SETTLE_MS
    # At one site only, since one thread carries all of the lab's packets.
    author.flood(at, site=author.site(), per_s=3000, for_ms=SETTLE_MS)
    plan.duration_ms = at + SETTLE_MS + 1000
    return plan


def make_routed_run(seed: int) -> Plan:
    """Both ends of the tunnel are in the kernel, and each flow has its own source port. Odd seeds use XDP."""
    dice = random.Random(f"routed {seed}")
    card = "xdp" if seed % 2 else "tun"
    plan = Plan(f"routed_{card}-{seed}", seed, True, make_kernel_run(seed, 0).topology, card=card)
    plan.behind_nat = dice.random() < 0.5
    author = Network(plan, dice)
    others = [author.forwarder_crash, author.forwarder_pause, author.agent_restart, author.upgrades]
    at = 2000
    for episode in dice.sample([author.site_loss, author.path_cut, *dice.sample(others, 2)], 4):
        at += episode(at) + SETTLE_MS
    plan.duration_ms = at
    return plan
