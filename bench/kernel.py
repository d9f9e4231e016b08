#!/usr/bin/python3 -B
"""Compares the kernel's path, the user-space path and a plain IP router, with real sockets at both ends.

Callers in the lab's router reach an echo server through one forwarder's machine, and are answered directly.
The three ways take turns, and each figure is the median of its rounds. Then one forwarder's core sends a
million flows to 2,000 stand-in hosts, on the rig of `wire`. It needs root, and takes three minutes.
"""

import argparse
import contextlib
import json
import resource
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "tests" / "kernel"))
from harness import PROGRAM, Lab, processes_that_mention, wait_until  # noqa: E402

LOAD = Path(PROGRAM).with_name("echo_load")
PORT = 7000
ROUTED_ADDRESS = "198.51.100.99"
TOPOLOGY = "[topology]\nsites = 3\nforwarders_per_site = 1\nbackends_per_site = 1\nsite_rtt_ms = 1\n"
WIRE_FIGURES = {
    "pps": "pps_tc_2000_hosts",
    "xdp_pps": "pps_xdp_2000_hosts",
    "router_pps": "router_pps_2000_hosts",
    "user_space_pps": "pps_tun_2000_hosts",
}
FORWARDER, HOST = "forwarder 0 0", "backend 0 0"


def cpu_us(processes: list[int]) -> float:
    """It includes the kernel's work on their packets, which a virtual link does in the sender's thread."""
    total_ns = 0
    for process in processes:
        for task in Path(f"/proc/{process}/task").glob("*"):
            with contextlib.suppress(OSError):
                total_ns += int((task / "schedstat").read_text().split()[0])
    return total_ns / 1000


class Way:
    def __init__(self, lab: Any, address: str, nodes: list[Any], threads: int) -> None:
        self.lab, self.target, self.nodes, self.threads = lab, f"{address}:{PORT}", nodes, threads
        server = lab.start(HOST, LOAD, "serve", self.target, "--threads", threads)
        self.workers = [server.pid]
        self.workers += [process for node in nodes for process in processes_that_mention(node["config"])]
        wait_until(lambda: self.target in lab.run(HOST, "ss", "-Hltn"), "the server listens")

    def kernel_packets(self) -> int:
        return sum(self.lab.status(node)["counters"]["kernel_packets"] for node in self.nodes)

    def run(self, *words: object) -> dict[str, float]:
        caller = self.lab.start("router", LOAD, words[0], self.target, *words[1:])
        if caller.stdout.readline() != "ready\n":
            sys.exit("the callers could not begin")
        before = cpu_us(self.workers)
        line = caller.stdout.readline()
        used = cpu_us(self.workers) - before
        if caller.wait() != 0:
            sys.exit("an echo was wrong or missing")
        return {**json.loads(line), "others_cpu_us": used}

    def measure(self, options: argparse.Namespace) -> dict[str, float]:
        span = ["--ms", round(options.seconds * 1000)]
        before = self.kernel_packets()
        paced = self.run("paced", "--per-second", options.per_second, "--threads", self.threads, *span)
        in_kernel = self.kernel_packets() - before
        peak = self.run("peak", "--flows", options.flows, "--threads", self.threads, *span)
        figures = {
            "rtt_p50_us": paced["p50_us"],
            "rtt_p99_us": paced["p99_us"],
            "cpu_us": (paced["client_cpu_us"] + paced["others_cpu_us"]) / paced["trips"],
            "trips_per_s": paced["trips"] / options.seconds,
            "kernel_steps_per_trip": in_kernel / paced["trips"],
            "echoes_per_s": peak["trips"] / options.seconds,
        }
        print(self.target, figures, file=sys.stderr)
        return figures


@contextlib.contextmanager
def fabric(in_kernel: bool) -> Iterator[tuple[Any, list[Any]]]:
    """A lab in which all players go through one forwarder to one host, and those two nodes."""
    with tempfile.TemporaryDirectory() as folder, Lab(Path(folder), "--bgp", topology=TOPOLOGY) as lab:
        forwarder, host = lab.info["forwarders"][0], lab.backend(0, 0)
        for site in (1, 2):
            lab.do("backend_drain", site=site, backend=0)
        if not in_kernel:
            lab.leave_kernel(0)
        wait_until(lambda: lab.status(forwarder)["hosts_accepting"] == 1, "one host takes players")
        path = "kernel" if in_kernel else "user_space"
        wait_until(lambda: lab.status(forwarder)["packet_path"] == path, "the forwarder takes its path")
        for address in (lab.info["vip"], ROUTED_ADDRESS):
            lab.run("router", "ip", "route", "add", address, "via", forwarder["address"], "metric", 1)
        lab.run(FORWARDER, "sysctl", *(f"net.ipv4.conf.{name}.send_redirects=0" for name in ("all", "eth0")))
        lab.run(FORWARDER, "ip", "route", "add", ROUTED_ADDRESS, "via", host["address"])
        lab.run(HOST, "ip", "address", "add", ROUTED_ADDRESS, "dev", "lo")
        yield lab, [forwarder, host]


def measure_echoes(options: argparse.Namespace) -> dict[str, float]:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with fabric(True) as (fast, fast_nodes), fabric(False) as (slow, slow_nodes):
        ways = {
            "": Way(fast, fast.info["vip"], fast_nodes, options.threads),
            "router_": Way(slow, ROUTED_ADDRESS, [], options.threads),
            "user_space_": Way(slow, slow.info["vip"], slow_nodes, options.threads),
        }
        rounds = [{name: way.measure(options) for name, way in ways.items()} for _ in range(options.rounds)]
    return {
        name + key: round(statistics.median(each[name][key] for each in rounds), 2)
        for name in ways
        for key in rounds[0][name]
    }


def measure_forwarding() -> dict[str, float]:
    command = [str(LOAD.with_name("flowfabric-bench")), "wire", "--only", *WIRE_FIGURES.values()]
    wire = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    in_kernel = {f"pps_{key}": value for key, value in wire["in_kernel"][WIRE_FIGURES["pps"]].items()}
    return {**{key: wire[name] for key, name in WIRE_FIGURES.items()}, **in_kernel}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=1, help="for each figure of a round")
    parser.add_argument("--per-second", type=int, default=33_000, help="TCP round trips")
    parser.add_argument("--flows", type=int, default=16_000, help="UDP flows of echoes_per_s")
    parser.add_argument("--threads", type=int, default=4, help="at each end")
    parser.add_argument("--echoes-only", action="store_true", help="leave the million flows out")
    options = parser.parse_args()
    print(json.dumps({**measure_echoes(options), **({} if options.echoes_only else measure_forwarding())}))


if __name__ == "__main__":
    main()
