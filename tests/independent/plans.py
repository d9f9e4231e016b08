"""Makes up a topology, a load and faults from a seed.

In a plan that is `exact`, the faults that hurt come one at a time, over a background of those that should
not, and no client that backs off meets random loss. So a perfect fabric would meet every deadline, and the
judge needs no record of lost packets. In the others, faults overlap freely.
"""

import dataclasses
import json
import random
import tomllib

SETTLE_MS = 3000


@dataclasses.dataclass
class Plan:
    name: str
    seed: int
    exact: bool
    topology: dict
    traffic: list = dataclasses.field(default_factory=list)
    events: list = dataclasses.field(default_factory=list)
    duration_ms: int = 0
    expect: dict = dataclasses.field(default_factory=dict)
    behind_nat: bool = False  # Of a kernel run's clients.
    card: str = ""  # "tun" or "xdp": a kernel run's forwarders are behind BGP, and take packets from that.
    machines: int = 1  # Of a drill. Each is a process with a loopback address of its own.

    def add(self, at_ms, do, **keys):
        self.events.append({"at_ms": at_ms, "do": do, **keys})

    def toml(self):
        head = {"name": self.name, "seed": self.seed, "duration_ms": self.duration_ms}
        tables = [("", head), ("[topology]", self.topology)]
        tables += [("[[traffic]]", group) for group in self.traffic]
        tables += [("[[event]]", event) for event in self.events]
        tables += [("[expect]", {json.dumps(key): bounds for key, bounds in self.expect.items()})]
        return "\n\n".join("\n".join([title, *pairs(keys)]) for title, keys in tables).lstrip() + "\n"


def read_plan(path):
    """A scenario with no random or repeating event."""
    keys = tomllib.loads(path.read_text())
    topology = {"sites": 6} | keys["topology"]
    return Plan(keys["name"], keys.get("seed", 1), True, topology, keys["traffic"], keys["event"])


def pairs(keys):
    def text(value):
        return "{ " + ", ".join(pairs(value)) + " }" if isinstance(value, dict) else json.dumps(value)

    return [f"{key} = {text(value)}" for key, value in keys.items()]


def make_topology(dice, lossy):
    sites = dice.choice([3, 3, 4, 5, 6, 6, 7, 9])
    places = [dice.uniform(0, dice.choice([30, 110])) for _ in range(sites)]
    per_host = dice.choice([1, 1, 2, 4])
    topology = {
        "sites": sites,
        "forwarders_per_site": [dice.randint(1, 5 if sites < 6 else 3) for _ in range(sites)],
        "backends_per_site": [per_host * dice.randint(1, 2) for _ in range(sites)],
        "backends_per_host": per_host,
        "site_rtt_ms": [[0 if a is b else round(8 + abs(a - b)) for b in places] for a in places],
        "client_rtt_ms": {"uniform": [4, dice.choice([20, 80])]},
        "site_share": [dice.randint(1, 5) for _ in range(sites)],
        "displaced": dice.choice(["spread", "nearest"]),
        "convergence_ms": {"uniform": [20, dice.choice([150, 400])]},
        "ecmp": dice.choice(["rehash", "resilient"]),
        "bundle": dice.random() < 0.6,
        "duplicate": dice.choice([0, 0.02]),
        "jitter_ms": dice.choice([0, 0, 10]),
    }
    return topology | ({"loss": dice.choice([0.002, 0.01])} if lossy else {})


def group_maker(dice, resends):
    def group(name, connections, life_ms, rate, **keys):
        return {
            "name": name,
            "ip": dice.choice([4, 6]),
            "connections": connections,
            "new_per_s": round(connections * 1000 / life_ms, 1),
            "lifetime_ms": {"exponential": life_ms},
            "packets_per_s": rate,
            "server_packets_per_s": rate,
            "retransmit_ms": 60 if resends else 0,
            **keys,
        }

    return group


