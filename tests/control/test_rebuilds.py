"""A rebuild with a host absent, as after an upgrade that restarts every forwarder."""

import mmap
import shutil
import struct
import subprocess
import time
from pathlib import Path

import pytest
from loopback_fabric import PROGRAM, SITES, Fabric, eventually, flowfabric

FORWARDERS = [f"{site}-forwarder" for site in SITES]
ABSENT = "east-agent"


def restart_without_the_host(fabric: Fabric) -> None:
    fabric.kill(*FORWARDERS, ABSENT)
    shutil.rmtree(fabric.folder / "ledgers")
    for node in FORWARDERS:
        fabric.start(node)
    eventually(lambda: fabric.status("west-forwarder")["awaited_hosts"] == ["east/host0"])


def test_status_names_the_host_and_its_leave_ends_the_wait_if_it_had_no_players(fabric: Fabric) -> None:
    restart_without_the_host(fabric)
    assert "A rebuild waits for these silent hosts: east/host0." in fabric.run("status", status=1)
    flowfabric("agent", "--leave", "--config", fabric.file(ABSENT))
    assert fabric.play(10000)[0] != "east"


def test_a_host_that_leaves_with_players_is_waited_out(fabric: Fabric) -> None:
    fabric.player_of("east")
    host = fabric.status(ABSENT)["self"]["id"]
    restart_without_the_host(fabric)
    flowfabric("agent", "--leave", "--config", fabric.file(ABSENT))
    eventually(lambda: fabric.status("west-forwarder")["awaited_hosts"] == [f"retired node {host}"])
    time.sleep(1)
    assert fabric.status("west-forwarder")["seats_caught_up"] == 0


def test_ledgers_speak_for_the_host_through_a_handover_and_a_crash(fabric: Fabric) -> None:
    for node in FORWARDERS:
        predecessor = fabric.processes[node]
        fabric.spawn(node, [PROGRAM, "forwarder", "--config", fabric.file(node), "--take-over"])
        assert predecessor.wait(30) == 0
    assert fabric.player_of("east")
    fabric.kill(*FORWARDERS, ABSENT)
    for node in FORWARDERS:
        fabric.start(node)
    assert fabric.play(20000)[0] != "east"
    assert fabric.status("west-forwarder")["awaited_hosts"] == []


def test_forwarders_that_stop_in_order_need_no_absent_host(fabric: Fabric) -> None:
    for node in FORWARDERS:
        fabric.processes[node].terminate()
    for node in FORWARDERS:
        assert fabric.processes.pop(node).wait(10) == 0
    fabric.kill(ABSENT)
    shutil.rmtree(fabric.folder / "ledgers")
    for node in FORWARDERS:
        fabric.start(node)
    assert fabric.play(10000)[0] != "east"


def test_a_host_that_fences_itself_with_no_players_is_not_waited_out(files: Fabric) -> None:
    """As in a new fabric whose first site has run alone for 90 s."""
    files.start_etcd()
    files.start("west-forwarder")
    files.start("west-agent")
    first = eventually(lambda: files.status("west-agent"))["self"]["id"]
    mapped = Path(f"/proc/{files.processes['west-agent'].pid}/maps").read_text().split()
    watermark = next(Path(word) for word in mapped if "flowfabric-witness-" in word)
    files.kill("west-agent")
    # Any node that starts on this machine removes a watermark whose fence is an hour old.
    just_now_us = time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000
    for path, offset in (files.folder / "west-state/table", 40), (watermark, 0):
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            # The time of its fence. It is read first, as an agent does, or the watermark would seem restored.
            assert struct.unpack_from("=q", memory, offset)[0] > just_now_us
            struct.pack_into("=q", memory, offset, just_now_us)
    files.start("west-agent")
    eventually(lambda: files.status("west-agent")["self"]["id"] != first)
    assert files.stored("retired/") == {}
    for node in files.nodes:
        if node not in files.processes:
            files.start(node)
    files.play(10000)


