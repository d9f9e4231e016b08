"""An etcd that was emptied, restored or copied confirms nothing, and is rebuilt under the running fabric."""

import shutil
import signal
import subprocess
import time
from base64 import b64encode
from urllib.request import Request

import pytest
from etcd_link import behind_a_link
from loopback_fabric import DIRECT, PROGRAM, Fabric, eventually, flowfabric
from test_commands import apply, service

CLAIM = "/claim?ports=7778&owner=first&ttl_s=0"


def take_snapshot(fabric: Fabric) -> None:
    fabric.kill("etcd")
    shutil.copytree(fabric.folder / "etcd", fabric.folder / "snapshot")
    fabric.start_etcd()
    await_followers(fabric)


def start_copy(fabric: Fabric) -> str:
    """Of etcd, beside the real one. Returns its URL."""
    words = [word.replace(":703", ":704") for word in fabric.processes["etcd"].args]
    take_snapshot(fabric)
    fabric.spawn("copy", words, [f"--data-dir={fabric.folder}/snapshot"])
    return fabric.etcd.replace(":703", ":704")


def lose_etcd(fabric: Fabric) -> None:
    """It comes back with the snapshot, if one was taken."""
    fabric.kill("etcd")
    shutil.rmtree(fabric.folder / "etcd")
    if (fabric.folder / "snapshot").exists():
        (fabric.folder / "snapshot").rename(fabric.folder / "etcd")
    fabric.start_etcd()
    eventually(lambda: b'"history_lost":true' in fabric.stored("fabric").get("/flowfabric/fabric", b""))


def await_followers(fabric: Fabric) -> None:
    eventually(lambda: fabric.stored("fabric"))
    eventually(lambda: all(fabric.status(node)["etcd_reachable"] for node in fabric.nodes))


def ids(fabric: Fabric) -> dict[str, int]:
    return {node: fabric.status(node)["self"]["id"] for node in fabric.nodes}


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_rebuild_keeps_players_and_all_that_was_confirmed(fabric: Fabric, is_restored: bool) -> None:
    fabric.run("block", "add", "172.16.0.0/12")
    if is_restored:
        take_snapshot(fabric)
    player = fabric.player_of("west")
    apply(fabric, service("game", 7777, 7778, 7779))
    eventually(lambda: fabric.post("west-agent", CLAIM) == 200)
    fabric.run("backend", "drain", "west/host0")
    fabric.run("block", "remove", "172.16.0.0/12")
    fabric.run("block", "add", "10.0.0.0/8")
    assert "has all of its data" in fabric.run("etcd", "rebuild", "--force", status=1)
    before, log = ids(fabric), fabric.ask("changes")

    lose_etcd(fabric)
    assert fabric.post("east-agent", CLAIM) == 503
    fabric.restart("west-agent")
    fabric.run("etcd", "rebuild")
    await_followers(fabric)

    assert ids(fabric) == before
    assert fabric.play(player)[0] == "west"
    assert [one["draining"] for one in fabric.ask("backend", "list")] == [True, False, False]
    assert [one["prefix"] for one in fabric.ask("block", "list")] == ["10.0.0.0/8"]
    *kept, last = fabric.ask("changes")
    assert kept == log
    assert last["command"].startswith("etcd rebuild")
    assert "7779" in fabric.run("service", "show")
    eventually(lambda: fabric.post("east-agent", CLAIM) == 409)
    eventually(lambda: fabric.post("west-agent", CLAIM) == 200)
    eventually(lambda: fabric.post("east-agent", CLAIM.replace("7778", "7779")) == 200)
    fabric.restart("west-forwarder")
    eventually(lambda: fabric.status("west-forwarder")["ready"] and fabric.ask("status")["can_lose_a_site"])
    assert ids(fabric)["west-forwarder"] > max(before.values())
    assert fabric.play(player)[0] == "west"
    assert fabric.play(20000)[0] != "west"


def test_an_agent_follows_a_rebuild_though_another_user_had_taken_etcd_further(files: Fabric) -> None:
    files.etcd_bytes = 100_000_000
    files.start_all()
    put = Request(f"{files.etcd}/v3/kv/put", b'{"key": "%b"}' % b64encode(b"/another/user"))
    for _ in range(2500):
        DIRECT.open(put).close()
    files.restart("west-agent")
    await_followers(files)
    lose_etcd(files)
    files.run("etcd", "rebuild")
    await_followers(files)
    eventually(lambda: files.post("west-agent", CLAIM.replace("7778", "7777")) == 200)


def test_a_second_rebuild_may_have_the_first_clusters_id(fabric: Fabric) -> None:
    words = fabric.processes["etcd"].args
    fabric.kill("etcd")
    shutil.rmtree(fabric.folder / "etcd")
    fabric.spawn("etcd", words, ["--initial-cluster-token=second"])
    eventually(lambda: fabric.run("etcd", "rebuild"))
    await_followers(fabric)
    lose_etcd(fabric)
    eventually(lambda: fabric.run("etcd", "rebuild"))
    await_followers(fabric)


