"""The packaged image and manifests on a real Kubernetes, installed as docs/kubernetes.md says."""

import contextlib
import os
import re
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import GAME_IMAGE, PACKAGING, Cluster, Object, is_ready
from machines import ANYCAST, ETCD, SITES, Sites, until
from players import Crowd, assert_go_on, playing


@pytest.fixture(scope="module")
def sites(tmp_path_factory: pytest.TempPathFactory) -> Sites:
    folder = tmp_path_factory.mktemp("kubernetes")
    files = shutil.copytree(PACKAGING / "kubernetes", folder / "files")
    file = files / "agent.toml"
    file.write_text(re.sub("endpoints = .*", f'endpoints = ["{ETCD}"]', file.read_text()))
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


@pytest.fixture(scope="module")
def crowd(sites: Sites, cluster: Cluster) -> Iterator[Crowd]:
    """It plays through all of the tests."""
    ports = [{"containerPort": 7777, "hostPort": 11000, "protocol": kind} for kind in ("TCP", "UDP")]
    spec = {"hostname": "lobby", "containers": [{"name": "game", "image": GAME_IMAGE, "ports": ports}]}
    cluster.apply(
        *({"apiVersion": "v1", "kind": "Pod", "metadata": {"name": site}, "spec": spec} for site in SITES)
    )
    until(lambda: all(map(is_ready, cluster.list("namespaces/default/pods"))), "the games run")
    with playing(sites.client, {"lobby": f"{ANYCAST}:11000"}) as players:
        yield players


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
