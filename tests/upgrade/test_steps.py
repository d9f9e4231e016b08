"""The changelog's upgrade of an older release, with real sockets and BIRD. It needs root, and is not in CI.

OLD_FLOWFABRIC=PROGRAM PYTHONPATH=tests/kernel pytest -s tests/upgrade/test_steps.py
"""

import contextlib
import itertools
import json
import os
import re
import signal
import socket
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest
from crowd import ID_OFFSET, Crowd, Player
from fleet import Fleet
from harness import BACKENDS, ECHO_PORT, PROGRAM, wait_until

BLOCKED, NEIGHBOUR = "203.0.113.77", "203.0.113.78"
DRAINED = (3, 1)
DRAINED_FORWARDER = "forwarder 1 1"
CLAIMANT = (2, 1)
CLAIMED_PORTS = (7001, 7002)  # Two matches, with one target on the host.
LOST_SITE = 0
SERVICES = f"""
[[service]]
name = "game"
addresses = ["198.51.100.1", "2001:db8::1"]
protocols = ["tcp", "udp"]
ports = ["1-65535"]
affinity = {{ offset = {ID_OFFSET}, length = 8 }}
"""


def give_ids(fleet: Fleet) -> None:
    (file := fleet.folder / "services.toml").write_text(SERVICES)
    fleet.operate("service", "apply", file)


def server_ids(fleet: Fleet) -> dict[tuple[int, int], bytes]:
    key = Path(fleet.info["config"]).with_name("fabric.key")
    token = fleet.run("router", fleet.installed, "key", "token", "--claim", key).strip()
    answers = {(site, n): fleet.get(f"backend {site} {n}", "/server-id", token) for site, n in BACKENDS}
    return {server: bytes.fromhex(json.loads(answer)["id"]) for server, answer in answers.items()}


def keep_tables_on_disk_and_reply_through_forwarders(fleet: Fleet) -> None:
    fleet.stop_nodes(fleet.agents)
    for place in fleet.agents:
        fleet.edit(place, "state_dir = 'tables/", "state_dir = 'disks/state-")
        fleet.edit(place, r"\[servers\]\n", "[servers]\nreplies = 'forwarder'\n")
    fleet.start_nodes(fleet.agents)
    fleet.wait_until_ready(fleet.agents)


def claim(fleet: Fleet) -> None:
    place = "backend {} {}".format(*CLAIMANT)
    host = fleet.nodes[place]
    targets = ["--target", f"{host['address']}:{ECHO_PORT}", "--target", f"[fd17::2]:{ECHO_PORT}"]
    for port in CLAIMED_PORTS:
        words = ["claim", port, "--owner", f"match{port}", "--ttl", 0, *targets]
        fleet.run(place, fleet.installed, *words, "--config", host["config"])


def give_orders(fleet: Fleet) -> None:
    fleet.operate("backend", "weight", "s1/h0/b0", 170)
    fleet.operate("backend", "drain", "s{}/h{}".format(*DRAINED))
    fleet.operate("forwarder", "drain", "s1/1")
    fleet.operate("block", "add", BLOCKED)
    fleet.run("backend {} {}".format(*CLAIMANT), "ip", "address", "add", "fd17::2/128", "dev", "lo")
    claim(fleet)


def stored(fleet: Fleet) -> dict[str, Any]:
    def rows(command: str, *keys: str) -> list[list[object]]:
        return [[row[key] for key in keys] for row in fleet.ask(command, "list")]

    files = [Path(node["config"]) for node in fleet.forwarders.values()]
    forwarders_folders = [file.parent / "tables" / file.stem for file in files]
    return {
        "files": [Path(node["config"]).read_text() for node in fleet.nodes.values()],
        # Each begins with its id, and one that was emptied has another.
        "ledgers": [next(folder.glob("ledger-*")).read_bytes()[:8] for folder in forwarders_folders],
        "hosts": [fleet.status(node)["self"]["id"] for node in fleet.agents.values()],
        "backends": rows("backend", "name", "weight", "draining"),
        "forwarders": rows("forwarder", "name", "draining"),
        "claims": rows("claim", "port", "host"),
        "blocks": rows("block", "prefix"),
        "targets": [
            [one["port"], one["owner"], one["target"], one["live"]]
            for one in json.loads(fleet.get("backend {} {}".format(*CLAIMANT), "/claims"))["claims"]
        ],
    }


def names(fleet: Fleet) -> set[str]:
    """What monitoring may rely on: the metrics with their labels, and the fields of the status."""
    found = set()
    for place in ("forwarder 2 0", "backend 2 1"):
        role = place.split()[0]
        for name, labels in re.findall(r"^(\w+)(\{.*\})? ", fleet.get(place, "/metrics"), re.MULTILINE):
            found |= {f"{role} {name} {label}" for label in ["", *re.findall(r'(\w+)="', labels)]}
        found |= {f"{role} /status {field}" for field in fleet.status(fleet.nodes[place])}
    return found | {f"status --json {field}" for field in fleet.ask("status")}


