"""`flowfabric handover` waits for the new process, and says why if there is none."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from loopback_fabric import PROGRAM, Fabric, eventually, flowfabric

NODES = ["west-forwarder", "west-agent"]


def process_of(fabric: Fabric, node: str) -> int:
    return int(json.loads(eventually(lambda: fabric.get(node, "/handover")))["process"])


def hand_over(fabric: Fabric, node: str, status: int = 0) -> str:
    return str(flowfabric("handover", fabric.file(node), "--json", status=status))


@pytest.fixture
def installed(fabric: Fabric) -> Iterator[Path]:
    """The program that the nodes of NODES run, and that their successors will."""
    program = Path(shutil.copy(PROGRAM, fabric.folder / "flowfabric"))
    for node in NODES:
        fabric.kill(node)
        fabric.spawn(node, [program, node.split("-")[1], "--config", fabric.file(node)])
        eventually(lambda node=node: fabric.status(node)["ready"])
    yield program
    for node in NODES:
        with contextlib.suppress(OSError):
            os.kill(json.loads(fabric.get(node, "/handover"))["process"], signal.SIGKILL)


def install(program: Path, script: str | None) -> None:
    newer = program.with_name("newer")
    newer.write_text(f"#!/bin/sh\n{script}\n") if script else shutil.copy(PROGRAM, newer)
    newer.chmod(0o755)
    newer.replace(program)


def test_it_returns_when_the_new_process_serves_also_beside_a_lost_site(
    fabric: Fabric, installed: Path
) -> None:
    port = fabric.player_of("west")
    for turn in range(2):
        for node in NODES:
            before, former = fabric.status(node), process_of(fabric, node)
            done = json.loads(hand_over(fabric, node))
            assert done["former_process"] == former != done["process"] == process_of(fabric, node)
            assert Path(f"/proc/{done['process']}/exe").samefile(installed)
            assert fabric.status(node)["self"] == before["self"]
            assert fabric.play(port)[0] == "west"
        if turn == 0:
            fabric.kill("east-forwarder", "east-agent")


def test_each_failure_is_named_and_the_node_goes_on(fabric: Fabric, installed: Path) -> None:
    port = fabric.player_of("west")
    for node in NODES:
        running, text = process_of(fabric, node), fabric.file(node).read_text()
        fabric.edit(node, '"west"', '"north"')
        assert "sites: differs from the running node's" in hand_over(fabric, node, status=1)
        fabric.file(node).write_text(text)
        install(installed, "exit 1")
        assert "ended without a word" in hand_over(fabric, node, status=1)
        installed.unlink()
        assert "cannot start" in hand_over(fabric, node, status=1)
        assert process_of(fabric, node) == running
        assert fabric.play(port)[0] == "west"
        install(installed, None)
        assert json.loads(hand_over(fabric, node))["former_process"] == running


def test_a_second_one_is_refused_and_a_crash_is_no_success(fabric: Fabric, installed: Path) -> None:
    node = NODES[0]
    gate = fabric.folder / "gate"
    gate.touch()
    install(installed, f"while [ -e {gate} ]; do sleep 0.1; done")
    with subprocess.Popen(
        [PROGRAM, "handover", fabric.file(node)], stderr=subprocess.PIPE, text=True
    ) as first:
        try:
            eventually(lambda: json.loads(fabric.get(node, "/handover"))["under_way"] == 1)
            assert "another handover is under way" in hand_over(fabric, node, status=1)
            fabric.restart(node)
        finally:
            gate.unlink()
        assert "see its log" in first.communicate(timeout=100)[1]
        assert first.returncode == 1


def test_only_the_change_token_starts_one(fabric: Fabric) -> None:
    assert fabric.post(NODES[1], "/handover") == 401
    assert json.loads(fabric.get(NODES[1], "/handover"))["under_way"] == 0


def test_it_starts_the_program_that_is_installed_though_the_old_one_was_moved_aside(
    fabric: Fabric, installed: Path
) -> None:
    installed.rename(installed.with_name("older"))
    install(installed, None)
    assert Path(f"/proc/{json.loads(hand_over(fabric, NODES[0]))['process']}/exe").samefile(installed)


def test_a_node_that_was_started_by_a_relative_path_outlives_its_folders_replacement(
    fabric: Fabric, installed: Path
) -> None:
    node, folder = NODES[0], fabric.folder / "app"
    folder.mkdir()
    shutil.copy(installed, folder)
    fabric.kill(node)
    fabric.spawn(
        node, ["env", "-C", folder, "./flowfabric", node.split("-")[1], "--config", fabric.file(node)]
    )
    eventually(lambda: fabric.status(node)["ready"])
    shutil.rmtree(folder)
    folder.mkdir()
    newer = shutil.copy(installed, folder)
    assert Path(f"/proc/{json.loads(hand_over(fabric, node))['process']}/exe").samefile(newer)


def test_it_advises_no_restart_that_would_end_a_hosts_players(fabric: Fabric) -> None:
    fabric.edit("west-agent", fabric.config("west-agent")["agent"]["state_dir"], "moved-state")
    assert "a drain of the host" in hand_over(fabric, "west-agent", status=1)


def test_one_that_freezes_before_it_calls_is_killed(fabric: Fabric, installed: Path) -> None:
    node = NODES[0]
    install(installed, "sh -c 'kill -STOP $$' &")
    assert "did not call in time" in hand_over(fabric, node, status=1)
    install(installed, None)
    hand_over(fabric, node)


def test_a_units_node_is_not_taken_over_from_outside(fabric: Fabric) -> None:
    node = NODES[0]
    command = [PROGRAM, "forwarder", "--config", fabric.file(node)]
    fabric.kill(node)
    fabric.spawn(node, ["env", f"NOTIFY_SOCKET={fabric.folder}/notify"], command)
    eventually(lambda: fabric.status(node)["ready"])
    shown = fabric.folder / "cgroup"
    shown.write_text("0::/user.slice\n")
    outside = ["unshare", "--mount", "sh", "-c", f'mount --bind {shown} /proc/$$/cgroup && exec "$@"', "sh"]
    done = subprocess.run(
        [*outside, *command, "--take-over"], capture_output=True, text=True, timeout=60, check=False
    )
    assert (done.returncode, "run `flowfabric handover`" in done.stderr) == (2, True)
    assert process_of(fabric, node) == fabric.processes[node].pid
