"""Draining a site's servers, the goodbye and `why`, with real clients through a site loss."""

import datetime
import json
import socket
import subprocess
import time
import types
from errno import ECONNRESET
from pathlib import Path

import pytest
from harness import (
    BACKENDS,
    ECHO_PORT,
    HERE,
    PROGRAM,
    TOPOLOGY,
    Lab,
    assert_echoes,
    read_greeting,
    readable,
    wait_until,
)
from running_clock import Stopwatch, rest
from stalls import STRICT

LOST = 3
ENET_PORT = 7001
ENET_DISCONNECT = b"\0\0\x44" + bytes(7)


def operate(lab: Lab, *words: str) -> str:
    return lab.run("router", PROGRAM, *words, "--config", lab.info["config"])


def accept_only(lab: Lab, hosts: int) -> None:
    def counts() -> set[int]:
        return {status["hosts_accepting"] for site in range(4) for status in lab.forwarder_statuses(site)}

    wait_until(lambda: counts() == {hosts}, f"{hosts} hosts accept")


def join(lab: Lab) -> tuple[socket.socket, int]:
    connection = lab.connect(socket.AF_INET)
    return connection, read_greeting(connection)["site"]


def start_enet(lab: Lab, folder: Path) -> subprocess.Popen[str]:
    subprocess.run(["cc", "-O1", HERE / "enet_echo.c", "-o", folder / "enet_echo", "-lenet"], check=True)
    for place in (f"backend {site} {number}" for site, number in BACKENDS if site == LOST):
        lab.start(place, folder / "enet_echo", ENET_PORT)
        lab.wait_for_port(place, ENET_PORT)
    game = lab.start("nat-client", folder / "enet_echo", ENET_PORT, lab.info["vip"], 10000)
    assert game.stdout.readline() == "connected\n"
    return game


@pytest.fixture(scope="module")
def seen(tmp_path_factory: pytest.TempPathFactory) -> types.SimpleNamespace:
    folder = tmp_path_factory.mktemp("endings")
    with Lab(folder, topology=TOPOLOGY + f"udp_goodbye = {json.dumps(ENET_DISCONNECT.decode())}\n") as lab:
        lab.serve_echo()
        early = [join(lab) for _ in range(24)]
        for site in range(LOST):
            operate(lab, "backend", "drain", f"s{site}")
        accept_only(lab, 2)
        late = [join(lab) for _ in range(12)]
        enet = start_enet(lab, folder)
        unconnected = lab.open(socket.AF_INET6, socket.SOCK_DGRAM)
        unconnected.sendto(b"hello", (lab.info["vip6"], ECHO_PORT))
        assert unconnected.recv(99) == b"hello"
        rest(0.5)

        lost_at, stopwatch = time.time(), Stopwatch()
        lab.do("site_down", site=LOST)
        readable([unconnected], 2)
        goodbye = unconnected.recvfrom(99)
        goodbye_s = stopwatch.running_s
        enet.wait(30)
        enet_s, stood_s = time.time() - lost_at, stopwatch.stood_s
        victim = late[0][0]
        player = "{}:{}".format(*victim.getsockname())
        with pytest.raises(ConnectionResetError):
            victim.recv(1)
        for connection, site in early:
            if site != LOST:
                assert_echoes(connection, 1000)
        return types.SimpleNamespace(
            lost_at=lost_at,
            sites=({site for _, site in early}, {site for _, site in late}),
            enet_s=enet_s,
            goodbye_s=goodbye_s,
            stood_s=stood_s,
            goodbye=(goodbye[0], goodbye[1][:2]),
            service=(lab.info["vip6"], ECHO_PORT),
            why=json.loads(operate(lab, "why", player, "--json"))["endings"],
            why_in_words=operate(lab, "why", "192.0.2.2"),
        )


def test_drained_sites_keep_their_players_and_get_no_more(seen: types.SimpleNamespace) -> None:
    early, late = seen.sites
    assert len(early) > 1
    assert late == {LOST}


def test_an_enet_game_hears_that_its_server_is_gone(seen: types.SimpleNamespace) -> None:
    """By itself it would wait for at least 5 s."""
    print(f"ENet left after {seen.enet_s:.2f} s")
    assert 1 < seen.enet_s <= (2 if STRICT else 3) + seen.stood_s


def test_a_silent_unconnected_socket_gets_the_goodbye(seen: types.SimpleNamespace) -> None:
    assert seen.goodbye == (ENET_DISCONNECT, seen.service)
    print(f"the goodbye came after {seen.goodbye_s:.2f} s")
    assert seen.goodbye_s <= (2 if STRICT else 3)


def test_why_names_the_time_the_proof_and_the_server(seen: types.SimpleNamespace) -> None:
    print(seen.why_in_words)
    first = seen.why[0]
    assert (first["ending"], first["cause"]) == ("reset", "dead")
    assert first["host"].startswith(f"s{LOST}/")
    assert 0.9 < datetime.datetime.fromisoformat(first["time"]).timestamp() - seen.lost_at < 2 + seen.stood_s
    assert f"its server was on s{LOST}/" in seen.why_in_words


def test_an_agents_pause_resets_no_client_that_waits_on_a_syn_cookie(tmp_path: Path) -> None:
    """They are so far away that all have their SYN-ACKs before the first fills its server's backlog."""
    place, port = "backend 0 0", 7002
    topology = "[topology]\nsites = 3\nforwarders_per_site = 1\nbackends_per_site = 1\nclient_rtt_ms = 250\n"
    with Lab(tmp_path, topology=topology) as lab:
        for site in (1, 2):
            operate(lab, "backend", "drain", f"s{site}")
        wait_until(
            lambda: all(lab.forwarder_statuses(site)[0]["hosts_accepting"] == 1 for site in range(3)),
            "one host accepts",
        )
        lab.run(place, "sysctl", "-w", "net.ipv4.tcp_syncookies=2")
        listener = lab.open(socket.AF_INET, place=place)
        listener.bind(("", port))
        listener.listen(0)
        clients = [lab.open(socket.AF_INET) for _ in range(12)]
        for client in clients:
            client.setblocking(False)
            client.connect_ex((lab.info["vip"], port))
        for client in clients:
            client.settimeout(10)
            client.sendall(b"hello, I am a player")
        time.sleep(0.3)
        with lab.frozen(lab.backend(0, 0)):
            time.sleep(0.7)
        time.sleep(1)
        errors = [client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) for client in clients]
        assert ECONNRESET not in errors
        listener.listen(len(clients))
        for _ in clients:
            with listener.accept()[0] as player:
                assert player.recv(99) == b"hello, I am a player"
