"""Runs a plan in `flowfabric lab --kernel`, with this folder's own clients and servers."""

import collections
import json
import re
import subprocess
import sys
import time
from pathlib import Path

from kernel_logs import name_packets, read_log
from record import Event
from running_clock import Stopwatch

HERE = Path(__file__).parent
PORT = 7100
RESTART_S = 6  # Until new forwarders have their seats and their BGP sessions.
RECORD_MAPPINGS = """table inet record {
    set ports { type inet_service . inet_service; flags dynamic; };
    chain out {
        type filter hook postrouting priority srcnat + 1;
        ct state new meta l4proto tcp add @ports { ct reply proto-dst . ct original proto-src };
        ct state new meta l4proto udp add @ports { ct reply proto-dst . ct original proto-src };
    };
}"""


class KernelRun:
    def __init__(self, program, plan, folder):
        self.program = program
        self.plan = plan
        self.folder = folder
        self.sites = range(plan.topology["sites"])
        self.lives = collections.Counter()
        self.processes = []
        self.events = []
        self.vips = []
        self.stood_s = 0.0

    def command(self, verb, *words):
        return [str(word) for word in (self.program, "lab", verb, "--dir", self.folder / "lab", *words)]

    def call(self, *words):
        subprocess.run(self.command(*words), check=True, stdout=subprocess.DEVNULL, timeout=120)

    def nft(self, *words: str) -> bytes:
        return subprocess.check_output(self.command("exec", "nat-router", "--", "nft", *words), timeout=30)

    def read_mappings(self) -> list[list[int]]:
        """Each pair of the NAT's port and the client's."""
        if not self.plan.behind_nat:
            return []
        listing = json.loads(self.nft("--json", "list set inet record ports"))
        return [pair["concat"] for pair in listing["nftables"][-1]["set"]["elem"]]

    def start(self, place, script, log, *words):
        python = [sys.executable, "-B", HERE / script, log, PORT, *self.vips, *words]
        self.processes.append(subprocess.Popen(self.command("exec", *place, "--", *python)))
        return self.processes[-1]

    def server_log(self, site, life):
        return self.folder / f"server-{site}-{life}.log"

    def serve(self, site):
        log = self.server_log(site, self.lives[site])
        self.lives[site] += 1
        self.start(("backend", site, 0), "kernel_server.py", log)
        return log

    def wait_for(self, logs):
        deadline = time.monotonic() + 30
        while not all(log.exists() and log.stat().st_size for log in logs):
            if time.monotonic() > deadline:
                raise RuntimeError("a server did not start")
            time.sleep(0.02)

    def do(self, keys):
        words = [f"{key}={json.dumps(value)}" for key, value in keys.items() if key not in ("at_ms", "do")]
        event = Event(keys, time.monotonic(), 0)
        self.call("do", keys["do"], *words)
        event.until = time.monotonic() + event.planned_s
        self.events.append(event)
        if event.do in ("site_down", "backend_crash"):  # It died after its last word, not before.
            last_word = read_log(self.server_log(keys["site"], self.lives[keys["site"]] - 1))[-1]
            event.at = max(event.at, last_word.at)
        if event.do in ("site_up", "backend_crash"):
            time.sleep(event.planned_s + 0.2)
            self.wait_for([self.serve(keys["site"])])
            # Until the server listens, its host's own kernel refuses clients.
            self.events.append(Event({"do": "server_start"}, event.at + event.planned_s, time.monotonic()))

    def switch_to_xdp(self, forwarders: list[dict]) -> None:
        for forwarder in forwarders:
            config = Path(forwarder["config"])
            text = re.sub(r"(?m)^interface = .*", "interface = 'eth0'", config.read_text())
            config.write_text(text.replace("'tun'", "'xdp'\ngeneric = true"))
        self.call("do", "forwarder_crash", 'site="all"', 'forwarder="all"', "restart_after_ms=0")
        time.sleep(RESTART_S)
        card = subprocess.check_output(
            self.command("exec", "forwarder", 0, 0, "--", "ip", "link", "show", "eth0")
        )
        if b"prog/xdp" not in card:
            raise RuntimeError("the forwarder has no XDP program")

    def play(self):
        self.wait_for([self.serve(site) for site in self.sites])
        length_s = self.plan.duration_ms / 1000
        if self.plan.behind_nat:
            self.nft(RECORD_MAPPINGS)
        place = "nat-client" if self.plan.behind_nat else "client"
        client = self.start(
            (place,), "kernel_client.py", self.folder / "client.log", self.plan.seed, length_s
        )
        zero = time.monotonic()
        for keys in self.plan.events:
            time.sleep(max(0, zero + keys["at_ms"] / 1000 - time.monotonic()))
            self.do(keys)
        if client.wait(length_s + 60) != 0:
            raise RuntimeError("the client program failed")

    def run(self):
        """Returns the events as they happened, the client's log, and each server's."""
        (self.folder / "scenario.toml").write_text(self.plan.toml())
        self.call("up", self.folder / "scenario.toml", "--kernel", *(["--bgp"] if self.plan.card else []))
        try:
            lab = json.loads((self.folder / "lab" / "lab.json").read_text())
            self.vips = [lab["vip"], lab["vip6"]]
            if self.plan.card == "xdp":
                self.switch_to_xdp(lab["forwarders"])
            stopwatch = Stopwatch()
            self.play()
            self.stood_s = stopwatch.stood_s
            mappings = self.read_mappings()
        finally:
            self.call("down")
            for process in self.processes:
                process.wait(30)
        client = read_log(self.folder / "client.log")
        servers = {
            (site, 0, life): name_packets(read_log(self.server_log(site, life)), client, mappings)
            for site in self.sites
            for life in range(self.lives[site])
        }
        return self.events, client, servers