def test_a_rebuild_undoes_no_release_that_the_forwarders_have_missed(files: Fabric) -> None:
    link = behind_a_link(files, *(node for node in files.nodes if node.endswith("forwarder")))
    files.start_all()
    eventually(lambda: files.post("west-agent", "/claim?ports=7777&ttl_s=0") == 200)
    link.close()
    eventually(lambda: files.post("west-agent", "/release?ports=7777") == 200)
    lose_etcd(files)
    link.is_open = True
    eventually(lambda: files.run("etcd", "rebuild"))
    eventually(lambda: files.post("east-agent", "/claim?ports=7777") == 200)


def test_a_rebuild_ends_no_young_agent_whose_watch_has_died_silently(files: Fabric) -> None:
    link = behind_a_link(files, "west-agent")
    files.start_all()
    before = ids(files)
    link.passes_ends = False
    lose_etcd(files)
    eventually(lambda: "lost its history" in files.log("west-agent"))
    time.sleep(2)
    files.run("etcd", "rebuild")
    await_followers(files)
    assert ids(files) == before


def test_status_names_a_forwarder_that_does_not_follow_etcd(files: Fabric) -> None:
    link = behind_a_link(files, "east-forwarder")
    files.start_all()
    link.close()
    eventually(lambda: "east/0 does not follow etcd" in files.run("status"))


def test_a_rebuild_is_repeated_and_ends_a_silent_forwarder_that_knew_more(files: Fabric) -> None:
    fabric = files
    link = behind_a_link(fabric, "west-forwarder", "central-forwarder")
    fabric.start_all()
    player = fabric.player_of("east")
    link.close()
    flowfabric("block", "add", "10.0.0.0/8", "--config", fabric.file("east-forwarder"))
    newest = fabric.status("east-forwarder")["revision"]
    fabric.processes["east-forwarder"].send_signal(signal.SIGSTOP)
    lose_etcd(fabric)
    link.is_open = True
    eventually(lambda: "no copy came from east/0" in fabric.run("etcd", "rebuild", status=1))

    link.on_request = lambda data: b"keys_only" in data and b"min_mod" not in data and link.answers.clear()
    fabric.spawn("rebuild", [PROGRAM, "etcd", "rebuild", "--force", "-c", fabric.file("west-forwarder")])
    eventually(lambda: not link.answers.is_set())
    fabric.kill("rebuild")
    link.on_request = lambda _: None
    link.answers.set()
    assert "lost its history" in fabric.run("block", "list", status=1)

    fabric.run("etcd", "rebuild", "--force")
    fabric.processes["east-forwarder"].send_signal(signal.SIGCONT)
    assert fabric.processes["east-forwarder"].wait(60) == 1
    fabric.start("east-forwarder")
    await_followers(fabric)
    assert ids(fabric)["east-forwarder"] > newest
    assert fabric.play(player)[0] == "east"


def test_an_agent_ends_if_its_fabric_goes_as_it_registers(files: Fabric) -> None:
    link = behind_a_link(files, "west-agent")

    def hold_registration(_: bytes) -> None:
        if b64encode(b"/flowfabric/host/west/host0/life") in b"".join(link.writes()):
            link.answers.clear()

    link.on_request = hold_registration
    files.start_etcd()
    files.start("west-agent")
    eventually(lambda: files.stored("host/"))
    subprocess.run(["etcdctl", "--endpoints", files.etcd, "del", "/flowfabric/fabric"], check=True)
    link.on_request = lambda _: None
    eventually(lambda: link.answers.set() or files.processes["west-agent"].poll() == 1)


def test_a_copy_of_etcd_confirms_no_command_and_no_claim(fabric: Fabric) -> None:
    apply(fabric, service("game", 7777, 7778))
    copy = start_copy(fabric)
    eventually(lambda: fabric.post("east-agent", CLAIM) == 200)
    eventually(lambda: fabric.post("west-agent", CLAIM.replace("7778", "7777")) == 200)
    fabric.edit("west-agent", fabric.etcd, copy)
    eventually(lambda: "ready to serve" in fabric.log("copy"))
    fabric.restart("west-agent")
    eventually(lambda: fabric.status("west-agent")["ready"])
    assert fabric.post("west-agent", CLAIM) == 503

    def refusal(*words: str) -> str:
        return flowfabric(*words, "--config", fabric.file("west-agent"), status=1)

    assert "in force" in refusal("backend", "drain", "west/host0", "--force")
    assert "in force" in refusal("backend", "list")
    for _ in range(10):
        subprocess.run(["etcdctl", "--endpoints", copy, "put", "/another/user", "any"], check=True)
    assert "in force" in refusal("block", "add", "10.0.0.0/8")
