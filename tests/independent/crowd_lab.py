"""A kernel lab with crowds of busy players, in which a trial plays the operator and the faults."""

import collections
import dataclasses
import itertools
import json
import math
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from crowd import Crowd
from kernel_logs import Line, read_log
from plans import Plan
from record import Event, Record, Visit

HERE = Path(__file__).parent
PORTS = (7100, 7101, 7200)


def name_unlogged_servers(record: Record) -> None:
    """A server logs no handshake. If one has died before the first line, its client is owed the reset."""
    for attempt, event in itertools.product(record.attempts, record.events):
        is_unlogged = attempt.group == "match" and attempt.established < math.inf and not attempt.visits
        if is_unlogged and event.do == "site_down" and attempt.first_sent < event.at < attempt.ended:
            attempt.visits.append(Visit(event.keys["site"], 0, 0, attempt.first_sent))


class CrowdLab:
    def __init__(self, program: Path, plan: Plan, folder: Path) -> None:
        self.program = program
        self.plan = plan
        self.folder = folder
        self.sites = range(plan.topology["sites"])
        self.lives: collections.Counter[int] = collections.Counter()
        self.processes: list[subprocess.Popen[bytes]] = []
        self.crowds: list[subprocess.Popen[bytes]] = []
        self.events: list[Event] = []
        self.checks: list[tuple[bool, str]] = []
        # The crowds that are meant to be refused, reset or starved. Their other promises still hold.
        self.harmed: set[int] = set()
        (folder / "scenario.toml").write_text(plan.toml())
        self.call("up", folder / "scenario.toml", "--kernel", *(["--bgp"] if plan.card else []))
        self.info = json.loads((folder / "lab" / "lab.json").read_text())
        self.vips = [self.info["vip"], self.info["vip6"]]

    def close(self) -> None:
        self.call("down")
        for process in self.processes:
            process.wait(30)

    def check(self, holds: bool, what: str) -> None:
        self.checks.append((holds, what))

    def command(self, verb: str, *words: object) -> list[str]:
        return [str(word) for word in (self.program, "lab", verb, "--dir", self.folder / "lab", *words)]

    def call(self, verb: str, *words: object) -> str:
        return subprocess.check_output(self.command(verb, *words), text=True, timeout=120)

    def run(self, place: str, *words: object) -> str:
        return self.call("exec", *place.split(), "--", *words)

    def start(self, place: str, *words: object) -> subprocess.Popen[bytes]:
        command = self.command("exec", *place.split(), "--", *words)
        self.processes.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        return self.processes[-1]

    def attempt(self, place: str, *words: object) -> subprocess.CompletedProcess[str]:
        command = self.command("exec", *place.split(), "--", *words)
        return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)

    def operate(self, *words: object) -> subprocess.CompletedProcess[str]:
        return self.attempt("router", self.program, *words, "--config", self.info["config"])

    def service(self, name: str, ports: list[int], more: str = "") -> str:
        keys = f'name = "{name}"\naddresses = {self.vips}\nprotocols = ["tcp", "udp"]\nports = {ports}'
        return f"[[service]]\n{keys}\n{more}\n"

    def apply(self, what: str, services: str, *flags: str, status: int = 0) -> None:
        """A refusal must leave the services as they were."""
        (self.folder / "services.toml").write_text(services)
        before = self.operate("service", "show").stdout if status else ""
        began = time.monotonic()
        done = self.operate("service", "apply", self.folder / "services.toml", *flags)
        said = f"{what}: status {done.returncode} in {time.monotonic() - began:.1f} s {done.stderr.strip()}"
        is_unchanged = not status or before == self.operate("service", "show").stdout
        self.check(done.returncode == status and is_unchanged, said)

    def ask(self, node: dict[str, Any], path: str, *token_flags: str) -> Any:
        key = Path(self.info["config"]).with_name("fabric.key")
        token = self.run("router", self.program, "key", "token", *token_flags, key).strip()
        curl = ["curl", "-fs", "--noproxy", "*", "--oauth2-bearer", token]
        until_it_is_up = ["--retry", "20", "--retry-delay", "1", "--retry-all-errors"]
        return json.loads(self.run("router", *curl, *until_it_is_up, node["admin"] + path))

    def server_id(self, site: int) -> str:
        return str(self.ask(self.info["backends"][site], "/server-id", "--claim")["id"])

    def server_log(self, site: int, life: int) -> Path:
        return self.folder / f"server-{site}-{life}.log"

    def serve(self, site: int, has_id: bool = False) -> None:
        began = time.monotonic()
        log = self.server_log(site, self.lives[site])
        self.lives[site] += 1
        words = [log, self.server_id(site) if has_id else bytes(8).hex(), *self.vips, *PORTS]
        self.start(f"backend {site} 0", sys.executable, "-B", HERE / "crowd_server.py", *words)
        while not (log.exists() and log.stat().st_size):
            if time.monotonic() > began + 30:
                raise RuntimeError("a server did not start")
            time.sleep(0.02)
        # Until the server listens, its host's own kernel refuses clients.
        if self.crowds:
            self.events.append(Event({"do": "server_start"}, began, time.monotonic()))

    def admit(self, crowd: Crowd, is_harmed: bool = False) -> int:
        """Returns the crowd's number, which is the last digit of its attempts'."""
        number = len(self.crowds)
        keys = json.dumps(dataclasses.asdict(crowd) | {"seed": self.plan.seed, "number": number})
        words = [self.folder / f"crowd-{number}.log", *self.vips, keys]
        self.crowds.append(self.start("client", sys.executable, "-B", HERE / "crowd.py", *words))
        if is_harmed:
            self.harmed.add(number)
        return number

    def do(self, action: str, **keys: object) -> None:
        event = Event({"do": action, **keys}, time.monotonic(), 0)
        self.call("do", action, *(f"{key}={json.dumps(value)}" for key, value in keys.items()))
        event.until = time.monotonic() + event.planned_s
        self.events.append(event)
        if action == "site_down":  # It died after its last word, not before.
            log = self.server_log(event.keys["site"], self.lives[event.keys["site"]] - 1)
            event.at = max(event.at, float(log.read_bytes().rsplit(b"\n", 2)[1].split()[0]))

    def end_play(self) -> None:
        """The players leave, and the logs are read."""
        for crowd in self.crowds:
            assert crowd.stdin
            crowd.stdin.close()
        if any(crowd.wait(60) for crowd in self.crowds):
            raise RuntimeError("a crowd's program failed")
        self.client: list[Line] = [line for log in self.folder.glob("crowd-*.log") for line in read_log(log)]
        self.servers: dict[tuple[int, int, int], list[Line]] = {
            (site, 0, life): read_log(self.server_log(site, life))
            for site in self.sites
            for life in range(self.lives[site])
        }
        (self.folder / "events.json").write_text(json.dumps(list(map(dataclasses.asdict, self.events))))
