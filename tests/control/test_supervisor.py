"""`agent --supervise`, which restarts an agent in its container and outlives its handover."""

import os
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest
from loopback_fabric import PROGRAM, SITES, Fabric, eventually, flowfabric

AGENT = "west-agent"


def supervise(fabric: Fabric, name: str) -> None:
    fabric.spawn(name, [PROGRAM, "agent", "--supervise", "--config", fabric.file(AGENT)])


def agents_of(fabric: Fabric, name: str) -> list[int]:
    parent = fabric.processes[name].pid
    return [int(word) for word in Path(f"/proc/{parent}/task/{parent}/children").read_text().split()]


@pytest.fixture
def supervised(fabric: Fabric) -> Iterator[Fabric]:
    """The supervisor `old` has taken over. Afterwards the host must be the same, and have its player."""
    port, host = fabric.player_of("west"), fabric.status(AGENT)["self"]
    supervise(fabric, "old")
    try:
        assert fabric.processes[AGENT].wait(60) == 0
        yield fabric
        assert eventually(lambda: fabric.status(AGENT))["self"] == host
        assert fabric.play(port)[0] == "west"
    finally:
        for name in fabric.processes.keys() & {"old", "new"}:
            fabric.processes[name].terminate()
            fabric.processes[name].wait(60)


@pytest.mark.parametrize("end", [signal.SIGKILL, signal.SIGTERM])
def test_an_agent_that_ends_is_started_again(supervised: Fabric, end: int) -> None:
    for _ in range(2):
        eventually(lambda: supervised.status(AGENT))
        (agent,) = agents_of(supervised, "old")
        os.kill(agent, end)
        eventually(lambda agent=agent: set(agents_of(supervised, "old")) - {agent})


def test_it_outlives_a_handover_and_stands_in_if_its_successor_goes(supervised: Fabric) -> None:
    supervise(supervised, "new")
    eventually(lambda: not agents_of(supervised, "old"))
    assert "has taken over" in supervised.log("old")
    supervised.processes["new"].terminate()
    assert supervised.processes["new"].wait(60) == 0
    eventually(lambda: agents_of(supervised, "old"))


def test_its_signals_reload_the_agent_and_hand_it_over(supervised: Fabric) -> None:
    supervised.edit(AGENT, "[[backend]]\n", "[[backend]]\nweight = 7\n")
    supervised.hang_up("old")
    eventually(lambda: supervised.status(AGENT)["backends"][0]["weight"] == 7)
    (first,) = agents_of(supervised, "old")
    supervised.processes["old"].send_signal(signal.SIGUSR2)
    eventually(lambda: first not in agents_of(supervised, "old"))
    assert "has taken over" in supervised.log("old")


def test_a_pod_stays_ready_for_as_long_as_an_agent_answers(fabric: Fabric) -> None:
    """A rollout deletes an old pod that is not ready."""
    manifest = (Path(__file__).parents[2] / "packaging/kubernetes/agent/daemonset.yaml").read_text()
    words = manifest.partition("readinessProbe")[2].partition("[flowfabric, ")[2].partition("]")[0]
    probe = [*words.split(", "), "--config", fabric.file(AGENT)]
    fabric.kill(*(f"{site}-forwarder" for site in SITES))
    eventually(lambda: not fabric.status(AGENT)["ready"])
    flowfabric(*probe)
    fabric.kill(AGENT)
    flowfabric(*probe, status=1)


def test_a_file_that_the_handover_refuses_ends_it(supervised: Fabric) -> None:
    supervised.edit(AGENT, '"host0"', '"other"')
    supervise(supervised, "new")
    assert supervised.processes["new"].wait(60) == 2
    assert "differs from the running node's" in supervised.log("new")


def test_the_handover_command_leaves_its_agent_to_it(supervised: Fabric) -> None:
    eventually(lambda: supervised.status(AGENT))
    assert "runs under --supervise" in flowfabric("handover", supervised.file(AGENT), status=1)
