"""Limits, blocks and the counts of traffic, with real sockets and the kernel path, through a site's loss."""

import contextlib
import functools
import json
import operator
import socket
import subprocess
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import (
    ECHO_PORT,
    PROGRAM,
    SMALLEST_TOPOLOGY,
    BgpLab,
    Lab,
    assert_echoes,
    read_greeting,
    wait_until,
)
from newcomers import Tries
from running_clock import Stopwatch

TABLE = 600
NOISY, BLOCKED, OTHER = "203.0.113.66", "203.0.113.130", "203.0.113.7"
LIMITED = "203.0.113.8"
BLOCKED6 = "2001:db8:1::2"
LOST_SITE = 2
TCP, UDP = socket.SOCK_STREAM, socket.SOCK_DGRAM


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    """The site that is to be lost takes players, and no connection's server is there."""
    topology = f"{SMALLEST_TOPOLOGY}max_flows_per_forwarder = {TABLE}\n"
    with BgpLab(tmp_path_factory.mktemp("limits"), topology) as made:
        made.serve_echo([(site, 0) for site in range(3)])
        made.do("backend_drain", site=LOST_SITE, backend=0)

        def is_settled() -> bool:
            statuses = map(made.status, made.info["forwarders"])
            return {(one["hosts_accepting"], one["packet_path"]) for one in statuses} == {(2, "kernel")}

        wait_until(is_settled, "the drain is known")
        yield made


def operate(lab: Lab, *words: str) -> subprocess.CompletedProcess[str]:
    command = lab.command("exec", "router", "--", PROGRAM, *words, "-c", lab.info["config"])
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


def change_blocks(lab: Lab, *words: str) -> None:
    """Returns once the forwarders of the surviving sites have read the change."""
    forwarders = [node for node in lab.info["forwarders"] if node["site"] != LOST_SITE]
    before = max(lab.status(node)["etcd_revision"] for node in forwarders)
    operate(lab, "block", *words).check_returncode()
    wait_until(lambda: all(lab.status(node)["etcd_revision"] > before for node in forwarders), "it is read")


def listed(lab: Lab) -> list[tuple[str, str | None]]:
    return [
        (row["prefix"], row["service"]) for row in json.loads(operate(lab, "block", "list", "--json").stdout)
    ]


def ask_who(player: socket.socket) -> dict:
    player.send(b"who")
    while not (answer := player.recv(999)).startswith(b"{"):
        pass
    return json.loads(answer)


def join(lab: Lab, source: str, kind: socket.SocketKind = TCP) -> socket.socket | None:
    """None if it is refused."""
    family = socket.AF_INET6 if ":" in source else socket.AF_INET
    player = lab.open(family, kind)
    player.bind((source, 0))
    try:
        player.connect((lab.vips[family], ECHO_PORT))
        assert (read_greeting if kind == TCP else ask_who)(player)["address"] == source
    except ConnectionRefusedError:
        player.close()
        return None
    return player


def admitted(lab: Lab, source: str, kind: socket.SocketKind, count: int) -> list[socket.socket]:
    def admit() -> socket.socket:
        tries = Tries()
        while not (player := join(lab, source, kind)):
            assert tries.allow_another(), "a player was refused"
        return player

    return [admit() for _ in range(count)]


def is_answered(players: list[socket.socket]) -> bool:
    answers = 0
    for player in players:
        player.send(b"?")
    for number, player in enumerate(players):
        player.settimeout(0.5 if number == 0 else 0.001)
        with contextlib.suppress(TimeoutError):
            answers += len(player.recv(999))
        player.settimeout(20)
    return answers > 0


def counted(lab: Lab, family: str, cause: str | None = None, sites: int = LOST_SITE) -> int:
    counts = [one["counters"][family] for site in range(sites) for one in lab.forwarder_statuses(site)]
    return sum(count[cause] if cause else count for count in counts)


@pytest.mark.parametrize(
    "line",
    [
        "add 192.0.2.1/24",
        "add 192.0.2.0/33",
        "add 192.0.2.0/24 --for 10",
        "add 192.0.2.0/24 --for 0s",
        "add 192.0.2.0/24 --for inf",
        "add 192.0.2.0/24 --service absent",
        "remove 192.0.2.0/24",
    ],
)
def test_bad_input_is_refused_and_changes_nothing(lab: Lab, line: str) -> None:
    assert operate(lab, "block", *line.split()).returncode == 2
    assert listed(lab) == []


def test_a_file_of_blocks_is_added_whole_or_not_at_all(lab: Lab, tmp_path: Path) -> None:
    file = tmp_path / "abusers"
    networks = [f"100.{64 + number // 256}.{number % 256}.0/24" for number in range(4097)]
    for lines, status in ([*networks[:9], "100.64.0.1/24"], 2), (["# Nobody."], 2), (networks, 1):
        file.write_text("\n".join(lines))
        assert operate(lab, "block", "add", "--file", str(file)).returncode == status
        assert listed(lab) == []
    file.write_text("# Twice over.\n" + " # Why.\r\n".join(networks[:150] * 2))
    change_blocks(lab, "add", "--file", str(file))
    assert sorted(listed(lab)) == sorted((network, None) for network in networks[:150])
    for network in networks[:150]:
        operate(lab, "block", "remove", network).check_returncode()
    change_blocks(lab, "add", "--file", str(file), "--for", "1s")
    wait_until(lambda: listed(lab) == [], "they end")


