"""Forwarders that restart while etcd is down go on under their last ids."""

import json
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from loopback_fabric import PROGRAM, SITES, Fabric, eventually
from test_etcd_loss import await_followers, ids, take_snapshot

FORWARDERS = [f"{site}-forwarder" for site in SITES]
WEST = FORWARDERS[0]


def saved_copy(fabric: Fabric, site: str) -> Path:
    state_dir = fabric.folder / fabric.config(f"{site}-forwarder")["forwarder"]["state_dir"]
    return Path(state_dir / f"etcd-copy-{site}-0")


def await_saved_copies(fabric: Fabric) -> None:
    def is_saved() -> bool:
        reading = ["etcdctl", "--endpoints", fabric.etcd, "get", "-w", "json", "/"]
        revision = json.loads(subprocess.check_output(reading))["header"]["revision"]
        copies = [json.loads(saved_copy(fabric, site).read_text().splitlines()[1]) for site in SITES]
        return all(copy["revision"] == revision for copy in copies)

    eventually(is_saved)


def restart_without_etcd(fabric: Fabric) -> dict[str, int]:
    before = ids(fabric)
    await_saved_copies(fabric)
    fabric.kill("etcd")
    for node in FORWARDERS:
        fabric.restart(node)
    eventually(lambda: ids(fabric) == before)
    return before


@pytest.mark.parametrize("stop", [signal.SIGKILL, signal.SIGTERM])
def test_old_and_new_players_are_served_and_etcds_return_changes_nothing(fabric: Fabric, stop: int) -> None:
    players = {site: fabric.player_of(site) for site in SITES}
    fabric.run("backend", "drain", "east/host0")
    eventually(lambda: all(fabric.status(node)["hosts_accepting"] == 2 for node in FORWARDERS))
    before = ids(fabric)
    await_saved_copies(fabric)
    fabric.kill("etcd")
    for first_port in (20000, 21000):
        for node in FORWARDERS:
            fabric.processes[node].send_signal(stop)
        for node in FORWARDERS:
            fabric.processes.pop(node).wait()
            fabric.start(node)
        eventually(lambda: ids(fabric) == before and all(fabric.status(one)["ready"] for one in FORWARDERS))
        assert {fabric.play(port)[0] for port in range(first_port, first_port + 40)} == {"west", "central"}
        assert {site: fabric.play(port)[0] for site, port in players.items()} == {one: one for one in SITES}
    fabric.start_etcd()
    await_followers(fabric)
    fabric.run("backend", "undrain", "east/host0")
    eventually(lambda: fabric.status(WEST)["hosts_accepting"] == 3)
    eventually(lambda: fabric.ask("status")["can_lose_a_site"])
    assert ids(fabric) == before


def test_a_successor_resumes_and_a_resumed_forwarder_hands_over(fabric: Fabric) -> None:
    for _ in range(2):
        running = fabric.processes.pop(WEST)
        fabric.spawn(WEST, [PROGRAM, "forwarder", "--config", fabric.file(WEST), "--take-over"])
        assert running.wait(30) == 0
        eventually(lambda: fabric.status(WEST)["ready"])
        restart_without_etcd(fabric)
        fabric.play(20000)
        fabric.start_etcd()
        await_followers(fabric)


def test_another_user_of_etcd_makes_no_news(fabric: Fabric) -> None:
    subprocess.run(["etcdctl", "--endpoints", fabric.etcd, "put", "/other/key", "value"], check=True)
    before = ids(fabric)
    running = fabric.processes.pop(WEST)
    fabric.spawn(WEST, [PROGRAM, "forwarder", "--config", fabric.file(WEST), "--take-over"])
    assert running.wait(30) == 0
    eventually(lambda: len({fabric.status(node)["revision"] for node in FORWARDERS}) == 1)
    fabric.kill("etcd")
    fabric.restart("east-forwarder")
    eventually(lambda: ids(fabric) == before)