def is_answered(fleet: Fleet, address: str) -> bool:
    with fleet.inside("client", lambda: socket.socket(type=socket.SOCK_DGRAM)) as udp:
        udp.bind((address, 0))
        udp.connect((fleet.info["vip"], CLAIMED_PORTS[0]))
        udp.settimeout(0.5)
        for _ in range(6):
            with contextlib.suppress(TimeoutError, ConnectionRefusedError):
                udp.send(b"hello")
                return bool(udp.recv(99))
        return False


def upgrade(fleet: Fleet, crowd: Crowd, has_crashes: bool) -> None:
    """An agent that crashes comes back as the program that is installed just then."""
    victims = itertools.cycle(fleet.agents)

    def crash_an_agent() -> None:
        if has_crashes:
            fleet.restart_nodes([next(victims)], signal.SIGKILL)

    files = [node["config"] for node in fleet.nodes.values()]
    subprocess.run([PROGRAM, "config", "check", *files], check=True, capture_output=True)
    crash_an_agent()
    crowd.let_in(200)
    began = time.monotonic()
    fleet.stop_nodes(fleet.forwarders)
    stopped = time.monotonic()
    assert fleet.ask("forwarder", "list") == []
    crash_an_agent()
    fleet.installed = PROGRAM
    crash_an_agent()
    fleet.restart_nodes(fleet.agents)
    crash_an_agent()
    fleet.start_nodes(fleet.forwarders)
    started = time.monotonic()
    crash_an_agent()
    wait_until(fleet.can_lose_a_site, "a site can be lost")
    print(
        f"\nThe forwarders stopped in {stopped - began:.2f} s, and ran again after {started - stopped:.2f} s."
    )
    print(f"A site could be lost {time.monotonic() - started:.2f} s later.")


def report(crowd: Crowd, earlier: list[Player]) -> None:
    print(crowd.summary(), f"in {sum(len(one.last_links) for one in crowd.players)} changes of port")
    for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
        pauses = [one.slowest_s for one in earlier if one.is_busy and one.link.type == kind]
        print(f"{kind.name} paused for {statistics.median(pauses):.2f} s, and {max(pauses):.2f} s at most")


@pytest.mark.parametrize("twists", ["", "crashes", "ids", "loss", "cloud", "crashes ids loss cloud"])
def test_nobody_is_reset_and_everything_is_kept(tmp_path: Path, twists: str) -> None:
    with Fleet(tmp_path, os.environ["OLD_FLOWFABRIC"]) as fleet:
        if "cloud" in twists:
            keep_tables_on_disk_and_reply_through_forwarders(fleet)
        if "ids" in twists:
            give_ids(fleet)
        fleet.serve_echo()
        give_orders(fleet)
        ids = server_ids(fleet) if "ids" in twists else {}
        with Crowd(fleet, 50, (ECHO_PORT, ECHO_PORT, ECHO_PORT, *CLAIMED_PORTS), ids) as crowd:
            crowd.let_in(400)
            before, old_names, earlier = stored(fleet), names(fleet), crowd.players[:400]
            began_at = time.monotonic()
            upgrade(fleet, crowd, "crashes" in twists)
            lost_at = time.monotonic()
            if "loss" in twists:
                fleet.cut_power(LOST_SITE)
            else:
                fleet.wait_until_ready(fleet.nodes.keys() - {DRAINED_FORWARDER})
                assert stored(fleet) == before
                assert not ids or server_ids(fleet) == ids
            claim(fleet)
            assert (is_answered(fleet, BLOCKED), is_answered(fleet, NEIGHBOUR)) == (False, True)
            crowd.let_in(300)
            assert old_names - names(fleet) == set()
        report(crowd, earlier)

    def is_orphan(one: Player) -> bool:
        return "loss" in twists and one.server is not None and one.server[0] == LOST_SITE

    orphans = [one for one in crowd.players if is_orphan(one) and one.fate != "refused"]
    assert [one for one in orphans if one.fate != "reset" or one.ended_at < lost_at] == []
    assert orphans or "loss" not in twists
    others = [one for one in crowd.players if one not in orphans]
    assert [one for one in others if one.fate not in ("went on", "refused")] == []
    # A new port is a new flow, which may be refused like any other while the fabric restarts or loses a site.
    in_the_gap = [one for one in others if one.is_moving and began_at < one.ended_at < lost_at + 3]
    owed = [one for one in earlier + crowd.players[-100:] if one not in in_the_gap]
    assert [one for one in owed if one.fate == "refused" and not is_orphan(one)] == []
    assert {one.server for one in others if one.port in CLAIMED_PORTS} - {None} == {CLAIMANT}
    assert DRAINED not in {one.server for one in others}
