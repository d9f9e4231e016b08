"""Runs a drill and samples every node beside it: its status, its counters and what it has used.

A node's status carries the drill's clock, so the samples are timed by that clock in slow motion too.
"""

import asyncio
import collections
import contextlib
import functools
import json
import os
import re
import subprocess
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TextIO

# Between two samples of one node. A status costs its node about a thousandth of the longer one.
ROUND_S = 0.5
ROUND_AFTER_A_FAULT_S = 0.1
AFTERMATH_S = 2.5
FAULT = re.compile(r" s  (site_down|site_isolate|partition)")
OWN_MEMORY_KB = re.compile(r"Rss(?:Anon|Shmem):\s+(\d+)")  # Heaps, tables and ledgers, but not the program.
PATIENCE_S = 60
TICK_S = 1 / os.sysconf("SC_CLK_TCK")

Row = dict[str, Any]


def cpu_of(folder: Path) -> Row:
    """Of a process or a thread in /proc. The sum is exact, and its division is sampled."""
    fields = (folder / "stat").read_text().rpartition(") ")[2].split()
    return {"user_s": int(fields[11]) * TICK_S, "kernel_s": int(fields[12]) * TICK_S}


def usage_of(pid: int) -> Row:
    folder = Path(f"/proc/{pid}")
    first, *others = (
        int((thread / "schedstat").read_text().split()[0]) / 1e9
        for thread in sorted((folder / "task").iterdir(), key=lambda thread: thread.name != folder.name)
    )
    io = dict(line.split(": ") for line in (folder / "io").read_text().splitlines())
    return cpu_of(folder) | {
        "first_thread_s": first,
        "other_threads_s": sum(others),
        "disk_bytes": int(io["read_bytes"]) + int(io["write_bytes"]),
        "rss_bytes": 1024 * sum(map(int, OWN_MEMORY_KB.findall((folder / "status").read_text()))),
    }


def digest_of(status: Row) -> Row:
    counters = {
        f"{family}.{cause}".rstrip("."): count
        for family, value in status["counters"].items()
        for cause, count in (value.items() if isinstance(value, dict) else [("", value)])
        if count
    }
    return {
        "at_s": status["clock_us"] / 1e6,
        "ready": status["ready"],
        "sites": [site["health"] for site in status.get("sites", [])],
        "dead_nodes": len(status.get("dead_nodes", [])),
        "counters": counters,
    }


@functools.cache
def token_of(program: str, key_file: Path) -> str:
    return subprocess.check_output([program, "key", "token", key_file], text=True).strip()


@dataclass
class Node:
    name: str
    pid: int
    admin: str
    key_file: Path
    is_asked: bool = False


class Recorder:
    def __init__(self, program: str, drill: int, out: TextIO) -> None:
        self.program = program
        self.drill = drill
        self.out = out
        self.nodes: dict[int, Node] = {}
        self.etcd: set[int] = set()
        self.clock: collections.deque[tuple[float, float]] = collections.deque(maxlen=100)  # Real, drill's.
        self.hurries_until_s = 0.0

    def write(self, kind: str, row: Row) -> None:
        print(json.dumps({"kind": kind, "real_s": time.monotonic()} | row), file=self.out)

    def note_line(self, line: str) -> None:
        self.write("line", {"text": line})
        if FAULT.search(line):
            self.hurries_until_s = self.clock[-1][1] + AFTERMATH_S

    def find_children(self) -> None:
        for listing in Path(f"/proc/{self.drill}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                for pid in set(map(int, listing.read_text().split())) - self.nodes.keys() - self.etcd:
                    words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                    if words[0].endswith("etcd"):
                        self.etcd.add(pid)
                    elif "--config" in words:
                        file = Path(words[words.index("--config") + 1])
                        settings = tomllib.loads(file.read_text())
                        key_file = file.parent / settings["key_file"]
                        self.nodes[pid] = Node(file.stem, pid, settings["node"]["admin"], key_file)

    def sample_the_rest(self) -> None:
        for thread in Path(f"/proc/{self.drill}/task").glob("*"):
            with contextlib.suppress(OSError):
                name = (thread / "comm").read_text().strip()
                self.write("lab", {"name": f"{name}/{thread.name}"} | cpu_of(thread))
        for kind, pid in [("drill", self.drill), *(("etcd", pid) for pid in self.etcd)]:
            with contextlib.suppress(OSError, ValueError):
                self.write(kind, {"name": str(pid)} | usage_of(pid))

    async def sample(self, node: Node) -> None:
        node.is_asked = True
        host, _, port = node.admin.rpartition(":")
        # A node may be starting or dying.
        with contextlib.suppress(OSError, ValueError, KeyError, TimeoutError, EOFError):
            reader, writer = await asyncio.open_connection(host, int(port))
            with contextlib.closing(writer):
                token = token_of(self.program, node.key_file)
                writer.write(f"GET /status HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
                answer = await asyncio.wait_for(reader.read(), PATIENCE_S)
            status = json.loads(answer.partition(b"\r\n\r\n")[2])
            row = digest_of(status)
            self.clock.append((time.monotonic(), row["at_s"]))
            self.write(status["role"], {"name": node.name} | row | usage_of(node.pid))
        node.is_asked = False

    def real_round_s(self) -> float:
        if len(self.clock) < 2:
            return ROUND_S
        (first_real_s, first_s), (real_s, now_s) = self.clock[0], self.clock[-1]
        factor = (real_s - first_real_s) / max(now_s - first_s, ROUND_AFTER_A_FAULT_S / 10)
        return max(factor, 1) * (ROUND_AFTER_A_FAULT_S if now_s < self.hurries_until_s else ROUND_S)

    async def patrol(self) -> None:
        async with asyncio.TaskGroup() as samples:
            while True:
                self.find_children()
                self.sample_the_rest()
                nodes = [node for node in self.nodes.values() if Path(f"/proc/{node.pid}").exists()]
                due = time.monotonic()
                if not nodes:
                    await asyncio.sleep(ROUND_S)
                for node in nodes:
                    if not node.is_asked:
                        samples.create_task(self.sample(node))
                    due += self.real_round_s() / len(nodes)
                    await asyncio.sleep(due - time.monotonic())


async def record(command: list[str], samples: Path) -> int:
    """Passes on what the drill prints, and returns its exit status."""
    drill = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)
    assert drill.stdout
    with samples.open("w", buffering=1) as out:
        recorder = Recorder(command[0], drill.pid, out)
        patrol = asyncio.create_task(recorder.patrol())
        async for line in drill.stdout:
            print(line.decode(), end="", flush=True)
            recorder.note_line(line.decode().rstrip())
        patrol.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await patrol
    return await drill.wait()
