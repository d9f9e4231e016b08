"""A fabric with a map of its players' networks, from its founding or from later on."""

import shutil
from pathlib import Path

import pytest
from loopback_fabric import PLAYER, PROGRAM, SITES, Fabric, eventually
from test_resumption import FORWARDERS, restart_without_etcd

MAP = f"# players\r\n{PLAYER}/32 west\r\n10.0.0.0/8 east\r\n2001:db8::/32 central\r\n"
PORTS = range(10000, 10030)


def apply(fabric: Fabric, text: str, *options: str, status: int = 0) -> str:
    file = fabric.folder / "networks.txt"
    file.write_text(text)
    service = fabric.config("west-forwarder")["service"][0]["name"]
    return str(fabric.run("networks", "apply", file, "--service", service, *options, status=status))


def start_etcd(fabric: Fabric) -> None:
    fabric.start_etcd()
    eventually(lambda: fabric.stored() is not None)


def start_nodes(fabric: Fabric) -> None:
    for node in fabric.nodes:
        fabric.start(node)
    for node in FORWARDERS:
        eventually(
            lambda node=node: fabric.status(node)["ready"] and fabric.status(node)["hosts_accepting"] == 3
        )


@pytest.fixture
def mapped(files: Fabric) -> Fabric:
    start_etcd(files)
    assert "founded" in apply(files, MAP)
    start_nodes(files)
    return files


def kept_copy(fabric: Fabric, node: str) -> Path:
    role = node.split("-")[1]
    return Path(fabric.folder / fabric.config(node)[role]["state_dir"] / "networks-1")


def servers(fabric: Fabric) -> list[str]:
    return [fabric.play(port)[0] for port in PORTS]


def shards(fabric: Fabric) -> list[int]:
    return [fabric.ask("flow", f"{PLAYER}:{port}")[0]["shard"] for port in PORTS[:10]]


def test_every_node_has_the_map_and_status_counts_the_openings(mapped: Fabric) -> None:
    digest = mapped.ask("networks", "show")["digest"]
    assert {mapped.status(node)["networks"] for node in mapped.nodes} == {digest}
    assert mapped.ask("networks", "show", "10.2.3.4")["site"] == "east"
    assert "is not in the map" in mapped.run("networks", "show", "11.2.3.4")
    servers(mapped)
    assert {shard % 4 for shard in shards(mapped)} == {0}  # Three sites' shards alternate with free ones.
    assert "Openings that stay in their region: 100.0%" in mapped.run("status")
    assert 'flowfabric_mapped_openings_total{cause="other_site"} 0' in mapped.get(
        "west-forwarder", "/metrics"
    )


def test_a_map_can_be_corrected_before_a_node_joins(files: Fabric) -> None:
    start_etcd(files)
    assert "networks.txt:5: line 3 gives" in apply(files, MAP + "10.0.0.0/8 west\n", status=2)
    assert "Nothing was written" in apply(files, MAP, "--dry-run")
    assert files.stored() == {}
    apply(files, "10.0.0.0/8 west\n")
    assert "founded" in apply(files, MAP)
    assert len(files.stored("networks/")) == 1
    start_nodes(files)
    before = files.stored("networks/"), files.ask("networks", "show")
    assert "has it already" in apply(files, MAP)
    assert (files.stored("networks/"), files.ask("networks", "show")) == before


def stage(fabric: Fabric) -> str:
    return str(fabric.ask("networks", "show")["stage"])