@pytest.mark.parametrize(
    ("folder", "options"),
    [("ledgers", "ro"), ("ledgers", "size=4k"), ("/dev/shm", "ro"), ("ledgers", "size=1m")],
)
def test_a_forwarder_needs_no_room_for_its_ledger(files: Fabric, folder: str, options: str) -> None:
    """The last has room at first, and is then filled. It also hands over."""
    (files.folder / "ledgers").mkdir(exist_ok=True)
    files.start_etcd()
    script = f'mount -t tmpfs -o {options} none {files.folder / folder} && exec "$@"'
    contained = ["unshare", "--mount", "sh", "-c", script, "sh"]
    for node in files.nodes:
        if node in FORWARDERS:
            files.spawn(node, contained, [PROGRAM, "forwarder", "--config", files.file(node)])
        else:
            files.start(node)
    site = files.play(10000)[0]
    for node in FORWARDERS:
        inside = ["nsenter", "--mount", f"--target={files.processes[node].pid}"]
        filler = f"of={files.folder / folder}/filler"
        assert subprocess.run([*inside, "dd", "if=/dev/zero", filler, "count=4096"], check=False).returncode
        predecessor = files.processes[node]
        files.spawn(node, inside, [PROGRAM, "forwarder", "--config", files.file(node), "--take-over"])
        assert predecessor.wait(30) == 0
    assert files.play(10000)[0] == site
    for port in range(10001, 10020):
        files.play(port)


def test_a_forwarder_outlives_a_full_btrfs_as_its_state_dir(files: Fabric) -> None:
    node, ledgers, image = FORWARDERS[0], files.folder / "ledgers", files.folder / "image"
    ledgers.mkdir(exist_ok=True)
    files.start_all()
    files.kill(node)
    script = f"truncate -s 200M {image}; mkfs.btrfs -q {image}; mount -o loop {image} {ledgers}; "
    script += f"exec {PROGRAM} forwarder --config {files.file(node)}"
    files.spawn(node, ["unshare", "--mount", "sh", "-ec", script])
    eventually(lambda: files.status(node))
    files.play(10000)
    inside = Path(f"/proc/{files.processes[node].pid}/root{ledgers}")
    assert inside.stat().st_dev != files.folder.stat().st_dev
    last_block = f"dd if=/dev/zero of={inside}/filler bs=4k oflag=append,direct conv=notrunc"
    fill = f"cat /dev/zero >{inside}/filler; sync -f {inside}; for _ in $(seq 300); do {last_block}; done"
    subprocess.run(["sh", "-c", f"{fill}; sync -f {inside}"], capture_output=True, check=False)
    for port in range(10001, 10020):
        files.play(port)
    assert files.processes[node].poll() is None
    (ledger,) = inside.glob("ledger*")
    assert ledger.readlink().parent == Path("/dev/shm")
    ledger.readlink().unlink()


def test_ledgers_speak_for_the_host_from_a_state_dir_on_btrfs_until_that_is_emptied(files: Fabric) -> None:
    ledgers, image = files.folder / "ledgers", files.folder / "image"
    ledgers.mkdir(exist_ok=True)
    script = f"truncate -s 200M {image}; mkfs.btrfs -q {image}; mount -o loop {image} {ledgers}; "
    script += f"mount -t tmpfs none /dev/shm; touch {image}.mounted; exec sleep infinity"
    files.spawn("mounts", ["unshare", "--mount", "sh", "-ec", script])
    eventually(Path(f"{image}.mounted").exists)
    inside = ["nsenter", "--mount", f"--target={files.processes['mounts'].pid}"]

    def start_forwarders() -> None:
        for node in FORWARDERS:
            files.spawn(node, inside, [PROGRAM, "forwarder", "--config", files.file(node)])

    files.start_etcd()
    start_forwarders()
    for node in set(files.nodes) - set(FORWARDERS):
        files.start(node)
    eventually(lambda: all(files.status(node)["seats_caught_up"] == 4096 for node in FORWARDERS))
    eventually(lambda: files.status(ABSENT)["in_touch"])
    files.kill(*FORWARDERS, ABSENT)
    start_forwarders()
    assert files.play(20000)[0] != "east"

    files.kill(*FORWARDERS, "west-agent", "central-agent")  # With their deposits.
    subprocess.run([*inside, "find", ledgers, "-mindepth", "1", "-delete"], check=True)
    start_forwarders()
    eventually(lambda: "east/host0" in files.status("west-forwarder")["awaited_hosts"])