def test_a_full_etcd_is_no_worse_than_none(fabric: Fabric) -> None:
    before = ids(fabric)
    await_saved_copies(fabric)
    filling = ["etcdctl", "--endpoints", fabric.etcd, "put", "/other/filler"]
    eventually(
        lambda: b"space exceeded" in subprocess.run(filling, input=b"x" * 10**6, capture_output=True).stderr
    )
    for node in [*FORWARDERS, WEST]:
        fabric.restart(node)
        eventually(lambda node=node: ids(fabric) == before and fabric.status(node)["ready"])
    fabric.play(20000)


def test_a_copy_is_not_written_again_once_etcd_has_lost_its_history(fabric: Fabric) -> None:
    copy = saved_copy(fabric, "west")
    take_snapshot(fabric)
    await_saved_copies(fabric)
    copy.unlink()
    (copy / "in the way").mkdir(parents=True)
    fabric.run("backend", "drain", "east/host0")
    eventually(lambda: "so a restart will need etcd" in fabric.log(WEST))
    fabric.kill("etcd")
    shutil.rmtree(fabric.folder / "etcd")
    (fabric.folder / "snapshot").rename(fabric.folder / "etcd")
    fabric.start_etcd()
    eventually(lambda: b'"history_lost":true' in fabric.stored("fabric").get("/flowfabric/fabric", b""))
    eventually(lambda: "lost its history" in fabric.log(WEST))
    time.sleep(0.5)
    shutil.rmtree(copy)
    time.sleep(1)  # It would try again ten times.
    assert not copy.exists()
    fabric.run("etcd", "rebuild")
    eventually(copy.exists)


@pytest.mark.parametrize("fault", ["older", "damaged", "missing", "no ledger"])
def test_one_with_a_bad_disk_only_passes_its_players_on(fabric: Fabric, fault: str) -> None:
    copy = saved_copy(fabric, "west")
    await_saved_copies(fabric)
    older = copy.read_text()
    fabric.run("backend", "drain", "east/host0")
    eventually(lambda: copy.read_text() != older)
    before = ids(fabric)
    fabric.kill("etcd", WEST)
    if fault in ("older", "damaged"):
        copy.write_text(older if fault == "older" else copy.read_text().replace("7", "8"))
    else:
        (copy if fault == "missing" else copy.with_name("ledger-west-0")).unlink()
    fabric.start(WEST)
    eventually(lambda: fabric.status("east-forwarder")["hosts_accepting"] == 2)
    for port in range(20000, 20010):
        fabric.play(port)
    time.sleep(2)  # It would resume after one second.
    assert "resumes" not in fabric.log(WEST)
    eventually(lambda: "this forwarder cannot resume" in fabric.log(WEST))
    fabric.start_etcd()
    eventually(lambda: ids(fabric)[WEST] > before[WEST])


def test_one_that_has_taken_itself_out_of_etcd_does_not_resume(fabric: Fabric) -> None:
    before = ids(fabric)
    await_saved_copies(fabric)
    fabric.processes[WEST].terminate()
    fabric.processes.pop(WEST).wait()
    fabric.kill(*fabric.processes)
    fabric.start(WEST)
    time.sleep(2)  # It would resume after one second.
    assert "resumes" not in fabric.log(WEST)
    fabric.start_etcd()
    eventually(lambda: fabric.status(WEST)["self"]["id"] > before[WEST])


@pytest.mark.parametrize("is_restored", [False, True])
def test_resumed_forwarders_fill_an_etcd_that_has_lost_its_data(fabric: Fabric, is_restored: bool) -> None:
    if is_restored:
        take_snapshot(fabric)
    player = fabric.player_of("east")
    fabric.run("backend", "drain", "east/host0")
    eventually(lambda: all(fabric.status(node)["hosts_accepting"] == 2 for node in FORWARDERS))
    before = restart_without_etcd(fabric)
    shutil.rmtree(fabric.folder / "etcd")
    if is_restored:
        (fabric.folder / "snapshot").rename(fabric.folder / "etcd")
    fabric.start_etcd()
    eventually(lambda: b'"history_lost":true' in fabric.stored("fabric").get("/flowfabric/fabric", b""))
    fabric.run("etcd", "rebuild")
    await_followers(fabric)
    assert ids(fabric) == before
    assert [one["draining"] for one in fabric.ask("backend", "list")] == [False, False, True]
    assert fabric.play(player)[0] == "east"
