"""Trials on real sockets in which two of 0.6.0's features meet, or one meets a restart."""

import collections
import json
import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from consoles import NOBODY
from crowd import ARRIVING_S, Crowd
from crowd_lab import HERE
from crowd_trials import FOR_EVER_S, attempts_of
from kernel_logs import read_attempts
from meeting_lab import MeetingLab

Trial = Callable[[MeetingLab, random.Random], None]
TRIALS: dict[Trial, dict[str, Any]] = {}
CALM_S = 3.5
STAGES = ["read the map", "by both maps", "hosts record", "are looked up"]  # As `networks apply` says them.
PLAYERS = {"203.0.113.0/24", "2001:db8:1::/48"}
PANELS = {"sites": 5, "copies": 3, "placement": "nearest"}
ASKED = 25


def trial(**topology: object) -> Callable[[Trial], Trial]:
    def register(play: Trial) -> Trial:
        TRIALS[play] = topology
        return play

    return register


def begin(lab: MeetingLab, brief: int = 40, quiet: int = 200, has_ids: bool = False) -> None:
    """Busy players, quiet ones, silent ones, and brief ones that keep opening and closing."""
    for site in lab.sites:
        lab.serve(site, has_ids)
    lab.admit(Crowd(90, packets_per_s=(12, 40), parts=True))
    lab.admit(Crowd(quiet, udp=0, packets_per_s=(1, 4), parts=True))
    lab.admit(Crowd(200, udp=0.3, packets_per_s=(12, 12), life_s=FOR_EVER_S, is_silent=True, parts=True))
    lab.admit(Crowd(brief, udp=0.2, ipv6=0.1, packets_per_s=(12, 20), life_s=0.3, rest_s=0.2, parts=True))
    time.sleep(ARRIVING_S + 1)


def strike(lab: MeetingLab, action: str, calm_s: float = CALM_S, **keys: object) -> None:
    lab.do(action, **keys)
    time.sleep(lab.events[-1].planned_s + calm_s)


def write_map(lab: MeetingLab, name: str, dice: random.Random) -> Path:
    networks = [f"203.0.113.{first}/27" for first in range(0, 256, 32)] + ["2001:db8:1::/48"]
    (path := lab.folder / name).write_text("".join(f"{net} s{dice.choice(lab.sites)}\n" for net in networks))
    return path


def start_move(lab: MeetingLab, path: Path, stage: str) -> Any:
    """Returns the running command, once it has named that stage or a later one."""
    command = lab.start("router", "sh", "-c", 'exec "$@" 2>&1', "sh", lab.program, "networks", "apply", path,
                        "--config", lab.info["config"])  # fmt: skip
    lab.note("set_copies", time.monotonic(), map=path.name)
    for line in command.stdout:
        if any(later in line.decode() for later in STAGES[STAGES.index(stage) :]):
            lab.check(True, f"{path.name}, struck after: {line.decode().strip()}")
            return command
    lab.check(False, f"{path.name} never came to the stage {stage}")
    return command


def finish_move(lab: MeetingLab, path: Path, sites: set[int]) -> None:
    done = lab.operate("networks", "apply", path, "--timeout", 40)
    lab.check(
        done.returncode == 0, f"{path.name} is in force: {(done.stdout + done.stderr).strip()[-160:]!r}"
    )
    nodes = [node for node in lab.info["forwarders"] + lab.info["backends"] if node["site"] in sites]
    maps = {lab.ask(node, "/status")["networks"] for node in nodes}
    lab.check(len(maps) == 1 and "" not in maps, f"the nodes' maps: {maps}")


def check_changes(lab: MeetingLab, *maps: str) -> None:
    """A command that only follows a move changes nothing."""
    listed = [Path(row["command"].split()[2]).name for row in lab.changes()]
    lab.check(listed == list(maps), f"the maps among the changes: {listed}")


