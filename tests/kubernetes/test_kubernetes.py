"""The packaged image and manifests on a real Kubernetes, installed as docs/operate/kubernetes.md says."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import GAME_IMAGE, PACKAGING, Cluster, Object, is_ready
from machines import ANYCAST, ETCD, SITES, Sites, until
from players import Crowd, Player, assert_go_on, playing
from running_clock import watching

ADDRESS = "flowfabric/address"
GAME = {"flowfabric/service": "game"}
# A second service, which any host serves, behind a host port.
LOBBY = f"""
[[service]]
name = "lobby"
addresses = ["{ANYCAST}"]
protocols = ["tcp", "udp"]
ports = [7777]
"""
SINGLE = f"""
[[service]]
name = "single"
addresses = ["{ANYCAST}"]
protocols = ["udp"]
ports = [7900]
placement = "claimed"
"""
BACKENDS = "".join(f'[[backend]]\nname = "{name}"\nservice = "{name}"\n' for name in ("lobby", "single"))
# As much of Agones as the agent knows.
GAME_SERVERS = {
    "apiVersion": "apiextensions.k8s.io/v1",
    "kind": "CustomResourceDefinition",
    "metadata": {"name": "gameservers.agones.dev"},
    "spec": {
        "group": "agones.dev",
        "scope": "Namespaced",
        "names": {"kind": "GameServer", "plural": "gameservers"},
        "versions": [
            {
                "name": "v1",
                "served": True,
                "storage": True,
                "schema": {
                    "openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": True}
                },
            }
        ],
    },
}


@pytest.fixture(scope="module", autouse=True)
def hitches() -> Iterator[None]:
    with watching():
        yield


@pytest.fixture(scope="module")
def sites(tmp_path_factory: pytest.TempPathFactory) -> Sites:
    folder = tmp_path_factory.mktemp("kubernetes")
    files = shutil.copytree(PACKAGING / "kubernetes", folder / "files")
    file = files / "agent.toml"
    file.write_text(re.sub("endpoints = .*", f'endpoints = ["{ETCD}"]', file.read_text()) + BACKENDS)
    file.write_text(file.read_text().replace("\n[node]", f"{LOBBY}{SINGLE}\n[node]"))
    return Sites(folder, files)


@pytest.fixture(scope="module")
def cluster(sites: Sites) -> Cluster:
    cluster = Cluster(sites.files.parent, sites.hosts)
    for site, host in sites.hosts.items():
        cluster.kubectl(f"label node {host.name} flowfabric/site={site}")
    cluster.kubectl(f"apply -k {sites.files}")
    wait_for_agents(cluster)
    until(sites.are_whole, "every site votes, and knows every host")
    return cluster


def agents(cluster: Cluster) -> dict[str, Object]:
    return {pod["metadata"]["name"]: pod for pod in cluster.list("namespaces/flowfabric/pods")}


def wait_for_agents(cluster: Cluster, but: frozenset[str] = frozenset()) -> None:
    def are_ready() -> bool:
        return [is_ready(pod) and name not in but for name, pod in agents(cluster).items()] == [True] * len(
            SITES
        )

    until(are_ready, "each host has one agent, which is ready")


def agent_processes() -> set[int]:
    """Without their supervisors. Only the tests' own processes are in sight."""
    found = set()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "cmdline").read_bytes().startswith(b"/usr/bin/flowfabric\0agent\0--config"):
                found.add(int(process.name))
    return found


def crash_agents(crowd: Crowd) -> None:
    crashed = agent_processes()
    assert len(crashed) == len(SITES)
    for process in crashed:
        os.kill(process, signal.SIGKILL)
    until(lambda: len(agent_processes() - crashed) == len(SITES), "new agents")
    assert_go_on(crowd)


