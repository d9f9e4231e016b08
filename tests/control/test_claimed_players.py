"""Where players go just after a claim has begun or ended, against real nodes and a real etcd."""

import re
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator

import pytest
from deadline import assert_within
from etcd_link import behind_a_link
from loopback_fabric import Fabric, endpoint, eventually, udp_frame

EAST = "east-agent"
CLAIM, RELEASE = "/claim?ports=7777", "/release?ports=7777"


@pytest.fixture
def server() -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(["sleep", "600"]) as process:
        yield process
        process.kill()


def send_once(fabric: Fabric, port: int) -> None:
    time.sleep(0.2)
    for _ in range(3):  # Copies of its earlier datagrams may wait at the servers.
        while fabric.received(port):
            pass
    with fabric.gateway() as player:
        player.sendto(udp_frame(port), endpoint(fabric.config("west-forwarder")["players"]["listen"]))


def reaches_a_server(fabric: Fabric, port: int) -> bool:
    send_once(fabric, port)
    time.sleep(0.5)
    return fabric.received(port) is not None


def assert_goes_on(fabric: Fabric, port: int) -> None:
    send_once(fabric, port)
    assert_within(0.5, lambda: fabric.received(port))


def has_ended_one_flow(fabric: Fabric) -> bool:
    return bool(re.search(r'reset_connections\w*\{[^}]*"released"[^}]*\} 1\n', fabric.get(EAST, "/metrics")))


@pytest.mark.parametrize("weight", [100, 0])
def test_the_players_of_a_site_that_lacks_etcd_reach_the_claimant(files: Fabric, weight: int) -> None:
    link = behind_a_link(files, "west-forwarder")
    files.start_all()
    for site in ("west", "central", "east"):
        files.run("backend", "weight", f"{site}/host0", weight, "--force")
    time.sleep(1)
    link.answers.clear()
    assert files.post(EAST, CLAIM) == 200
    assert {files.play(port)[0] for port in range(5000, 5020)} == {"east"}


def test_a_claim_is_not_confirmed_until_most_sites_have_read_it(files: Fabric) -> None:
    link = behind_a_link(files, "west-forwarder", "central-forwarder")
    files.start_all()
    link.answers.clear()
    assert files.post(EAST, CLAIM) == 503
    files.restart(EAST)
    eventually(lambda: files.post(EAST, "/claim?ports=1") == 400)
    assert files.post(EAST, CLAIM) == 503
    link.answers.set()
    eventually(lambda: files.post(EAST, CLAIM) == 200)
    assert {files.play(port)[0] for port in range(5000, 5020)} == {"east"}


def test_a_claim_is_confirmed_beside_a_dark_site(fabric: Fabric) -> None:
    fabric.kill("central-forwarder", "central-agent")
    assert fabric.post(EAST, CLAIM) == 200


@pytest.mark.parametrize("by_hand", [True, False], ids=["command", "reboot"])
def test_a_retired_hosts_port_is_placed_as_usual(fabric: Fabric, by_hand: bool) -> None:
    assert fabric.post(EAST, f"{CLAIM}&ttl_s=0") == 200
    fabric.play(5000)
    fabric.kill(EAST)
    if by_hand:
        eventually(lambda: fabric.run("backend", "retire", "east/host0"))
    else:
        shutil.rmtree(fabric.folder / "east-state")
        fabric.start(EAST)
    eventually(lambda: fabric.ask("claim", "list") == [], patience_s=20)
    assert {fabric.play(port)[0] for port in range(5001, 5061)} >= {"west", "central"}