def test_a_running_fabric_takes_a_first_map_and_another(fabric: Fabric) -> None:
    assert fabric.ask("status")["mapped_openings"] is None
    before, plain = servers(fabric), shards(fabric)
    assert "It is in force" in apply(fabric, MAP)
    eventually(lambda: all(fabric.status(node)["networks_stage"] == "settled" for node in fabric.nodes))
    first = shards(fabric)
    assert first != plain

    # The next move outlives its command, a silent host, and a loss of etcd with every node.
    fabric.kill("east-agent")
    other = MAP.replace("/32 west", "/32 east") + "11.0.0.0/8 west\n"
    assert "goes on by itself" in apply(fabric, other, "--timeout", "0", status=1)
    eventually(lambda: "at the stage staged, and waits for east/host0" in fabric.run("status"))
    assert stage(fabric) == "staged"
    fabric.start("east-agent")
    eventually(lambda: stage(fabric) != "staged")
    fabric.kill("etcd", *fabric.nodes)
    start_etcd(fabric)
    start_nodes(fabric)
    apply(fabric, other)
    assert stage(fabric) == "settled"
    assert len(fabric.stored("networks/")) == 1
    assert servers(fabric) == before
    assert shards(fabric) != first


def test_learning_needs_proof_of_an_address_and_every_site(fabric: Fabric) -> None:
    file = fabric.folder / "learnt.txt"
    servers(fabric)
    assert "no host has an open TCP connection" in fabric.run("networks", "learn", file, status=1)
    assert "no host has an open connection" in fabric.run("networks", "learn", file, "--trust-udp", status=1)
    fabric.run("site", "drain", "east", "--force")
    assert "east is drained" in fabric.run("networks", "learn", file, status=1)
    fabric.run("site", "undrain", "east")
    fabric.kill("central-forwarder")
    eventually(lambda: "central is dark" in fabric.run("networks", "learn", file, status=1))
    assert not file.exists()


def test_nodes_restart_and_hand_over_with_it_and_need_no_etcd(mapped: Fabric) -> None:
    before = servers(mapped)
    for node in ("west-forwarder", "east-agent"):
        running = mapped.processes.pop(node)
        mapped.spawn(node, [PROGRAM, node.split("-")[1], "--config", mapped.file(node), "--take-over"])
        assert running.wait(30) == 0
        eventually(lambda node=node: mapped.status(node))  # The successor gets the admin port a moment later.
    digest = mapped.ask("networks", "show")["digest"]
    restart_without_etcd(mapped)
    for site in SITES:
        mapped.restart(f"{site}-agent")
    assert servers(mapped) == before
    mapped.play(20000)
    eventually(lambda: {mapped.status(node)["networks"] for node in mapped.nodes} == {digest})


def test_an_agent_whose_copy_is_damaged_takes_no_players_until_it_has_read_the_map(mapped: Fabric) -> None:
    port = mapped.player_of("east")
    copy = kept_copy(mapped, "east-agent")
    whole = copy.read_bytes()
    mapped.kill("etcd", "east-agent")
    copy.write_bytes(whole.replace(b"7777", b"7778"))
    mapped.start("east-agent")
    eventually(lambda: "with a kept table" in mapped.log("east-agent"))
    assert mapped.play(port)[0] == "east"
    eventually(lambda: mapped.status("west-forwarder")["hosts_accepting"] == 2)
    assert "east" not in [mapped.play(port)[0] for port in range(20000, 20012)]
    mapped.start_etcd()
    eventually(lambda: mapped.status("west-forwarder")["hosts_accepting"] == 3)
    assert copy.read_bytes() == whole


def test_a_large_map_outlasts_the_loss_of_etcd(files: Fabric) -> None:
    files.etcd_bytes = 100_000_000
    start_etcd(files)
    apply(
        files,
        MAP
        + "".join(f"{20 + n // 32768}.{n // 128 % 256}.{n % 128 * 2}.0/24 east\n" for n in range(100_000)),
    )
    start_nodes(files)
    parts = files.stored("networks/")
    assert len(parts) > 1
    before = servers(files)
    files.kill("etcd")
    shutil.rmtree(files.folder / "etcd")
    start_etcd(files)
    eventually(lambda: files.run("etcd", "rebuild") is not None)
    assert files.stored("networks/") == parts
    kept_copy(files, "west-forwarder").unlink()
    files.restart("west-forwarder")
    eventually(lambda: files.status("west-forwarder")["ready"])
    assert servers(files) == before
