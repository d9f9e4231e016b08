"""Claims, `nearest` and address affinity, with real clients through a site loss."""

import json
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from harness import CONVERGENCE_MS, HERE, PROGRAM, TOPOLOGY, Lab, assert_echoes, read_greeting, wait_until
from newcomers import Tries
from running_clock import Stopwatch, rest

LINE = """
[topology]
sites = 4
forwarders_per_site = 2
backends_per_site = 2
site_rtt_ms = [[0, 10, 40, 60], [10, 0, 30, 50], [40, 30, 0, 20], [60, 50, 20, 0]]
site_share = [1000000, 1, 1, 1]
displaced = "nearest"
client_rtt_ms = 10
convergence_ms = 300
placement = "nearest"
"""


def accepting(lab: Lab, site: int, hosts: int) -> None:
    wait_until(lambda: {one["hosts_accepting"] for one in lab.forwarder_statuses(site)} == {hosts}, "hosts")


def test_nearest_spills_to_the_next_site(tmp_path: Path) -> None:
    def join_at(site: int) -> socket.socket:
        """After a hitch, that site's hosts may rightly be passed over."""
        tries = Tries()
        while (reached := read_greeting(player := lab.connect(socket.AF_INET))["site"]) != site:
            assert tries.allow_another(), f"a player reached site {reached}"
        return player

    def join(site: int) -> list[socket.socket]:
        return [join_at(site) for _ in range(8)]

    with Lab(tmp_path, topology=LINE) as lab:
        lab.serve_echo()
        join(0)
        for backend in range(2):
            lab.do("backend_drain", site=0, backend=backend)
        accepting(lab, 0, 6)
        spilled = join(1)
        lab.do("site_down", site=0)
        for player in spilled:
            assert_echoes(player, 1000)
        join(1)


def test_players_reach_the_server_that_claimed_their_port(tmp_path: Path) -> None:
    def join() -> tuple[list[socket.socket], set[tuple[int, int]]]:
        players = [lab.connect(family) for family in [socket.AF_INET, socket.AF_INET6] * 8]
        return players, {(who["site"], who["number"]) for who in map(read_greeting, players)}

    with Lab(tmp_path) as lab:
        lab.serve_echo()
        match = lab.start("backend 1 1", "sleep", "infinity")
        config = Path(lab.backend(1, 1)["config"])
        keeper = lab.start("backend 1 1", PROGRAM, "claim", 7000, "--while", match.pid, "-c", config)
        assert keeper.stdout.readline() == "7000 is claimed\n"
        first_match, servers = join()
        assert servers == {(1, 1)}
        match.kill()
        assert keeper.wait(10) == 0

        key = next(lab.folder.rglob("fabric.key"))
        token = subprocess.check_output([PROGRAM, "key", "token", "--claim", key], text=True).strip()
        matchmaker = HERE.parents[1] / "packaging/examples/matchmaker.py"
        agent = lab.backend(3, 0)["admin"]
        placed = lab.run("router", sys.executable, matchmaker, token, 7000, 7000, agent)
        assert placed.startswith(f"{agent} 7000 match-")
        assert join()[1] == {(3, 0)}
        lab.do("site_down", site=3)
        for player in first_match:
            assert_echoes(player, 1000)
        rest(1)
        stopwatch = Stopwatch()
        with pytest.raises(ConnectionRefusedError):
            lab.knock(socket.AF_INET)
        assert stopwatch.running_s < 2


def test_an_address_keeps_its_server_while_others_come_and_go(tmp_path: Path) -> None:
    def server_of(address: str, kind: int) -> tuple[int, int]:
        stopwatch = Stopwatch()
        player = lab.open(socket.AF_INET, kind)
        players.append(player)
        player.bind((address, 0))
        player.join((lab.info["vip"], 7000))
        if kind == socket.SOCK_DGRAM:
            player.send(b"who")
        who = read_greeting(player) if kind == socket.SOCK_STREAM else json.loads(player.recv(999))
        if kind == socket.SOCK_DGRAM and stopwatch.met_hitch:
            unlucky.add(address)  # Its server may rightly have been passed over.
        return who["site"], who["number"]

    players: list[socket.socket] = []
    unlucky: set[str] = set()
    with Lab(tmp_path, topology=TOPOLOGY + 'affinity = "address"\n') as lab:
        lab.serve_echo()
        first = {f"203.0.113.{n}": server_of(f"203.0.113.{n}", socket.SOCK_STREAM) for n in range(10, 40)}
        assert len(set(first.values())) > 4
        lab.do("backend_weight", site=1, backend=0, weight=5000)
        lab.do("site_down", site=3)
        rest(CONVERGENCE_MS / 1000)  # Until then the router sends some datagrams to the dark site.
        accepting(lab, 0, 6)
        kept = {address: server for address, server in first.items() if server[0] != 3}
        moved = {address for address in kept if server_of(address, socket.SOCK_DGRAM) != kept[address]}
        assert moved <= unlucky
        assert len(moved) < len(kept) / 3  # The new weight alone would move most of them.
