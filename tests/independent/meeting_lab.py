"""A lab of crowds that also captures what each host is handed, and asks what 0.6.0's trials need."""

import bisect
import itertools
import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from crowd_lab import PORTS, CrowdLab
from crowd_server import ABORT, FIN
from kernel_logs import Line
from plans import Plan
from record import Event

# Netfilter sees a packet whether the agent or the kernel has unwrapped it. It logs each 5-tuple's first.
CAPTURE = """nft -f - <<END
table inet capture
delete table inet capture
table inet capture {{
    set seen {{ typeof ip saddr . th sport; flags dynamic; size 262144; }}
    set seen6 {{ typeof ip6 saddr . th sport; flags dynamic; size 262144; }}
    chain in {{
        type filter hook prerouting priority raw;
        meta l4proto {{ tcp, udp }} th dport {ports} jump note
    }}
    chain note {{
        ip saddr . th sport != @seen add @seen {{ ip saddr . th sport }} log group 1 queue-threshold 1
        ip6 saddr . th sport != @seen6 add @seen6 {{ ip6 saddr . th sport }} log group 1 queue-threshold 1
    }}
}}
END
exec tcpdump -i nflog:1 -s 512 -B 8192 -Z root --immediate-mode -lnnqtt >{log} 2>{log}.err"""


class MeetingLab(CrowdLab):
    def __init__(self, program: Path, plan: Plan, folder: Path) -> None:
        super().__init__(program, plan, folder)
        self.wall_s = time.time() - time.monotonic()
        self.binds: dict[str, list[tuple[float, int]]] = {}  # When which attempts took an address and port.
        self.captured = 0.0  # The share of the served attempts that the capture saw.

    def serve(self, site: int, has_id: bool = False) -> None:
        log = self.server_log(site, self.lives[site]).with_suffix(".packets")
        ports = "{ " + ", ".join(map(str, PORTS)) + " }"
        self.start(f"backend {site} 0", "sh", "-ec", CAPTURE.format(ports=ports, log=log))
        super().serve(site, has_id)

    def note(self, action: str, began: float, **keys: object) -> None:
        """For what has just ended, and was no event of the lab's."""
        self.events.append(Event({"do": action, **keys}, began, time.monotonic()))

    def forwarder(self, site: int) -> dict[str, Any]:
        return next(node for node in self.info["forwarders"] if node["site"] == site)

    def counted(self, role: str, sites: set[int], *path: str) -> int:
        total = 0
        for node in self.info[role]:
            if node["site"] in sites:
                value = self.ask(node, "/status")["counters"]
                for key in path:
                    value = value[key]
                total += value
        return total

    def hand_over(self, role: str, site: int) -> None:
        is_agent = role == "agent"
        node = self.info["backends"][site] if is_agent else self.forwarder(site)
        began = time.monotonic()
        done = self.attempt("router", self.program, "handover", node["config"])
        self.note(f"{role}_upgrade", began, site=site)
        self.check(done.returncode == 0, f"{role} {site}: {done.stdout.strip()}{done.stderr.strip()}")

    def changes(self) -> list[dict[str, str]]:
        return list(json.loads(self.operate("changes", "--json").stdout))

    def later_users(self, conns: set[int]) -> set[int]:
        """The attempts that took the 5-tuple of one of these."""
        return {
            later
            for users in self.binds.values()
            for (_, first), (_, later) in itertools.combinations(users, 2)
            if first in conns
        }

    def read_capture(self, site: int, life: int) -> Iterator[Line]:
        """A packet belongs to the last attempt that had bound its address and port by then."""
        for row in self.server_log(site, life).with_suffix(".packets").read_text().split("\n")[:-1]:
            if row and (users := self.binds.get(row.split()[2])):
                at = float(row.split()[0]) - self.wall_s
                yield Line(at, "packet", ["", str(users[max(bisect.bisect(users, (at,)) - 1, 0)][1])])

    def match_partings(self) -> None:
        """A server has got a FIN if one was sent. An RST that no server was asked for is a reset."""
        fins = {tuple(line.words[:2]) for line in self.client if line.words[-1] == FIN}
        asked = set()
        for lines in self.servers.values():
            asked |= {line.words[0] for line in lines if line.words[-1:] == [ABORT]}
            for index, (at, verb, words) in enumerate(lines):
                if verb == FIN and tuple(words) in fins:
                    lines[index] = Line(at, "got", [*words, FIN])
        for index, (at, verb, words) in enumerate(self.client):
            if verb == "got" and words[-1] == ABORT and words[0] not in asked:
                self.client[index : index + 2] = [Line(at, "ended", [words[0], "reset"])] * 2

    def end_play(self) -> None:
        super().end_play()
        self.match_partings()
        for at, verb, words in self.client:
            if verb == "bound":
                self.binds.setdefault(".".join(words[1:]), []).append((at, int(words[0])))
        served, seen = set(), set()
        for (site, _, life), lines in self.servers.items():
            packets = list(self.read_capture(site, life))
            served |= {int(line.words[0]) for line in lines if line.verb == "got"}
            seen |= {int(line.words[1]) for line in packets}
            lines[:] = sorted(lines + packets, key=lambda line: line.at)
        self.captured = len(served & (seen | self.later_users(seen))) / len(served)