def check_why(lab: MeetingLab, dice: random.Random, dark: int) -> None:
    """It must name the dead host for its players, and have nothing on those who were not harmed."""
    attempts = read_attempts(lab.client)
    bound = {int(line.words[0]): tuple(line.words[1:]) for line in lab.client if line.verb == "bound"}
    uses = collections.Counter(bound.values())
    aborted = {int(line.words[0]) for line in lab.client if line.words[-1] == "abort"}
    died = next(event.at for event in reversed(lab.events) if event.do == "site_down")
    dead = {int(line.words[0]) for line in lab.servers[dark, 0, 0] if line.verb == "got"}
    kinds = collections.defaultdict(list)
    for conn, attempt in attempts.items():
        if uses[bound[conn]] == 1 and conn not in aborted:
            if attempt.end == "reset" and conn in dead and attempt.established < died - 1:
                kinds["reset"].append(conn)
            elif attempt.end == "closed" and conn not in dead:
                kinds["unharmed"].append(conn)

    def ask(conn: int) -> tuple[tuple[str, str, str], ...]:
        address, port = bound[conn]
        done = lab.operate("why", f"[{address}]:{port}" if ":" in address else f"{address}:{port}", "--json")
        rows = json.loads(done.stdout)["endings"]
        return tuple(sorted({(row["ending"], row["cause"], row.get("host") or "") for row in rows}))

    for kind, conns in kinds.items():
        with ThreadPoolExecutor(ASKED) as threads:
            told = collections.Counter(threads.map(ask, dice.sample(conns, min(ASKED, len(conns)))))
        if kind == "reset":
            holds = all(rows and all(host in ("", f"s{dark}/h0") for *_, host in rows) for rows in told)
        else:
            holds = set(told) == {()}
        lab.check(holds, f"why, of {kind} players: {dict(told)}")


@trial(**PANELS)
def move_and_loss(lab: MeetingLab, dice: random.Random) -> None:
    """A map is learnt and applied, and a site dies in the next move."""
    begin(lab)
    learnt = lab.folder / "learnt"
    learnt.write_text("192.0.2.0/24 s1\n")
    done = lab.operate("networks", "learn", learnt)
    found = {row.split()[0] for row in learnt.read_text().splitlines() if row and row[0] != "#"}
    lab.check(done.returncode == 0 and found == PLAYERS | {"192.0.2.0/24"}, f"learnt {found} {done.stderr}")
    (bad := lab.folder / "bad").write_text("203.0.113.0/24 nowhere\n")
    lab.check(lab.operate("networks", "apply", bad).returncode == 2, "an unknown site is bad input")
    lab.operate("networks", "apply", learnt, "--dry-run")
    lab.check(not lab.changes(), "neither that, learning nor a dry run is among the changes")
    began = time.monotonic()
    finish_move(lab, learnt, set(lab.sites))
    lab.note("set_copies", began, map=learnt.name)
    lost = dice.choice(lab.sites)
    start_move(lab, write_map(lab, "second", dice), STAGES[lab.plan.seed % len(STAGES)])
    strike(lab, "site_down", 2 * CALM_S, site=lost)
    before = learnt.read_text()
    done = lab.operate("networks", "learn", learnt)
    lab.check(
        done.returncode == 1 and learnt.read_text() == before, f"beside a dark site: {done.stderr.strip()}"
    )
    check_changes(lab, "learnt", "second")
    lab.end_play()
    check_why(lab, dice, lost)


@trial(**PANELS)
def move_and_restarts(lab: MeetingLab, dice: random.Random) -> None:
    """The command, an agent, a forwarder and etcd are killed in moves, and then a site dies."""
    begin(lab)
    first, second = write_map(lab, "first", dice), write_map(lab, "second", dice)
    start_move(lab, first, dice.choice(STAGES[:3])).kill()
    lab.do("agent_restart", site=dice.choice(lab.sites), backend=0)
    time.sleep(2)
    strike(
        lab, "forwarder_crash", 0, site=dice.choice(lab.sites), forwarder=0, restart_after_ms=0, disk="empty"
    )
    finish_move(lab, first, set(lab.sites))
    start_move(lab, second, dice.choice(STAGES[:3]))
    lab.do("control_crash", member="all", restart_after_ms=4000)
    strike(lab, "forwarder_crash", 2.5, site=dice.choice(lab.sites), forwarder=0, restart_after_ms=0)
    strike(lab, "agent_restart", site=dice.choice(lab.sites), backend=0)
    finish_move(lab, second, set(lab.sites))
    check_changes(lab, "first", "second")
    strike(lab, "site_down", site=dice.choice(lab.sites))
    lab.end_play()