def game_pod(name: str, site: str, annotations: dict[str, str], **port: int) -> Object:
    ports = [
        {"containerPort": 7777, "protocol": kind, "name": kind.lower(), **port} for kind in ("TCP", "UDP")
    ]
    spec = {
        "nodeName": f"{site}-host",
        "hostname": name.partition(".")[0],
        "containers": [{"name": "game", "image": GAME_IMAGE, "ports": ports}],
    }
    return {
        "apiVersion": "v1",
        "kind": "Pod",
        "metadata": {"name": name, "annotations": annotations},
        "spec": spec,
    }


def pod_named(cluster: Cluster, name: str) -> Object:
    return cluster.get(f"api/v1/namespaces/default/pods/{name}")


def annotation(thing: Object, key: str = ADDRESS) -> str:
    return str(thing["metadata"].get("annotations", {}).get(key, ""))


def address_of(cluster: Cluster, name: str) -> str:
    until(lambda: is_ready(pod_named(cluster, name)), f"{name} is ready")
    ready_at = time.monotonic()
    address = until(lambda: annotation(pod_named(cluster, name)), f"{name} has an address")
    print(f"{name} had its address {time.monotonic() - ready_at:.2f} s after it was seen to be ready")
    return address


def has_ended(sites: Sites, address: str) -> bool:
    return all(
        row["state"] == "ended" for row in sites.ask("claim list") if address.endswith(f":{row['port']}")
    )


def warnings_about(cluster: Cluster, name: str) -> list[str]:
    return [
        one["message"]
        for one in cluster.list(f"events?fieldSelector=involvedObject.name={name},source=flowfabric")
    ]


@pytest.fixture(scope="module")
def crowd(sites: Sites, cluster: Cluster) -> Iterator[Crowd]:
    """It plays through all of the tests: a match in each site, and the lobby."""
    cluster.apply(*(game_pod(site, site, GAME) for site in SITES))
    cluster.apply(*(game_pod(f"lobby.{site}", site, {}, hostPort=7777) for site in SITES))
    addresses = {site: address_of(cluster, site) for site in SITES}
    until(lambda: all(map(is_ready, cluster.list("namespaces/default/pods"))), "the lobbies run")
    with playing(sites.client, {"lobby": f"{ANYCAST}:7777", **addresses}) as players:
        yield players


@pytest.fixture(scope="module")
def agones(cluster: Cluster) -> None:
    cluster.apply(GAME_SERVERS)
    until(
        lambda: "gameservers" in cluster.kubectl("api-resources --api-group agones.dev"), "the kind is known"
    )


def add_game_server(cluster: Cluster, name: str, annotations: dict[str, str]) -> str:
    """With its pod. Returns its path."""
    kind = {"apiVersion": "agones.dev/v1", "kind": "GameServer"}
    path = f"apis/agones.dev/v1/namespaces/default/gameservers/{name}"
    cluster.apply({**kind, "metadata": {"name": name}, "spec": {}, "status": {"nodeName": "fra-host"}})
    pod = game_pod(name, "fra", annotations)
    pod["metadata"]["ownerReferences"] = [{**kind, "name": name, "uid": cluster.get(path)["metadata"]["uid"]}]
    cluster.apply(pod)
    return path


@pytest.mark.usefixtures("agones")
def test_a_game_server_gets_its_pods_addresses(sites: Sites, cluster: Cluster) -> None:
    path = add_game_server(cluster, "duel", {**GAME, "flowfabric/port": "udp, 7778"})
    address = address_of(cluster, "duel")
    assert until(lambda: annotation(cluster.get(path)), "the GameServer has an address") == address
    assert cluster.get(path)["metadata"]["labels"] == {"flowfabric/ready": "true"}
    targets = {f"{ANYCAST}:{row['port']}": row["target"] for row in sites.ask("claim list")}
    inner = pod_named(cluster, "duel")["status"]["podIP"]
    assert targets[annotation(cluster.get(path), f"{ADDRESS}.7778")] == [f"{inner}:7778"]
    with playing(sites.client, {"duel": address}):
        pass
    cluster.kubectl("annotate pod duel flowfabric/service- flowfabric/port-")
    until(lambda: not annotation(cluster.get(path)), "the GameServer has lost its address")
    assert not cluster.get(path)["metadata"].get("labels")


