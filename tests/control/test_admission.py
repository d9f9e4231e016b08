"""What the running nodes record of themselves, in etcd and for `why`."""

import http.server
import json
import os
import shutil
import subprocess
import threading
import time

import pytest
from loopback_fabric import PLAYER, Fabric, endpoint, eventually, flowfabric

NOBODY = 65534


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes root to listen as another user")
def test_another_users_listener_gets_no_token_without_etcd(fabric: Fabric) -> None:
    heard: list[str | None] = []

    class Stranger(http.server.BaseHTTPRequestHandler):
        def answer(self) -> None:
            heard.append(self.headers["Authorization"])
            self.send_response(404)
            self.end_headers()

        do_GET = do_POST = answer  # noqa: N815

    fabric.kill("east-agent", "etcd")
    admin = endpoint(fabric.config("east-agent")["node"]["admin"])
    os.seteuid(NOBODY)
    try:
        server = http.server.HTTPServer(admin, Stranger)
    finally:
        os.seteuid(0)
    with server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        refusal = flowfabric("claim", "7777", "--config", fabric.file("east-agent"), status=1)
        server.shutdown()
    assert "is not the node" in refusal
    assert set(heard) == {None}


def test_a_rotation_bars_the_old_key(fabric: Fabric) -> None:
    key = fabric.folder / "fabric.key"
    shutil.copy(key, fabric.folder / "image.key")
    for step in ("add", "promote", "drop"):
        flowfabric("key", "rotate", step, key)
        for node in fabric.nodes:
            flowfabric("config", "reload", fabric.file(node))
    names = flowfabric("key", "show", key).split()
    eventually(lambda: json.loads(fabric.stored("fabric")["/flowfabric/fabric"]).get("keys") == [names])
    before = fabric.stored("common/forwarder/")
    fabric.kill("east-forwarder")
    fabric.edit("east-forwarder", '"fabric.key"', '"image.key"')
    refusal = flowfabric("forwarder", "--config", fabric.file("east-forwarder"), status=1)
    assert f"the fabric has {names[0]}" in refusal
    assert fabric.stored("common/forwarder/") == before
    assert fabric.ask("etcd", "record-key")["keys"] == names
    assert not fabric.ask("etcd", "unmark")["cleared"]
    assert len(fabric.ask("etcd", "accept")["members"]) == 1


def test_why_knows_of_a_retired_hosts_players_after_it_has_registered_again(fabric: Fabric) -> None:
    port = fabric.player_of("east")
    before = fabric.status("east-agent")["self"]["id"]
    fabric.run("backend", "retire", "east/host0", "--force")
    eventually(lambda: fabric.status("east-agent")["self"]["id"] != before)
    assert fabric.status("east-agent")["counters"]["reset_connections"]["host_retired"] == 1
    assert "(host_retired)" in fabric.run("why", f"{PLAYER}:{port}")


def test_a_forwarder_that_waits_for_etcd_follows_a_rotation(fabric: Fabric) -> None:
    fabric.kill("etcd")
    fabric.restart("west-forwarder")
    fabric.play(10000)
    for step in ("add", "promote", "drop"):
        flowfabric("key", "rotate", step, fabric.folder / "fabric.key")
        for node in fabric.nodes:
            flowfabric("config", "reload", fabric.file(node))
    fabric.play(10001)


def test_a_new_agent_is_not_ready_until_its_gate_opens(files: Fabric) -> None:
    files.start_etcd()
    for node in ("west-agent", "east-forwarder", "west-forwarder"):
        files.start(node)
    eventually(lambda: files.status("west-agent")["ready"])
    files.kill("west-forwarder")
    files.start("east-agent")
    eventually(lambda: files.status("east-agent")["in_touch"])
    assert not files.status("east-agent")["ready"]
    files.start("west-forwarder")
    eventually(lambda: files.status("east-agent")["ready"])


def mark_etcd_late(fabric: Fabric) -> None:
    time.sleep(25)
    record = json.loads(fabric.stored("fabric")["/flowfabric/fabric"])
    record |= {"history_lost": True, "loss_was_seen": True}
    subprocess.check_call(
        ["etcdctl", "--endpoints", fabric.etcd, "put", "/flowfabric/fabric", json.dumps(record)]
    )
    for node in fabric.processes.keys() - {"etcd"}:
        eventually(lambda node=node: "lost its history" in fabric.log(node))


def test_a_late_mark_ends_the_nodes_that_have_not_met_the_other_sites(files: Fabric) -> None:
    files.start_etcd()
    nodes = ["west-forwarder", "west-agent"]
    for node in nodes:
        files.start(node)
    eventually(lambda: files.stored("host/west/"))
    mark_etcd_late(files)
    for node in nodes:
        assert files.processes[node].wait(10) != 0


def test_a_late_mark_ends_no_forwarder_that_has_been_drained_since_its_start(fabric: Fabric) -> None:
    fabric.run("site", "drain", "east")
    fabric.restart("east-forwarder")
    mark_etcd_late(fabric)
    time.sleep(2)
    assert fabric.processes["east-forwarder"].poll() is None


def test_a_late_mark_ends_no_node_that_has(fabric: Fabric) -> None:
    mark_etcd_late(fabric)
    time.sleep(2)
    assert [node for node in fabric.nodes if fabric.processes[node].poll() is not None] == []