@trial(sites=4, reset_after_ms=6000)
def patience(lab: MeetingLab, dice: random.Random) -> None:
    """Outages under `reset_after_ms` reset nobody, also if an agent restarts. A loss resets in time."""
    cut, paused, lost, other = dice.sample(lab.sites, 4)
    begin(lab)
    lab.do("site_isolate", site=cut, for_ms=4000)
    time.sleep(dice.uniform(0.5, 2.5))
    strike(lab, "agent_restart", 7, site=cut, backend=0)
    strike(lab, "site_pause", 5, site=paused, for_ms=4500)
    strike(lab, "agent_restart", 5, site=other, backend=0, restart_after_ms=3000)
    lab.do("site_down", site=lost)
    time.sleep(2.5)
    strike(lab, "forwarder_crash", 6, site=other, forwarder=0, restart_after_ms=0)
    lab.end_play()


@trial(sites=3)
def closes(lab: MeetingLab, dice: random.Random) -> None:
    """Handshakes, FINs and RSTs pass the hosts' kernels as the agents restart and hand over."""
    begin(lab, brief=90, quiet=100)
    for site in lab.sites:
        strike(lab, "agent_restart", 3, site=site, backend=0)
    for site in lab.sites:
        lab.hand_over("agent", site)
        lab.hand_over("forwarder", site)
    time.sleep(CALM_S)
    packets = [lab.counted(role, set(lab.sites), "kernel_packets") for role in ("forwarders", "backends")]
    lab.check(
        min(packets if lab.plan.card else packets[1:]) > 1000,
        f"packets in the forwarders' and the hosts' kernels: {packets}",
    )
    strike(lab, "site_down", site=(lost := dice.choice(lab.sites)))
    lab.end_play()
    check_why(lab, dice, lost)


@trial(sites=5, site_rtt_ms=80, client_rtt_ms=150, site_share=[6, 1, 1, 1, 1], card="")
def shut_windows(lab: MeetingLab, dice: random.Random) -> None:
    """Far clients lose their site. One agent is killed and one hands over while their windows are shut."""
    killed, upgraded, *others = dice.sample(lab.sites[1:], 4)
    begin(lab, brief=60, quiet=700)
    with ThreadPoolExecutor(2) as threads:
        threads.submit(lab.do, "site_down", site=0)
        threads.submit(lab.do, "agent_upgrade", site=upgraded, backend=0)
        time.sleep(dice.uniform(0.3, 0.6))
        lab.do("agent_restart", site=killed, backend=0)
    time.sleep(2 * CALM_S)
    sent = lab.counted("backends", set(others), "probes", "young_client")
    lab.check(sent > 0, f"the two other agents sent {sent} packets to ask far clients or shut their windows")
    lab.end_play()


@trial(sites=4)
def without_etcd(lab: MeetingLab, dice: random.Random) -> None:
    """Every forwarder and an agent restart while etcd is down, and then a site dies."""
    lost, other = dice.sample(lab.sites, 2)
    begin(lab)
    strike(lab, "control_crash", 1, member="all")
    strike(lab, "forwarder_crash", site=lost, forwarder=0, restart_after_ms=0)
    strike(lab, "agent_restart", site=other, backend=0)
    strike(lab, "forwarder_crash", 6, site="all", forwarder="all", restart_after_ms=0)
    calm = time.monotonic()
    time.sleep(2)
    strike(lab, "site_down", 5, site=lost)
    lab.end_play()
    ends = collections.Counter(a.end for a in attempts_of(lab, 3) if calm - 3 < a.first_sent < calm)
    lab.check(set(ends) <= {"closed"} and ends["closed"] > 0, f"new players after the restarts: {dict(ends)}")