@pytest.mark.usefixtures("agones")
def test_a_game_server_loses_its_address_though_its_pod_does_so_first(cluster: Cluster) -> None:
    def place_on(node: str) -> None:
        change = json.dumps({"status": {"nodeName": node}})
        cluster.kubectl(f"patch gameserver late --type merge --patch '{change}'")

    path = add_game_server(cluster, "late", GAME)
    address_of(cluster, "late")
    until(lambda: annotation(cluster.get(path)), "the GameServer has an address")
    place_on("elsewhere")  # So the agent may not write to it.
    cluster.kubectl("annotate pod late flowfabric/service-")
    until(lambda: not annotation(pod_named(cluster, "late")), "the pod has lost its address")
    place_on("fra-host")
    until(lambda: not annotation(cluster.get(path)), "the GameServer has lost its address")


@pytest.mark.usefixtures("agones")
@pytest.mark.parametrize(("service", "edit"), [("single", "single"), ("game", "gaem")])
def test_a_pod_keeps_no_address_whose_claim_has_gone(cluster: Cluster, service: str, edit: str) -> None:
    """It can get no other, for lack of ports or by a mistake."""
    name = f"stale-{service}"
    path = add_game_server(cluster, name, {"flowfabric/service": service})
    port = address_of(cluster, name).rpartition(":")[2]
    until(lambda: annotation(cluster.get(path)), "the GameServer has an address")
    cluster.kubectl(f"annotate --overwrite pod {name} flowfabric/service={edit}")
    owner = f"kubernetes.{pod_named(cluster, name)['metadata']['uid']}.7777"
    release = f"flowfabric release {port} --owner {owner}"
    cluster.kubectl(f"-n flowfabric exec daemonset/agent-fra -- {release}")
    until(lambda: not annotation(pod_named(cluster, name)), "the pod has lost its address")
    until(lambda: not annotation(cluster.get(path)), "the GameServer has lost its address")
    assert not cluster.get(path)["metadata"].get("labels")


def test_a_pod_that_names_only_a_port_is_not_public(sites: Sites, cluster: Cluster) -> None:
    cluster.apply(game_pod("private", "fra", {**GAME, "flowfabric/port": "7777"}))
    address = address_of(cluster, "private")
    cluster.kubectl("annotate pod private flowfabric/service-")
    until(lambda: not annotation(pod_named(cluster, "private")), "the pod has lost its address")
    until(lambda: has_ended(sites, address), "its claim ends")
    with pytest.raises(ConnectionRefusedError):
        Player(sites.client, socket.SOCK_STREAM, address)


def test_a_deleted_agent_serves_until_its_successor_has_come(cluster: Cluster, crowd: Crowd) -> None:
    before, running = frozenset(agents(cluster)), agent_processes()
    cluster.scheduler.send_signal(signal.SIGSTOP)
    try:
        cluster.kubectl("--namespace flowfabric delete pod --all --wait=false")
        for name in before:
            until(
                lambda name=name: "serves on" in cluster.kubectl(f"-n flowfabric logs {name}"),
                "it is told to end",
            )
        assert_go_on(crowd)
        assert agent_processes() == running
        crash_agents(crowd)
    finally:
        cluster.scheduler.send_signal(signal.SIGCONT)
    wait_for_agents(cluster, but=before)
    assert_go_on(crowd)


def test_a_rollout_that_is_undone_midway_hands_back(cluster: Cluster, crowd: Crowd) -> None:
    """The new pod has taken over, and is deleted before it is ready."""
    before, running = agents(cluster).keys(), agent_processes()
    slow = {"containers": [{"name": "agent", "startupProbe": {"initialDelaySeconds": 600}}]}
    change = json.dumps({"spec": {"template": {"spec": slow}}})
    cluster.kubectl(f"--namespace flowfabric patch daemonset agent-ams --patch '{change}'")
    until(lambda: running - agent_processes(), "the new pod has taken over")
    cluster.kubectl("--namespace flowfabric rollout undo daemonset agent-ams")
    wait_for_agents(cluster)
    assert agents(cluster).keys() == before
    assert_go_on(crowd)


