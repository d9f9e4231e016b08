"""Drills of fewer copies, changes of sites, lossy links and replies through forwarders."""

import random

from plans import Author, Plan, add_faults, make_topology, make_traffic

FEWEST_SITES = 5


def three_copies(plan: Plan, dice: random.Random) -> None:
    plan.topology["copies"] = 3
    add_faults(Author(plan, dice), 10000)


def replies_by_forwarder(plan: Plan, dice: random.Random) -> None:
    plan.topology["replies"] = "forwarder"
    add_faults(Author(plan, dice), 10000)


def changing_sites(plan: Plan, dice: random.Random) -> None:
    spare = plan.topology["sites"] - 1
    lost = dice.randrange(spare)
    plan.topology["spare_sites"] = 1
    plan.add(1000, "site_add", site=spare)
    plan.add(dice.randint(2000, 6000), "set_copies", copies=3)
    plan.add(dice.randint(6000, 9000), "site_down", site=lost)
    plan.add(12000, "site_remove", site=lost)
    plan.duration_ms = 20000


def lossy_link(plan: Plan, dice: random.Random) -> None:
    """Its clients resend steadily, as in every exact plan with loss."""
    plan.traffic = make_traffic(dice, resends=True)
    site, peer, lost = dice.sample(range(plan.topology["sites"]), 3)
    loss = {"loss": dice.choice([0.1, 0.3, 0.6]), "one_way": dice.random() < 0.5}
    plan.add(1500, "link_degrade", site=site, peer=peer, for_ms=9000, **loss)
    plan.add(7000, "site_down", site=lost)
    plan.duration_ms = 12000


FEATURES = [three_copies, replies_by_forwarder, changing_sites, lossy_link]


def make_feature(seed: int, number: int) -> Plan:
    feature = FEATURES[number % len(FEATURES)]
    dice = random.Random(f"feature {seed}")
    while (topology := make_topology(dice, lossy=False))["sites"] < FEWEST_SITES:
        pass
    plan = Plan(f"{feature.__name__}-{seed}", seed, True, topology, make_traffic(dice, resends=False))
    feature(plan, dice)
    return plan