def test_a_timed_block_ends_by_itself(lab: Lab) -> None:
    change_blocks(lab, "add", BLOCKED, "--service", "game")
    assert listed(lab) == [(f"{BLOCKED}/32", "game")]
    wait_until(lambda: not join(lab, BLOCKED), "it is refused")
    change_blocks(lab, "remove", BLOCKED)
    change_blocks(lab, "add", BLOCKED, "--service", "game", "--for", "8s")
    wait_until(lambda: not join(lab, BLOCKED), "it is refused again")
    wait_until(lambda: listed(lab) == [], "it has left the list")
    wait_until(lambda: join(lab, BLOCKED), "it is admitted")


def test_hosts_count_and_sample_the_packets_that_stay_in_their_kernels(lab: Lab) -> None:
    def total(*path: str) -> int:
        return sum(
            functools.reduce(operator.getitem, path, lab.status(host)) for host in lab.info["backends"]
        )

    def volumes() -> list[int]:
        return [
            total("traffic", "game", f"{way}_{unit}")
            for way in ("delivered", "reply")
            for unit in ("packets", "bytes")
        ]

    def play() -> None:
        for _ in range(100):
            player.send(bytes(300))
            player.recv(999)

    def is_named_from_the_kernel() -> bool:
        before = total("counters", "kernel_packets")
        play()
        rows = json.loads(operate(lab, "top", "--json", "--interval=0.1").stdout)["addresses"]
        is_named = any(row["name"] == f"{OTHER}/32" and row["packets_per_s"] for row in rows)
        return is_named and total("counters", "kernel_packets") > before + 150

    [player] = admitted(lab, OTHER, UDP, 1)
    wait_until(is_named_from_the_kernel, "top names the player")
    before = volumes()
    play()
    wait_until(lambda: min(map(operator.sub, volumes(), before)) >= 100, "the kernels' counts are collected")
    assert list(map(operator.sub, volumes(), before)) == [100, 30_000, 100, 30_000]


def apply_limits(lab: Lab, limits: str) -> None:
    [service] = tomllib.loads(Path(lab.info["config"]).read_text())["service"]
    keys = "".join(f"{key} = {json.dumps(value)}\n" for key, value in service.items())
    file = lab.folder / "services.toml"
    file.write_text(f"[[service]]\n{keys}[service.limits]\n{limits}\n")
    done = operate(lab, "service", "apply", str(file), "--json")
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout)["all_nodes"]


def test_limits_that_are_applied_live_bound_an_address_and_end_nothing(lab: Lab) -> None:
    [fast, *calm] = admitted(lab, LIMITED, UDP, 6)
    apply_limits(lab, "flows_per_address = 1\npackets_per_second = 20")
    wait_until(lambda: not join(lab, LIMITED, UDP), "a new flow is refused")

    def loses_most_of_a_burst() -> bool:
        before = counted(lab, "dropped_packets", "limited", sites=3)
        for _ in range(200):
            fast.send(b"?")
        for player in calm:
            ask_who(player)
        time.sleep(0.1)  # The calm ones must stay under the limit, however often this runs.
        return counted(lab, "dropped_packets", "limited", sites=3) > before + 150

    wait_until(loses_most_of_a_burst, "the fast flow is limited")
    apply_limits(lab, "")
    ask_who(fast)
    admitted(lab, LIMITED, UDP, 6)


def test_a_noisy_address_and_a_block_through_a_site_loss(lab: Lab) -> None:
    streams = admitted(lab, BLOCKED, TCP, 8)
    flows = admitted(lab, BLOCKED, UDP, 8) + admitted(lab, BLOCKED6, UDP, 8)
    servers = list(map(ask_who, flows))
    noisy: list[socket.socket] = []
    stopwatch, limited = Stopwatch(), counted(lab, "refused_connections", "limited", sites=3)

    def meets_the_limit() -> bool:
        noisy.extend([player for _ in range(TABLE - len(noisy)) if (player := join(lab, NOISY))])
        return counted(lab, "refused_connections", "limited", sites=3) > limited

    wait_until(meets_the_limit, "the noisy address is refused for that reason")
    print(f"the noisy address got {len(noisy)} connections")
    assert len(noisy) > TABLE * 3 // 4
    # Each forwarder judges by its own table, which after a stall lacks what the other two took meanwhile.
    has_met_hitch = stopwatch.met_hitch
    assert len(noisy) <= TABLE * 5 // 6 or has_met_hitch
    warning = f"is nearly full. {NOISY}/32 has about"
    wait_until(lambda: warning in operate(lab, "status").stdout, "the status names it")

    change_blocks(lab, "add", "203.0.113.128/25")
    change_blocks(lab, "add", "2001:db8:1::/64")
    wait_until(lambda: not is_answered(flows), "the blocked flows are silent")
    lab.do("site_down", site=LOST_SITE)
    for player in noisy:
        assert_echoes(player, 10)
    admitted(lab, OTHER, TCP, 20)
    while player := join(lab, NOISY):  # If neither of the tables that are left is crowded.
        noisy.append(player)
        assert has_met_hitch
        assert len(noisy) < TABLE * 3 // 2
    for source, kind in (BLOCKED, TCP), (BLOCKED, UDP), (BLOCKED6, TCP), (BLOCKED6, UDP):
        assert not join(lab, source, kind)

    dropped, in_kernel = counted(lab, "dropped_packets", "blocked"), counted(lab, "kernel_packets")
    for flow in flows * 50:
        flow.send(b"?")
    assert not is_answered(flows + streams)
    wait_until(lambda: counted(lab, "dropped_packets", "blocked") > dropped + 600, "the drops are counted")
    assert counted(lab, "kernel_packets") > in_kernel + 500

    change_blocks(lab, "remove", "203.0.113.128/25")
    change_blocks(lab, "remove", "2001:db8:1::/64")
    assert [stream.recv(9) for stream in streams] == [b"?"] * len(streams)
    wait_until(lambda: all(is_answered([flow]) for flow in flows), "the flows go on")
    assert list(map(ask_who, flows)) == servers
