#!/usr/bin/python3 -B
"""Times the loss of a site while the kernel carries a heavy load, with real sockets and BGP.

UDP flows in the lab's router reach echo servers in two sites, through the forwarders of three. The third site
loses power. Every echo is checked, and so is that no flow changes its server. It needs root.
"""

import argparse
import json
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "tests" / "kernel"))
from harness import PROGRAM, Lab, bypass_relay, wait_until  # noqa: E402

LOAD = Path(PROGRAM).with_name("flow_load")
HOSTS_A_SITE = 2
TOPOLOGY = f"""
[topology]
sites = 3
forwarders_per_site = 1
backends_per_site = {HOSTS_A_SITE}
site_rtt_ms = 20
"""
STEP_MS = 100  # Of flow_load's lines.
CALM_STEPS = 10
Step = dict[str, float]


def prepare(lab: Any, target: str) -> None:
    for number in range(HOSTS_A_SITE):
        lab.do("backend_drain", site=0, backend=number)
        for site in (1, 2):
            lab.start(f"backend {site} {number}", LOAD, "serve", target, "--threads", 2)
            lab.wait_for_port(f"backend {site} {number}", target.rpartition(":")[2])
    lab.run("router", "ip", "route", "add", "local", "100.64.0.0/10", "dev", "lo")
    bypass_relay(lab)
    wait_until(
        lambda: all(
            lab.status(node)["hosts_accepting"] == 2 * HOSTS_A_SITE for node in lab.info["forwarders"]
        ),
        "the hosts take players",
    )


def lose_site(options: argparse.Namespace) -> list[Step]:
    with tempfile.TemporaryDirectory() as folder, Lab(Path(folder), "--bgp", topology=TOPOLOGY) as lab:
        target = f"{lab.info['vip']}:7000"
        prepare(lab, target)
        load = ["--flows", options.flows, "--per-second", options.per_second, "--threads", options.threads]
        players = lab.start("router", LOAD, "play", target, *load, "--ms", 5000)
        if players.stdout.readline() != "ready\n":
            sys.exit("the flows could not be opened")
        time.sleep(CALM_STEPS * STEP_MS / 1000)
        lab.do("site_down", site=0)
        line = players.stdout.readline()
        if players.wait() != 0:
            sys.exit("an echo was wrong")
        steps: list[Step] = json.loads(line)
        return steps


def summarise(steps: list[Step]) -> dict[str, float]:
    calm, after = steps[:CALM_STEPS], steps[CALM_STEPS:]
    per_second = sum(step["sent"] for step in calm) * 1000 / (CALM_STEPS * STEP_MS)
    lossy = [number for number, step in enumerate(after) if step["lost"] > step["sent"] / 1000]
    return {
        "pps": per_second,
        "calm_lost": sum(step["lost"] for step in calm),
        "calm_p99_ms": max(step["p99_ms"] for step in calm),
        # A third of the datagrams go to the dark site until the router has noticed.
        "lost_ms_of_a_third": round(sum(step["lost"] for step in after) / (per_second / 3) * 1000),
        "losing_for_ms": (lossy[-1] - lossy[0] + 1) * STEP_MS if lossy else 0,
        "p99_ms": max(step["p99_ms"] for step in after),
        "max_ms": max(step["max_ms"] for step in after),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--per-second", type=int, default=300_000)
    parser.add_argument("--flows", type=int, default=100_000)
    parser.add_argument("--threads", type=int, default=10, help="of the players")
    steps = lose_site(parser.parse_args())
    for number, step in enumerate(steps):
        print(f"{(number - CALM_STEPS) * STEP_MS:5} ms", json.dumps(step), file=sys.stderr)
    print(json.dumps(summarise(steps)))


if __name__ == "__main__":
    main()