def make_traffic(dice, resends):
    group = group_maker(dice, resends)
    reuse = {"port_reuse": 0.6, "port_reuse_after_ms": {"uniform": [5, 3000]}, "client_addresses": 20}
    return [
        group("lobby", 400, 6000, 1.3, reconnect=True, vanish=0.05, client_addresses=100),
        group("brief", 30, 400, 5),
        group("reuse", 40, 800, 2, **reuse),
        group("match", 40, 15000, 15, payload_bytes={"uniform": [1, 1200]}, reconnect=True),
        group("silent", 400, 20000, 0),
        group("watcher", 60, 15000, 0, server_packets_per_s=4),
        group("voice", 50, 4000, 15, protocol="udp", reconnect=True),
    ]


class Author:
    """Each episode adds its events at `at`, and returns how long they last."""

    def __init__(self, plan, dice):
        self.plan = plan
        self.dice = dice
        self.sites = range(plan.topology["sites"])
        self.forwarders = plan.topology["forwarders_per_site"]

    def site(self):
        return self.dice.choice(self.sites)

    def link(self):
        return dict(zip(["site", "peer"], self.dice.sample(self.sites, 2), strict=True))

    def backend(self):
        site = self.site()
        return {"site": site, "backend": self.dice.randrange(self.plan.topology["backends_per_site"][site])}

    def forwarder(self):
        site = self.site()
        return {"site": site, "forwarder": self.dice.randrange(self.forwarders[site])}

    def timed(self, at, do, lengths_ms, key="for_ms", **keys):
        length_ms = self.dice.choice(lengths_ms)
        self.plan.add(at, do, **keys, **{key: length_ms})
        return length_ms

    def site_loss(self, at):
        site, dark_ms = self.site(), self.dice.choice([200, 900, 2500, 4000])
        self.plan.add(at, "site_down", site=site)
        self.plan.add(at + dark_ms, "site_up", site=site, disk=self.dice.choice(["kept", "old", "empty"]))
        return dark_ms + 5000 - SETTLE_MS

    def site_loss_without_etcd(self, at):
        self.plan.add(at, "control_crash", member="all", restart_after_ms=4500)
        site = self.site()
        self.plan.add(at + 1000, "site_down", site=site)
        self.plan.add(at + 5000, "site_up", site=site)
        return 10000 - SETTLE_MS

    def forwarder_crash(self, at):
        return self.timed(at, "forwarder_crash", [0, 100, 700, 3000], "restart_after_ms", **self.forwarder())

    def forwarder_pause(self, at):
        return self.timed(at, "forwarder_pause", [150, 600, 950, 1500, 4000], **self.forwarder())

    def all_of_a_sites_forwarders(self, at):
        keys = {"site": self.site(), "forwarder": "all"}
        return self.timed(at, "forwarder_crash", [100, 2500], "restart_after_ms", **keys)

    def agent_restart(self, at):
        return self.timed(at, "agent_restart", [0, 300, 700, 2500], "restart_after_ms", **self.backend())

    def backend_crash(self, at):
        return self.timed(at, "backend_crash", [0, 100, 1000, 3000], "restart_after_ms", **self.backend())

    def site_pause(self, at):
        return self.timed(at, "site_pause", [300, 700, 950, 1300, 3500], site=self.site())

    def site_isolate(self, at):
        return self.timed(at, "site_isolate", [300, 700, 950, 1300, 3500], site=self.site())

    def link_cut(self, at):
        return self.timed(at, "link_cut", [200, 950, 3500], one_way=self.dice.random() < 0.5, **self.link())

    def partition(self, at):
        side = sorted(self.dice.sample(self.sites, len(self.sites) // 2))
        return self.timed(at, "partition", [900, 3500], sites=side)

    def background(self, at):
        dice, site, link = self.dice, self.site(), self.link()
        for_ms = dice.randint(500, 5000)
        floods = ["syn", "ack", "garbage"]
        do, keys = dice.choice([
            ("membership_lag", {"site": site, "lag_ms": dice.choice([300, 3000]), "for_ms": for_ms}),
            ("replication_lag", {"site": site, "lag_ms": dice.choice([100, 400]), "for_ms": for_ms}),
            ("route_shift", {"site": link["site"], "to": link["peer"], "share": 0.7, "for_ms": for_ms}),
            ("link_degrade", {**link, "delay_ms": 25, "for_ms": for_ms}),
            ("site_drain", {"site": site, "for_ms": for_ms}),
            ("clock_step", {"site": site, "by_ms": dice.choice([-3600000, 3600000])}),
            ("flood", {"site": site, "kind": dice.choice(floods), "per_s": 2000, "for_ms": for_ms}),
            ("control_crash", {"member": "leader", "restart_after_ms": for_ms}),
            ("forwarder_add", {"site": site}),
            ("backend_add", {"site": site}),
            ("backend_drain", self.backend()),
            ("backend_weight", {**self.backend(), "weight": dice.choice([10, 400])}),
        ])  # fmt: skip
        drains = sum(event["do"] == "backend_drain" for event in self.plan.events)
        if do != "backend_drain" or drains == 0:  # Somebody must be left to take connections.
            self.plan.add(at, do, **keys)

    def episodes(self):
        return [
            self.site_loss, self.site_loss, self.site_loss_without_etcd, self.forwarder_crash,
            self.forwarder_pause, self.all_of_a_sites_forwarders, self.agent_restart, self.backend_crash,
            self.site_pause, self.site_isolate, self.link_cut, self.partition,
        ]  # fmt: skip


def make_drill(seed, length_ms):
    dice = random.Random(seed)
    exact, lossy = seed % 3 != 0, dice.random() < 0.3
    plan = Plan(f"drill-{seed}", seed, exact, make_topology(dice, lossy), make_traffic(dice, lossy and exact))
    return add_faults(Author(plan, dice), length_ms)


def add_faults(author, length_ms):
    plan, dice = author.plan, author.dice
    at = 1500
    if plan.seed % 4 == 1:  # Only before any host has died: a rebuild waits minutes for a dead one.
        plan.add(at, "forwarder_crash", site="all", forwarder="all", restart_after_ms=100)
        at += SETTLE_MS
    for episode in dice.sample(author.episodes(), len(author.episodes())):
        if at > length_ms:
            break
        took_ms = episode(at)
        plan.duration_ms = max(plan.duration_ms, at + took_ms + SETTLE_MS)
        is_site_loss = episode in (author.site_loss, author.site_loss_without_etcd)
        at += took_ms + (SETTLE_MS if plan.exact or is_site_loss else dice.randint(-took_ms, 1500))
    for at in range(500, plan.duration_ms - 1000, 1500):
        author.background(at + dice.randrange(1000))
    plan.events.sort(key=lambda event: event["at_ms"])
    return plan


def make_kernel_run(seed, length_ms):
    """Begins with a site loss, so that even the shortest run puts every promise to the test."""
    dice = random.Random(seed)
    sites = dice.choice([3, 4, 5, 6])
    topology = {
        "sites": sites,
        "forwarders_per_site": [dice.randint(1, 3) for _ in range(sites)],
        "backends_per_site": [1] * sites,
        "site_rtt_ms": dice.choice([10, 40]),
        "client_rtt_ms": 20,
        "convergence_ms": {"uniform": [50, 400]},
        "ecmp": dice.choice(["rehash", "resilient"]),
    }
    plan = Plan(f"kernel-{seed}", seed, True, topology)
    author = Author(plan, dice)
    plan.duration_ms = 2000
    for episode in [author.site_loss, *dice.sample(author.episodes()[3:], 9)]:
        if plan.duration_ms > length_ms:
            break
        plan.duration_ms += episode(plan.duration_ms) + SETTLE_MS
    return plan
