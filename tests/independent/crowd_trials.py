"""What an operator does, and what goes wrong, while thousands of players are busy on real sockets."""

import collections
import dataclasses
import json
import math
import random
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from crowd import ARRIVING_S, Crowd
from crowd_lab import HERE, CrowdLab
from crowd_server import NO_SERVER
from kernel_logs import Line, read_attempts
from record import Attempt

Trial = Callable[[CrowdLab, Crowd, random.Random], None]
CALM_S = 4
QUIC_PORT = 4433
NOISY = 222  # Its address, in the players' network.
FOR_EVER_S = 1e9


def begin(lab: CrowdLab, crowd: Crowd, has_ids: bool = False) -> None:
    for site in lab.sites:
        lab.serve(site, has_ids)
    for _ in range(2):  # One process would need most of a core.
        lab.admit(dataclasses.replace(crowd, seats=crowd.seats // 2))
    time.sleep(ARRIVING_S + 2)


def lose(lab: CrowdLab, site: int) -> None:
    lab.do("site_down", site=site)
    time.sleep(CALM_S)


def bring_back(lab: CrowdLab, site: int, dice: random.Random, has_id: bool = False) -> None:
    lab.do("site_up", site=site, disk=dice.choice(["old", "empty"]))
    lab.serve(site, has_id)
    time.sleep(CALM_S + 1)


def stumble(lab: CrowdLab, dice: random.Random) -> None:
    """Two short faults, one after the other."""
    faults: list[tuple[str, dict[str, object]]] = [
        ("agent_restart", {"backend": 0}),
        ("forwarder_crash", {"forwarder": 0, "restart_after_ms": 300, "disk": "empty"}),
        ("forwarder_pause", {"forwarder": 0, "for_ms": 600}),
        ("site_isolate", {"for_ms": 600}),
    ]
    for action, keys in dice.sample(faults, 2):
        lab.do(action, site=dice.choice(lab.sites), **keys)
        time.sleep(CALM_S)


def attempts_of(lab: CrowdLab, crowd: int) -> list[Attempt]:
    return list(read_attempts(line for line in lab.client if int(line.words[0]) % 10 == crowd).values())


def served(lab: CrowdLab, began: float = 0, ended: float = math.inf) -> list[Line]:
    lines = (line for lines in lab.servers.values() for line in lines)
    return [line for line in lines if line.verb == "got" and began <= line.at < ended]


def from_one_address(seats: int, address: int = NOISY, **keys: Any) -> Crowd:
    return Crowd(seats, ipv6=0, addresses=(address, address), **keys)


def services(lab: CrowdLab, crowd: Crowd, dice: random.Random) -> None:
    """A game is launched, a port is added as a site dies, and the game is closed on its players."""
    game, wider = lab.service("game", [7100]), lab.service("game", [7100, 7101])
    racer = lab.service("racer", [7200])
    begin(lab, crowd)
    lab.apply("the first file, without the unused ports", game)
    lab.apply("a launch", game + racer)
    for site, host in enumerate(lab.info["backends"]):
        add = ["backend", "add", "race", "--service=racer", "-c", host["config"]]
        lab.run(f"backend {site} 0", lab.program, *add)
    time.sleep(1)
    racers = lab.admit(Crowd(300, port=7200), is_harmed=True)
    time.sleep(ARRIVING_S)
    lab.apply("a removal with players on", game, status=1)
    lab.apply("a file with a mistake", game + racer + "colour = 1", status=2)
    lost = dice.choice(lab.sites)
    with ThreadPoolExecutor(1) as thread:
        change = thread.submit(lab.apply, "a new port as a site dies", wider + racer)
        time.sleep(dice.uniform(0, 0.4))
        lose(lab, lost)
    change.result()
    lab.admit(Crowd(300, port=7101))
    time.sleep(ARRIVING_S)
    closing = time.monotonic()
    lab.apply("a forced removal beside a dark site", wider, "--force")
    closed = time.monotonic()
    time.sleep(CALM_S)
    bring_back(lab, lost, dice)
    stumble(lab, dice)
    nodes = lab.info["forwarders"] + lab.info["backends"]
    versions = {lab.ask(node, "/status")["services_version"] for node in nodes}
    lab.check(len(versions) == 1, f"the nodes' versions of the services: {versions}")
    lab.end_play()

    attempts = attempts_of(lab, racers)
    died = lab.events[0].at
    hurt = [a for a in attempts if a.end != "closed" and a.ended < closing and not died < a.ended < died + 3]
    lab.check(not hurt, f"{len(hurt)} players of the new game were hurt in a calm")
    cut_off = [a for a in attempts if a.established < closed and a.ended > closing]
    worst_s = max(a.ended for a in cut_off) - closed
    lab.check(worst_s < 3, f"the last of its {len(cut_off)} players ended {worst_s:.2f} s after its removal")
    later = collections.Counter(a.end for a in attempts if a.first_sent > closed)
    lab.check(set(later) == {"refused"}, f"its later players: {dict(later)}")


def count_moves(lab: CrowdLab) -> None:
    moves = sum(line.verb == "moved" for line in lab.client)
    lab.check(moves > 0, f"players took {moves} new addresses or ports")


def ids(lab: CrowdLab, crowd: Crowd, dice: random.Random) -> None:
    """UDP players keep changing their addresses. The judge takes each session for one connection."""
    lab.apply("ids", lab.service("game", [7100], "affinity = { offset = 2, length = 8 }"))
    begin(lab, dataclasses.replace(crowd, udp=0.9, moves_every_s=8), has_ids=True)
    lost = dice.choice(lab.sites)
    lose(lab, lost)
    bring_back(lab, lost, dice, has_id=True)
    stumble(lab, dice)
    lab.end_play()
    count_moves(lab)


def quic(lab: CrowdLab, crowd: Crowd, dice: random.Random) -> None:
    """The same with QUIC's headers, and real QUIC clients change their ports as a site dies."""
    folder, lost = lab.folder, dice.choice(lab.sites)
    lab.apply("QUIC", lab.service("game", [7100, QUIC_PORT], 'affinity = "quic"'))
    (folder / "file").write_bytes(file := dice.randbytes(600_000))
    script = f"""cc -shared -fPIC {HERE.parent}/kernel/server_id_shim.c -o shim.so
        openssl req -x509 -newkey ed25519 -nodes -keyout key -out cert -subj /CN=game"""
    subprocess.run(["sh", "-ec", script], cwd=folder, check=True, capture_output=True)
    for site in set(lab.sites) - {lost}:
        shim = ["env", f"LD_PRELOAD={folder}/shim.so", f"SERVER_ID={lab.server_id(site)}"]
        server = ["gtlsserver", "-q", "-d", folder, "0.0.0.0", QUIC_PORT, folder / "key", folder / "cert"]
        lab.start(f"backend {site} 0", *shim, *server)
    begin(lab, dataclasses.replace(crowd, udp=0.9, moves_every_s=8), has_ids=True)
    lab.do("backend_drain", site=lost, backend=0)
    time.sleep(CALM_S)
    downloads = {}
    for number in range(24):
        (into := folder / f"download-{number}").mkdir()
        client = ["gtlsclient", "-q", "--timeout=10s", "--exit-on-all-streams-close", f"--download={into}"]
        slowly = ["--max-data=4K", "--max-window=0", "--max-stream-window=0"]
        moving = f"--change-local-addr={500 + 100 * number}ms"
        words = [*client, *slowly, moving, lab.vips[0], QUIC_PORT, "https://game/file"]
        downloads[into / "file"] = lab.start("nat-client", *words)
    time.sleep(1.5)
    running = sum(path.exists() and process.poll() is None for path, process in downloads.items())
    lose(lab, lost)
    for process in downloads.values():
        process.wait(60)
    whole = sum(path.exists() and path.read_bytes() == file for path in downloads)
    lab.check(running == whole == 24, f"of 24 downloads, {running} ran at the loss and {whole} ended whole")
    living = dice.choice([site for site in lab.sites if site != lost])
    lab.do("agent_restart", site=living, backend=0)
    time.sleep(CALM_S)
    lab.end_play()
    count_moves(lab)


def top(lab: CrowdLab, crowd: Crowd, dice: random.Random) -> None:
    """Its figures are compared with the logs, before a site's loss, after it, and after the return."""
    views = []

    def look(dark: int) -> None:
        began = time.monotonic()
        view = json.loads(lab.operate("top", "--json", "--interval=5").stdout)
        views.append((view, dark, began, time.monotonic()))

    def compare(what: str, shown: float, true: float, margin: float = 0.05) -> None:
        lab.check(abs(shown - true) <= margin * true, f"{what}: top has {shown:.0f}, and the logs {true:.0f}")

    begin(lab, dataclasses.replace(crowd, ipv6=0.03))  # IPv6's players share a /64, which is one address.
    noisy = lab.admit(from_one_address(50, packets_per_s=(30, 30)))
    time.sleep(ARRIVING_S + 1)
    look(dark=0)
    lost = dice.choice(lab.sites)
    with ThreadPoolExecutor(1) as thread:
        watching = thread.submit(lab.operate, "top", "--json", "--count=8")
        time.sleep(2)
        lose(lab, lost)
    (lab.folder / "top.json").write_text(watching.result().stdout)
    during = list(map(json.loads, watching.result().stdout.splitlines()))
    causes = {row["name"] for view in during for row in view["reset_connections"]}
    lab.check(len(during) == 8 and "dead" in causes, f"{len(during)} views of the loss; resets: {causes}")
    look(dark=1)
    bring_back(lab, lost, dice)
    look(dark=0)
    lab.end_play()

    attempts = read_attempts(lab.client)
    for view, dark, began, ended in views:
        lines, span_s = served(lab, began, ended), ended - began
        is_udp = [attempts[int(line.words[0])].group == "voice" for line in lines]
        size = sum(len(" ".join(line.words)) + 1 for line in lines) + len(NO_SERVER) * sum(is_udp)
        [game] = view["services"]
        compare("bytes in", game["bytes_in_per_s"], size / span_s)
        compare("bytes out", game["bytes_out_per_s"], size / span_s)
        least, most = len(lines) / span_s, (2 * len(lines) - sum(is_udp)) / span_s  # With TCP's bare ACKs.
        for shown in game["packets_in_per_s"], sum(site["packets_in_per_s"] for site in view["sites"]):
            lab.check(0.95 * least < shown < 1.05 * most, f"packets: {shown:.0f} of {least:.0f}-{most:.0f}")
        opened = sum(began <= a.established < ended for a in attempts.values())
        compare("opened", sum(site["opened_per_s"] for site in view["sites"]), opened / span_s, 0.2)
        first = view["addresses"][0]
        lab.check(first["name"] == f"203.0.113.{NOISY}/32", f"the busiest address is {first['name']}")
        its_own = sum(int(line.words[0]) % 10 == noisy for line in lines)  # Its ACKs ride on its lines.
        compare("its packets", first["packets_per_s"], its_own / span_s, 0.3)
        living = (line for log in lab.servers.values() if log[-1].at > ended for line in log)
        held = {int(line.words[0]) for line in living if line.verb == "got" and line.at < ended}
        counted = sum(attempts[conn].group == "voice" or attempts[conn].ended > ended - 20 for conn in held)
        compare("connections", sum(site["connections"] for site in view["sites"]), counted)
        health = [site["health"] for site in view["sites"]]
        missing = dark * (lab.plan.topology["forwarders_per_site"][lost] + 1)
        is_true = health == ["dead" if dark and site == lost else "alive" for site in lab.sites]
        heard = f"{view['nodes_heard']} of {view['nodes']} nodes answer"
        lab.check(is_true and view["nodes"] - view["nodes_heard"] == missing, f"{health}; {heard}")


def limits(lab: CrowdLab, crowd: Crowd, dice: random.Random) -> None:
    """Three addresses each pass one limit, and a fourth is blocked for a while. A site dies meanwhile."""
    most_flows, most_new, most_packets = 40, 5, 100
    keys = f"flows_per_address = {most_flows}\npackets_per_second = {most_packets}\n"
    # The others are the last third. The lab's IPv6 players share a /64, which counts as one address.
    begin(lab, dataclasses.replace(crowd, seats=crowd.seats * 2 // 3, ipv6=0))
    lab.apply("two limits", lab.service("game", [7100], f"[service.limits]\n{keys}"))
    hoarder = lab.admit(from_one_address(300, 220, life_s=FOR_EVER_S, rest_s=4), is_harmed=True)
    fast = lab.admit(from_one_address(4, 221, udp=1, packets_per_s=(400, 400)))
    blocked = lab.admit(from_one_address(40, 223, udp=1, life_s=FOR_EVER_S), is_harmed=True)
    time.sleep(ARRIVING_S + 2)
    lab.check(lab.operate("block", "add", "203.0.113.223/32").returncode == 0, "a block is added")
    blocked_from = time.monotonic() + 1
    lost = dice.choice(lab.sites)
    time.sleep(1)
    lose(lab, lost)
    blocked_until = time.monotonic()
    lab.check(lab.operate("block", "remove", "203.0.113.223/32").returncode == 0, "and removed")
    bring_back(lab, lost, dice)
    keys += f"new_flows_per_second = {most_new}"
    lab.apply("a third limit", lab.service("game", [7100], f"[service.limits]\n{keys}"))
    hasty = lab.admit(from_one_address(60, 222, udp=0, life_s=0.01), is_harmed=True)
    time.sleep(ARRIVING_S + 2)
    lose(lab, dice.choice(lab.sites))
    lab.end_play()

    def times_of(number: int, log: list[Line]) -> list[list[float]]:
        """When the server got each line of each of the crowd's players."""
        times = collections.defaultdict(list)
        for line in log:
            if line.verb == "got" and int(line.words[0]) % 10 == number:
                times[line.words[0]].append(line.at)
        return list(times.values())

    def rate(times: list[float], bursts: int) -> float:
        return round(len(times) / (times[-1] - times[0] + bursts), 1)

    logs = lab.servers.values()
    leaving = min(a.ended for a in attempts_of(lab, hoarder) if a.end == "closed")
    flows = [sum(times[0] < leaving for times in times_of(hoarder, log)) for log in logs]
    lab.check(set(flows) == {most_flows}, f"one address's flows at each host: {flows}")
    rates = [rate([times[0] for times in each], 1) for log in logs if (each := times_of(hasty, log))]
    lab.check(most_new / 2 < max(rates) <= most_new * 1.05, f"its new flows a second at each host: {rates}")
    # Each of the three changes of route may bring a new second's worth.
    rates = [rate(times, 4) for log in logs for times in times_of(fast, log)]
    lab.check(most_packets / 2 < max(rates) <= most_packets, f"fast players' packets a second: {rates}")
    passed = sum(int(line.words[0]) % 10 == blocked for line in served(lab, blocked_from, blocked_until))
    lab.check(passed == 0, f"{passed} packets passed the block")
    doomed = {line.words[0] for log in logs if log[-1].at < leaving for line in log if line.verb == "got"}
    spared = [a for a in attempts_of(lab, blocked) if str(a.conn) not in doomed]
    ends = collections.Counter(a.end for a in spared if a.established < blocked_from)
    lab.check(set(ends) == {"closed"}, f"blocked flows whose server lived: {dict(ends)}")


def floods(lab: CrowdLab, crowd: Crowd, dice: random.Random) -> None:
    """One forwarder gets forged packets of each kind in turn, and another site dies in the second flood."""
    flooded, lost = dice.sample(lab.sites, 2)
    for forged in ("128.0.0.0/3", "3fff::/19"):
        lab.run("router", "ip", "route", "add", "blackhole", forged)
    [card] = json.loads(lab.run(f"forwarder {flooded} 0", "ip", "-json", "link", "show", "eth0"))
    begin(lab, dataclasses.replace(crowd, seats=crowd.seats // 2, life_s=10))
    for number, kind in enumerate(dice.sample(["syn", "ack", "udp"], 3)):
        to = dice.choice([f"{lab.vips[0]}:7100", f"[{lab.vips[1]}]:7100"])
        words = [lab.program.with_name("flood_load"), f"s{flooded}-f0", card["address"], kind, to]
        senders = [lab.start("router", *words, "--per-second", 250_000, "--ms", 7000) for _ in range(2)]
        if number == 1:
            time.sleep(2)
            lose(lab, lost)
        sent = sum(int(sender.communicate(timeout=60)[0]) for sender in senders)
        lab.check(sent > 0, f"{sent // 7} forged packets a second: {kind} to {to}")
    lab.end_play()


TRIALS: list[Trial] = [services, ids, quic, top, limits, floods]
