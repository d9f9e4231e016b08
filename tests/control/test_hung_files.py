"""A node that ends leaves the next one all that it needs, though a file system hangs or is full."""

import fcntl
import json
import os
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from loopback_fabric import SITES, Fabric, endpoint, eventually, flowfabric
from test_commands import apply, service

AGENT = "west-agent"


@pytest.fixture
def disk(files: Fabric) -> Iterator[Path]:
    image, folder = files.folder / "image", files.folder / "disk"
    folder.mkdir()
    script = f"truncate -s 200M {image}; mkfs.ext4 -q {image}; mount -o loop {image} {folder}"
    subprocess.run(["sh", "-ec", script], check=True)
    yield folder
    subprocess.run(["fsfreeze", "--unfreeze", folder], check=False)
    files.kill(*files.processes)
    if (folder / "table").is_symlink():
        shutil.rmtree(f"{(folder / 'table').readlink()}.files", ignore_errors=True)
        (folder / "table").readlink().unlink()
    subprocess.run(["umount", "--lazy", folder], check=True)


def has_a_stuck_thread(process: subprocess.Popen[bytes]) -> bool:
    """Not even SIGKILL ends one that writes to a frozen disk."""
    return any(") D " in (one / "stat").read_text() for one in Path(f"/proc/{process.pid}/task").iterdir())


@pytest.fixture
def hung_log(files: Fabric, disk: Path) -> None:
    files.edit(AGENT, "[node]\n", f'[node]\nflow_log = "{disk}/flows.jsonl"\n')
    files.start_all()
    files.player_of("west")
    subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    apply(files, service("game", 7778), "--force")  # The flows' errors get lines.
    eventually(lambda: has_a_stuck_thread(files.processes[AGENT]))


@pytest.mark.usefixtures("hung_log")
def test_a_restart_does_not_wait_for_the_flow_log(files: Fabric) -> None:
    before = files.status(AGENT)
    files.processes["stuck"] = files.processes.pop(AGENT)
    files.processes["stuck"].terminate()
    files.start(AGENT)
    eventually(lambda: "runs as node" in files.log(AGENT).partition("runs as node")[2], 20)
    after = eventually(lambda: files.status(AGENT))
    assert (after["self"], after["holds"]) == (before["self"], before["holds"])


@pytest.mark.usefixtures("hung_log")
def test_nor_does_a_handover(files: Fabric) -> None:
    flowfabric("handover", files.file(AGENT))
    successor = json.loads(files.get(AGENT, "/handover"))["process"]
    assert successor != files.processes[AGENT].pid
    os.kill(successor, signal.SIGKILL)


def test_an_agent_whose_state_dir_hangs_gives_up_its_ports_and_its_table(files: Fabric, disk: Path) -> None:
    (files.folder / "west-state").symlink_to(disk)
    files.start_all()
    subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    files.run("block", "add", "198.18.0.1")
    eventually(lambda: has_a_stuck_thread(files.processes[AGENT]))
    files.processes[AGENT].terminate()
    node = files.config(AGENT)["node"]
    with socket.socket(type=socket.SOCK_DGRAM) as port, (disk / "table").open("rb") as table:
        eventually(lambda: port.bind(endpoint(node["address"])) is None, 20)
        eventually(lambda: fcntl.flock(table, fcntl.LOCK_EX | fcntl.LOCK_NB) is None, 20)
    eventually(lambda: socket.create_server(endpoint(node["admin"])).close() is None, 20)


def test_a_full_state_dir_takes_each_change_of_the_services(files: Fabric) -> None:
    state = files.folder / "west-state"
    state.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", state], check=True)
    files.start_all()
    for port in (7778, 7779):
        assert subprocess.run(["cp", "/dev/zero", state / f"filler-{port}"], capture_output=True).returncode
        apply(files, service("game", 7777, port), "--force")
        copies = [files.folder / f"{site}-state" / "applied-services" for site in SITES]
        eventually(lambda copies=copies: len({copy.read_bytes() for copy in copies}) == 1, 20)