@pytest.mark.parametrize("end", ["release", "release without etcd", "exit", "exit unseen", "successor"])
def test_the_udp_players_of_an_ended_claim_reach_no_later_server(
    fabric: Fabric, server: subprocess.Popen[bytes], end: str
) -> None:
    claim = f"{CLAIM}&process={server.pid}"
    assert fabric.post(EAST, claim) == 200
    assert fabric.play(5000)[0] == "east"
    if end == "release":
        assert fabric.post(EAST, RELEASE) == 200
    elif end == "release without etcd":
        fabric.processes["etcd"].send_signal(signal.SIGSTOP)
        assert fabric.post(EAST, RELEASE) == 503
    else:
        if end == "exit unseen":
            fabric.kill(EAST)
        server.kill()
        server.wait()
        if end == "exit unseen":
            fabric.start(EAST)
        if end == "successor":
            assert fabric.post(EAST, CLAIM) == 200
        else:
            eventually(lambda: not fabric.stored("claim/"))
    assert not reaches_a_server(fabric, 5000)
    assert has_ended_one_flow(fabric)

    fabric.processes["etcd"].send_signal(signal.SIGCONT)
    fabric.restart(EAST)
    eventually(lambda: fabric.post(EAST, CLAIM) == 200)
    assert fabric.play(5001)[0] == "east"
    assert not reaches_a_server(fabric, 5000)


@pytest.mark.parametrize(
    ("claimant", "end"),
    [("process={}", "exit"), ("owner=a", f"{CLAIM}&owner=b"), ("owner=a", f"{RELEASE}&owner=a"), ("", CLAIM)],
)
def test_the_udp_players_of_a_lapsed_claim_go_on_until_its_server_has_left(
    fabric: Fabric, server: subprocess.Popen[bytes], claimant: str, end: str
) -> None:
    def let_lapse() -> None:
        assert fabric.post(EAST, f"{CLAIM}&ttl_s=2&{claimant.format(server.pid)}") == 200
        assert fabric.play(5000)[0] == "east"
        eventually(lambda: not fabric.stored("claim/"))

    let_lapse()
    if claimant:
        let_lapse()  # The same server has claimed it again.
    assert fabric.post(EAST, f"{RELEASE}&owner=stranger") == 200
    fabric.restart(EAST)
    eventually(lambda: fabric.post(EAST, "/claim?ports=1") == 400)
    assert_goes_on(fabric, 5000)
    assert not fabric.stored("claim/")
    if end == "exit":
        server.kill()
        assert_within(1, lambda: "7777" not in fabric.get(EAST, "/claims"))
        eventually(lambda: has_ended_one_flow(fabric), patience_s=5)
    else:
        assert fabric.post(EAST, end) == 200
    assert not reaches_a_server(fabric, 5000)


def test_a_claims_time_stands_still_with_its_agent_and_then_runs_on(fabric: Fabric) -> None:
    def stall(seconds: float) -> None:
        time.sleep(0.5)
        fabric.processes[EAST].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        fabric.processes[EAST].send_signal(signal.SIGCONT)

    assert fabric.post(EAST, "/claim?ports=7777&ttl_s=2") == 200
    stall(2.1)
    assert fabric.post(EAST, f"{CLAIM}&owner=rival") == 409
    eventually(lambda: stall(0.6) or not fabric.stored("claim/"), patience_s=20)


def test_udp_players_outlive_whatever_leaves_their_server_its_port(
    fabric: Fabric, server: subprocess.Popen[bytes]
) -> None:
    player = fabric.player_of("east")
    assert fabric.post(EAST, RELEASE) == 200  # Of a port that nobody has claimed.
    assert fabric.post("west-agent", CLAIM) == 200
    assert fabric.post(EAST, CLAIM) == 409
    assert fabric.post("west-agent", RELEASE) == 200
    assert fabric.post(EAST, f"{CLAIM}&owner=a&process={server.pid}") == 200
    assert fabric.post(EAST, f"{RELEASE}&owner=b") == 409
    assert fabric.post(EAST, f"{CLAIM}&owner=a&process=7&pid_namespace=1") == 200
    assert fabric.post(EAST, f"{RELEASE}&owner=a&process=7&pid_namespace=1") == 200
    fabric.restart(EAST)
    eventually(lambda: fabric.post(EAST, f"{CLAIM}&owner=a&process={server.pid}") == 200)
    assert_goes_on(fabric, player)