def test_a_rollout_resets_nobody(cluster: Cluster, crowd: Crowd) -> None:
    before = frozenset(agents(cluster))
    cluster.kubectl("--namespace flowfabric rollout restart daemonset")
    wait_for_agents(cluster, but=before)
    assert_go_on(crowd)


def test_nor_do_crashes_however_many(cluster: Cluster, crowd: Crowd) -> None:
    for _ in range(3):
        crash_agents(crowd)
    assert {pod["status"]["containerStatuses"][0]["restartCount"] for pod in agents(cluster).values()} == {0}


def test_nor_does_the_rollout_of_a_wrong_file(sites: Sites, cluster: Cluster, crowd: Crowd) -> None:
    def count_failed() -> int:
        states = [
            one for pod in agents(cluster).values() for one in pod["status"].get("containerStatuses", [])
        ]
        return sum("terminated" in one["state"] | one["lastState"] for one in states)

    file = sites.files / "agent.toml"
    right, running = file.read_text(), agent_processes()
    file.write_text(right.replace("flowfabric0", "flowfabric1"))
    cluster.kubectl(f"apply -k {sites.files}")
    until(lambda: count_failed() == len(SITES), "the new pods fail")
    file.write_text(right)
    cluster.kubectl(f"apply -k {sites.files}")
    wait_for_agents(cluster)
    assert agent_processes() == running
    assert_go_on(crowd)


def test_a_bad_annotation_gets_an_event_and_ends_no_match(cluster: Cluster, crowd: Crowd) -> None:
    mistakes = {
        '"gaem" is not a service': {"flowfabric/service": "gaem"},
        'needs placement = "claimed"': {"flowfabric/service": "lobby"},
        '"70000" is neither a port': {**GAME, "flowfabric/port": "70000"},
        "flowfabric/service: missing": {"flowfabric/servise": "game"},
    }
    cluster.apply(*(game_pod(f"bad-{number}", "ams", one) for number, one in enumerate(mistakes.values())))
    for number, cause in enumerate(mistakes):
        (said,) = until(lambda name=f"bad-{number}": warnings_about(cluster, name), "an event")
        assert cause in said
    cluster.kubectl("annotate --overwrite pod fra flowfabric/service=gaem")
    until(lambda: warnings_about(cluster, "fra"), "an event")
    cluster.kubectl("annotate --overwrite pod fra flowfabric/service=game")
    for _ in range(10):  # Long enough for an event to be sent again.
        assert_go_on(crowd)
    assert len(warnings_about(cluster, "bad-0")) == 1


def test_an_agent_may_change_only_the_address_of_its_own_pods(cluster: Cluster, crowd: Crowd) -> None:
    (agent,) = (name for name in agents(cluster) if name.startswith("agent-ams"))
    token = cluster.kubectl(
        f"-n flowfabric create token agent --bound-object-kind Pod --bound-object-name {agent}"
    ).strip()

    def patch(path: str, **metadata: dict[str, str]) -> str:
        return cluster.try_patch(f"api/v1/namespaces/default/pods/{path}", {"metadata": metadata}, token)

    assert patch("ams/status", annotations={ADDRESS: "x"}) == ""
    assert "only about its own node" in patch("fra/status", annotations={ADDRESS: "x"})
    assert "only the annotation" in patch("ams/status", annotations={"other": "x"})
    assert "only the annotation" in patch("ams/status", labels={"other": "x"})
    assert "only the annotation" in patch("ams/status", labels={"flowfabric/ready": "true"})
    assert "cannot patch resource" in patch("ams", annotations={ADDRESS: "x"})
    assert "Quorum: yes" in cluster.kubectl("-n flowfabric exec daemonset/agent-ams -- flowfabric status")