def post(lab: MeetingLab, site: int, path: str, service: str, method: str = "POST") -> int:
    key = Path(lab.info["config"]).with_name("fabric.key")
    token = lab.run("router", lab.program, "key", "token", "--claim", "--service", service, key).strip()
    curl = ["curl", "-s", "--noproxy", "*", "--oauth2-bearer", token, "-X", method, "-w", "\n%{http_code}"]
    return int(lab.run("router", *curl, lab.info["backends"][site]["admin"] + path).split()[-1])


@trial(sites=3)
def studios(lab: MeetingLab, dice: random.Random) -> None:
    """Two studios' tokens and claims, and consoles that name other servers, meet restarts and cuts."""
    game = lab.service("game", [7100], "affinity = { offset = 2, length = 8 }")
    lab.apply("two services", game + lab.service("racer", [7200], 'placement = "claimed"'))
    owner, rival, third = dice.sample(lab.sites, 3)
    for site in (owner, rival):
        add = ["backend", "add", "race", "--service=racer", "-c", lab.info["backends"][site]["config"]]
        lab.run(f"backend {site} 0", lab.program, *add)

    def try_tokens(when: str, service: str = "racer") -> None:
        answers = [
            post(lab, owner, "/claim?ports=7200&owner=race&ttl_s=0", service),
            post(lab, rival, "/claim?ports=7200&owner=late", service),
            post(lab, owner, "/release?ports=7200&owner=race", "game"),
            post(lab, owner, "/release?ports=7200&owner=race&backend=race", "game"),
            post(lab, owner, "/claim?ports=7100&owner=race", service),
            post(lab, owner, "/server-id?backend=b0", service, "GET"),
            post(lab, owner, "/status", service, "GET"),
        ]
        lab.check(answers == [200, 409, 403, 403, 403, 400, 401], f"tokens {when}: {answers}")

    try_tokens("at first")
    ids = [lab.server_id(site) for site in lab.sites]
    begin(lab, quiet=50, has_ids=True)
    racers = lab.admit(Crowd(40, port=7200, packets_per_s=(12, 20), life_s=2, parts=True))
    lab.harmed.add(consoles := len(lab.crowds))
    words = [lab.folder / f"crowd-{consoles}.log", lab.vips[0], 7100, consoles, *ids]
    lab.crowds.append(lab.start("client", sys.executable, "-B", HERE / "consoles.py", *words))
    time.sleep(CALM_S)
    strike(lab, "agent_restart", site=owner, backend=0)
    try_tokens("after a restart")
    lab.apply(
        "a rename", game + lab.service("rally", [7200], 'placement = "claimed"'), "--rename=racer=rally"
    )
    try_tokens("of the old name")
    try_tokens("of the new name", "rally")
    strike(lab, "site_isolate", site=rival, for_ms=600)
    strike(lab, "forwarder_crash", site=third, forwarder=0, restart_after_ms=0, disk="empty")
    strike(lab, "site_down", 2 * CALM_S, site=third)
    lab.end_play()

    got = [
        (site, line.words)
        for (site, *_), lines in lab.servers.items()
        for line in lines
        if line.verb == "got"
    ]
    raced = collections.Counter(site for site, words in got if int(words[0]) % 10 == racers)
    lab.check(set(raced) == {owner}, f"the claimed port's lines, by site: {dict(raced)}")
    named = collections.Counter(
        "no id" if words[2] == NOBODY else "its own id" if words[2] == ids[site] else "another's id"
        for site, words in got
        if int(words[0]) % 10 == consoles
    )
    sent = sum(line.verb == "sent" and int(line.words[0]) % 10 == consoles for line in lab.client)
    lab.check(
        set(named) == {"no id", "its own id"}, f"of the consoles' {sent} datagrams, servers got {dict(named)}"
    )
