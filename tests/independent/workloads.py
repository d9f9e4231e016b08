"""Other players than those of plans.py, under the same faults and an operator's restarts."""

import random

from plans import Author, Plan, add_faults, group_maker, make_topology


def crowd(plan, group):
    """Tables and caches grow many times over, and a forwarder has dozens of hosts to send to."""
    sites = plan.topology["sites"]
    plan.topology |= {"backends_per_host": 1, "backends_per_site": [30 // sites] * sites}
    plan.traffic = [
        group("lobby", 2000, 4000, 1.3, reconnect=True, vanish=0.02),
        group("silent", 6000, 60000, 0, client_addresses=500),
        group("latecomer", 1000, 2000, 0) | {"connections": 0, "lifetime_ms": 60000},
        group("match", 40, 15000, 30),
    ]


def arena(plan, group):
    """UDP that is silent one way or both, and streams of full packets, all from behind a few NATs."""
    udp = {"protocol": "udp", "client_addresses": 8}
    plan.traffic = [
        group("voice", 80, 2000, 30, reconnect=True, **udp),
        group("parked", 500, 10000, 0, **udp),
        group("spectator", 60, 8000, 0, server_packets_per_s=20, payload_bytes=1200, **udp),
        group("match", 20, 5000, 60, payload_bytes=1200, client_addresses=8),
        group("download", 10, 5000, 0, server_packets_per_s=100, payload_bytes=1200),
        group("lobby", 100, 1000, 2, client_addresses=8),
    ]


WORKLOADS = [crowd, arena]


class Operator(Author):
    def forwarder_restart(self, at):
        return self.timed(at, "forwarder_restart", [0, 1500], "restart_after_ms", **self.forwarder())

    def upgrades(self, at):
        self.plan.add(at, "forwarder_upgrade", **self.forwarder())
        self.plan.add(at, "agent_upgrade", **self.backend())
        return 0

    def episodes(self):
        return [*super().episodes(), self.forwarder_restart, self.upgrades]


def make_workload(seed, length_ms):
    workload = WORKLOADS[seed % len(WORKLOADS)]
    dice = random.Random(f"workload {seed}")
    exact, lossy = seed % 3 != 0, dice.random() < 0.3
    plan = Plan(f"{workload.__name__}-{seed}", seed, exact, make_topology(dice, lossy))
    workload(plan, group_maker(dice, lossy and exact))
    return add_faults(Operator(plan, dice), length_ms)
