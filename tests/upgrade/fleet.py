"""A lab that an older release has started, and whose nodes an operator then stops and starts by hand."""

import contextlib
import json
import os
import re
import signal
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness import Lab, processes_that_mention, wait_until


class Fleet(Lab):
    def __init__(self, folder: Path, program: str) -> None:
        self.lab_program = self.installed = program
        super().__init__(folder, "--bgp")
        self.forwarders, self.agents = (
            {f"{role} {node['site']} {node['number']}": node for node in self.info[role + "s"]}
            for role in ("forwarder", "backend")
        )
        self.nodes = self.forwarders | self.agents

    def __exit__(self, *_: object) -> None:
        with contextlib.suppress(AssertionError):  # The lab takes the end of its nodes for their failure.
            super().__exit__()

    def command(self, verb: str, *words: object) -> list[str]:
        return [self.lab_program, *super().command(verb, *words)[1:]]

    def operate(self, *words: object) -> str:
        return str(self.run("router", self.installed, *words, "--config", self.info["config"]))

    def ask(self, *words: object) -> Any:
        """An empty fabric's answer comes with the status 1."""
        command = self.start("router", self.installed, *words, "--json", "--config", self.info["config"])
        return json.loads(command.communicate()[0] or "null")

    def can_lose_a_site(self) -> bool:
        return bool((self.ask("status") or {}).get("can_lose_a_site"))

    def get(self, place: str, path: str, token: str = "") -> str:
        curl = ["curl", "-fs", "--noproxy", "*", "--oauth2-bearer", token or self.info["admin_token"]]
        return str(self.run("router", *curl, self.nodes[place]["admin"] + path))

    def edit(self, place: str, pattern: str, replacement: str) -> None:
        file = Path(self.nodes[place]["config"])
        file.write_text(re.sub(pattern, replacement, file.read_text()))

    def log(self, place: str) -> Path:
        return Path(self.nodes[place]["config"]).with_suffix(".by-hand.log")

    def stop_nodes(self, places: Iterable[str], how: signal.Signals = signal.SIGTERM) -> None:
        """As `systemctl stop` does, or with SIGKILL as a crash."""
        configs = [self.nodes[place]["config"] for place in places]
        for process in [one for config in configs for one in processes_that_mention(config)]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process, how)
        wait_until(lambda: not any(map(processes_that_mention, configs)), "the nodes have stopped")

    def start_nodes(self, places: Iterable[str]) -> None:
        """As `systemctl start` does, with the program that is installed."""
        for place in places:
            role = "agent" if place in self.agents else "forwarder"
            with self.log(place).open("a") as log:
                self.start(place, self.installed, role, "--config", self.nodes[place]["config"], stderr=log)
        for place in places:
            self.wait_for_port(place, self.fabric_port(self.nodes[place], "address"))

    def restart_nodes(self, places: Iterable[str], how: signal.Signals = signal.SIGTERM) -> None:
        self.stop_nodes(places, how)
        self.start_nodes(places)

    def cut_power(self, site: int) -> None:
        self.do("site_down", site=site)
        # The lab cuts off, and does not kill, a forwarder that it has not started.
        self.stop_nodes([place for place, node in self.nodes.items() if node["site"] == site], signal.SIGKILL)

    def wait_until_ready(self, places: Iterable[str]) -> None:
        def are_ready() -> bool:
            with contextlib.suppress(subprocess.CalledProcessError):
                return all(self.status(self.nodes[place])["ready"] for place in places)
            return False

        wait_until(are_ready, "the nodes are ready")
