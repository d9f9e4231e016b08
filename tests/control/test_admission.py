"""What the running nodes record of themselves, in etcd and for `why`."""

import json
import shutil

from loopback_fabric import PLAYER, Fabric, eventually, flowfabric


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


def test_why_knows_of_a_retired_hosts_players_after_it_has_registered_again(fabric: Fabric) -> None:
    port = fabric.player_of("east")
    before = fabric.status("east-agent")["self"]["id"]
    fabric.run("backend", "retire", "east/host0", "--force")
    eventually(lambda: fabric.status("east-agent")["self"]["id"] != before)
    assert fabric.status("east-agent")["counters"]["reset_connections"]["host_retired"] == 1
    assert "(host_retired)" in fabric.run("why", f"{PLAYER}:{port}")