def test_a_cordon_drains_the_host_but_for_its_matches(sites: Sites, cluster: Cluster, crowd: Crowd) -> None:
    def hosts_of_newcomers() -> set[str]:
        with playing(sites.client, {"lobby": f"{ANYCAST}:7777"}) as newcomers:
            clients = ["{}:{}".format(*one.socket.getsockname()) for one in newcomers["lobby"]]
            return {
                flow["host"] for client in clients for flow in sites.ask(f"flow {client} --to {ANYCAST}:7777")
            }

    cluster.kubectl("cordon ams-host lon-host")
    until(lambda: hosts_of_newcomers() == {"fra/fra-host"}, "one host gets them all")
    with playing(sites.client, {"ams": address_of(cluster, "ams")}):
        assert_go_on(crowd)
    cluster.kubectl("uncordon ams-host lon-host")
    until(lambda: len(hosts_of_newcomers()) == len(SITES), "each host gets some")


def assert_told(players: list[Player], server: str) -> None:
    """A UDP player is told again for whatever it sends from now on."""
    before = {one: len(one.errors) if one.socket.type == socket.SOCK_DGRAM else 0 for one in players}
    until(lambda: all(len(one.errors) > count for one, count in before.items()), "all are told")
    for player in players:
        assert player.servers == {server}
        assert all(isinstance(error, ConnectionError) for error in player.errors)


def replace_pod(cluster: Cluster, old: str, new: str) -> None:
    """The new one gets the old one's IP address."""
    network, _, number = pod_named(cluster, old)["status"]["podIP"].rpartition(".")
    cluster.kubectl(f"delete pod {old}")
    addresses = Path(f"/proc/{cluster.kubelets['fra']}/root/var/lib/cni/networks/pods")
    (addresses / "last_reserved_ip.0").write_text(f"{network}.{int(number) - 1}")
    cluster.apply(game_pod(new, "fra", GAME))
    until(lambda: is_ready(pod_named(cluster, new)), f"{new} is ready")
    assert pod_named(cluster, new)["status"]["podIP"] == f"{network}.{number}"


def test_a_deleted_pods_players_are_told_and_never_reach_the_next(sites: Sites, cluster: Cluster) -> None:
    cluster.apply(game_pod("first", "fra", GAME))
    address = address_of(cluster, "first")
    with playing(sites.client, {"first": address}) as old:
        replace_pod(cluster, "first", "second")
        with playing(sites.client, {"second": address_of(cluster, "second")}):
            assert_told(old["first"], "first")
        with pytest.raises(ConnectionRefusedError):
            Player(sites.client, socket.SOCK_STREAM, address)


def test_players_go_on_without_the_api_server(sites: Sites, cluster: Cluster, crowd: Crowd) -> None:
    """Then it comes back, but not for the agents, and a pod is replaced behind their backs."""
    cluster.apply(game_pod("third", "fra", GAME))
    address = address_of(cluster, "third")
    cluster.kubectl("delete clusterrolebinding flowfabric-agent")
    cluster.api_server.kill()
    cluster.api_server.wait()
    crash_agents(crowd)
    with playing(sites.client, {"third": address}) as old:
        cluster.start_api_server()
        cluster.wait_for_api_server()
        assert_go_on(crowd | old)
        replace_pod(cluster, "third", "fourth")
        until(lambda: has_ended(sites, address), "its claim ends")
        assert_told(old["third"], "third")
    cluster.kubectl(f"apply -k {sites.files}")
    with playing(sites.client, {"fourth": address_of(cluster, "fourth")}):
        assert_go_on(crowd)


def test_a_sites_loss_ends_only_its_own_matches(sites: Sites, crowd: Crowd) -> None:
    assert_go_on(crowd)
    sites.lose("lon")
    until(lambda: all(player.errors for player in crowd["lon"]), "its players are told")
    assert all(isinstance(player.errors[0], ConnectionError) for player in crowd["lon"])
    assert_go_on({site: crowd[site] for site in ("ams", "fra")})
