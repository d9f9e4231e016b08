"""A table whose state_dir is on a disk moves to the machine's memory, unless its agent is in a container."""

import contextlib
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from loopback_fabric import PROGRAM, Fabric, eventually, flowfabric

AGENT = "west-agent"
IN_MEMORY = ("/run/flowfabric-tables/table-", "/dev/shm/flowfabric-")
# It has a /run and a /dev/shm of its own, which go with it.
OWN_MEMORY = "mount -t tmpfs none /run && mount -t tmpfs none /dev/shm"
CONTAINER = ["unshare", "--mount", "sh", "-c", f'{OWN_MEMORY} && exec "$@"', "sh"]

pytestmark = pytest.mark.skipif(
    Path("/proc/self/ns/pid").readlink().name != "pid:[4026531836]",
    reason="no table moves within a container",
)


@pytest.fixture
def table(files: Fabric) -> Iterator[Path]:
    image, state = files.folder / "image", files.folder / "west-state"
    state.mkdir(exist_ok=True)
    script = f"truncate -s 200M {image}; mkfs.ext4 -q {image}; mount -o loop {image} {state}"
    subprocess.run(["sh", "-ec", script], check=True)
    files.start_all()
    yield state / "table"
    files.kill(*files.processes)
    subprocess.run(["umount", "--lazy", state], check=True)


def start_in_a_container(fabric: Fabric) -> None:
    fabric.spawn(AGENT, CONTAINER, [PROGRAM, "agent", "--config", fabric.file(AGENT)])


def restart_blank_in_a_container(fabric: Fabric) -> None:
    fabric.kill(AGENT)
    flowfabric("agent", "--leave", "--config", fabric.file(AGENT))
    start_in_a_container(fabric)
    eventually(lambda: fabric.status(AGENT)["ready"])


def assert_keeps(fabric: Fabric, before: dict, port: int) -> None:
    after = eventually(lambda: fabric.status(AGENT))
    assert (after["self"], after["holds"]) == (before["self"], before["holds"])
    assert fabric.play(port)[0] == "west"


def test_a_container_keeps_it_on_the_disk_and_the_machine_moves_it_whole(files: Fabric, table: Path) -> None:
    """The table of an earlier release lies there too. No watermark has followed this one."""
    restart_blank_in_a_container(files)
    port = eventually(lambda: files.player_of("west"))
    before = files.status(AGENT)
    files.kill(AGENT)
    start_in_a_container(files)
    assert_keeps(files, before, port)
    assert not table.is_symlink()
    for _ in range(2):
        files.restart(AGENT)
        assert_keeps(files, before, port)
        assert str(table.readlink()).startswith(IN_MEMORY)


def start_as_a_login_user(fabric: Fabric) -> None:
    rights = "+dac_override,+chown,+fowner"
    user = ["setpriv", "--reuid=1234", f"--inh-caps={rights}", f"--ambient-caps={rights}"]
    fabric.spawn(AGENT, user, [PROGRAM, "agent", "--config", fabric.file(AGENT)])


def test_a_frozen_disk_holds_nobody_up(files: Fabric, table: Path) -> None:
    play_while_frozen(files, table)


@pytest.mark.parametrize("start", [start_in_a_container, start_as_a_login_user])
def test_nor_does_it_if_the_table_must_stay_there(
    files: Fabric, table: Path, start: Callable[[Fabric], None]
) -> None:
    """systemd removes a login user's files in /dev/shm at a logout."""
    files.kill(AGENT)
    flowfabric("agent", "--leave", "--config", files.file(AGENT))
    table.readlink().unlink()
    start(files)
    eventually(lambda: files.status(AGENT)["ready"])
    assert not table.is_symlink()
    newcomer = play_while_frozen(files, table)
    for _ in range(2):  # The write that was held up, and then the changes since.
        header = read_header(table)
        eventually(lambda header=header: read_header(table) != header)
    before = files.status(AGENT)
    files.kill(AGENT)
    start(files)
    assert_keeps(files, before, newcomer)


def read_header(table: Path) -> bytes:
    with table.open("rb") as file:
        return file.read(64)


def play_while_frozen(files: Fabric, table: Path) -> int:
    """Returns the port of a player who has come meanwhile."""
    port = eventually(lambda: files.player_of("west"))
    subprocess.run(["fsfreeze", "--freeze", table.parent], check=True)
    try:
        time.sleep(2)
        assert not files.status("west-forwarder")["dead_nodes"]
        assert files.play(port)[0] == "west"
        return files.player_of("west")
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", table.parent], check=True)


def test_a_copy_of_the_folder_starts_no_second_agent_on_it(files: Fabric, table: Path) -> None:
    port = files.player_of("west")
    shutil.copy(files.file(AGENT), files.file("copy-agent"))
    subprocess.run(["cp", "-a", table.parent, files.folder / "copy-state"], check=True)
    files.edit("copy-agent", "west-state", "copy-state")
    files.edit("copy-agent", ".2:701", ".7:701")
    for words in ([], ["--leave"]):
        said = flowfabric("agent", *words, "--config", files.file("copy-agent"), status=1)
        assert "another agent is using" in said
    assert files.play(port)[0] == "west"


@pytest.mark.parametrize("is_taken", [False, True])
def test_after_a_reboot_its_link_is_replaced(files: Fabric, table: Path, is_taken: bool) -> None:
    """Another user may have made a file of that name."""
    before = files.status(AGENT)["self"]["id"]
    files.kill(AGENT)
    old = table.readlink()
    if is_taken:
        os.chown(old, 65534, 65534)
    else:
        old.unlink()
    files.start(AGENT)
    assert eventually(lambda: files.status(AGENT))["self"]["id"] != before
    assert table.readlink() != old
    assert f"{old} has gone" in files.log(AGENT)


def test_a_login_users_table_stays_on_the_disk(files: Fabric, table: Path) -> None:
    """systemd removes such a user's files in /dev/shm at a logout."""
    files.kill(AGENT)
    table.unlink()
    start_as_a_login_user(files)
    eventually(lambda: files.status(AGENT))
    assert table.stat().st_uid == 1234
    assert not table.is_symlink()


def own_files_in_memory(fabric: Fabric) -> set[Path]:
    maps = Path(f"/proc/{fabric.processes[AGENT].pid}/maps").read_text()
    return {Path(word) for word in maps.split() if word.startswith(IN_MEMORY)}


def test_an_agent_puts_back_what_is_cleared_out_of_dev_shm(files: Fabric, table: Path) -> None:
    for path in own_files_in_memory(files):
        path.unlink()
    eventually(lambda: "has put them back" in files.log(AGENT))
    eventually(lambda: all(path.exists() for path in own_files_in_memory(files)))
    port = eventually(lambda: files.player_of("west"))
    before = files.status(AGENT)
    files.restart(AGENT)
    assert_keeps(files, before, port)
    assert read_header(table)[18:20] == bytes(2), "the table is in doubt"


class TableLostError(AssertionError):
    pass


@contextlib.contextmanager
def on_a_machine_of_its_own(fabric: Fabric, size_of_run: str) -> Iterator[Callable[[str], None]]:
    """Yields what kills the agent, runs a script on its machine, and starts it again.

    The machine is a mount namespace, whose first process seems to have the same /run and /dev/shm.
    """
    script = f"""{OWN_MEMORY}; cp /proc/self/mountinfo /run/first; mount --bind /run/first /proc/1/mountinfo
        mount -o remount,size={size_of_run} /run; echo; exec cat"""
    pipe = subprocess.PIPE
    with subprocess.Popen(["unshare", "--mount", "sh", "-ec", script], stdin=pipe, stdout=pipe) as machine:
        assert machine.stdout is not None
        assert machine.stdout.readline()
        there = ["nsenter", f"--mount=/proc/{machine.pid}/ns/mnt"]

        def restart(meanwhile: str) -> None:
            fabric.kill(AGENT)
            subprocess.run([*there, "sh", "-ec", meanwhile], check=True)
            fabric.spawn(AGENT, there, [PROGRAM, "agent", "--config", fabric.file(AGENT)])
            eventually(lambda: fabric.status(AGENT)["ready"])

        fabric.kill(AGENT)
        flowfabric("agent", "--leave", "--config", fabric.file(AGENT))
        (fabric.folder / "west-state" / "table").readlink().unlink()
        fabric.spawn(AGENT, there, [PROGRAM, "agent", "--config", fabric.file(AGENT)])
        eventually(lambda: fabric.status(AGENT)["ready"])
        yield restart


def clear_dev_shm_between_two_agents(fabric: Fabric, size_of_run: str) -> None:
    with on_a_machine_of_its_own(fabric, size_of_run) as restart:
        port = eventually(lambda: fabric.player_of("west"))
        before = fabric.status(AGENT)
        for meanwhile in ("true", "find /dev/shm -mindepth 1 -delete"):
            restart(meanwhile)
            if meanwhile != "true" and fabric.status(AGENT)["self"] != before["self"]:
                raise TableLostError
            assert_keeps(fabric, before, port)


@pytest.mark.usefixtures("table")
def test_a_table_outlives_a_clearing_of_dev_shm_between_two_agents(files: Fabric) -> None:
    clear_dev_shm_between_two_agents(files, "4G")


@pytest.mark.xfail(strict=True, raises=TableLostError)
@pytest.mark.usefixtures("table")
def test_known_issue_so_does_one_that_has_no_room_in_run(files: Fabric) -> None:
    clear_dev_shm_between_two_agents(files, "64k")


def test_one_that_is_removed_under_its_agent_is_put_back_in_run(files: Fabric, table: Path) -> None:
    with on_a_machine_of_its_own(files, "64k") as restart:
        port = eventually(lambda: files.player_of("west"))
        before = files.status(AGENT)
        for script in (
            "mount -o remount,size=4G /run; find /dev/shm -mindepth 1 -delete",
            "mv /run/flowfabric-tables /run/old; rm -r /run/old",
        ):
            place = table.readlink()
            there = ["nsenter", f"--mount=/proc/{files.processes[AGENT].pid}/ns/mnt"]
            count = files.log(AGENT).count("has put them back")
            subprocess.run([*there, "sh", "-ec", script], check=True)
            eventually(lambda place=place: table.readlink() != place)
            eventually(lambda count=count: files.log(AGENT).count("has put them back") > count)
            restart("true")
            assert_keeps(files, before, port)
            assert table.readlink().parent == Path("/run/flowfabric-tables")


def test_one_that_is_in_dev_shm_already_opens_there(files: Fabric, table: Path) -> None:
    """As every moved table of 0.5.1 is."""
    with on_a_machine_of_its_own(files, "64k") as restart:
        port = eventually(lambda: files.player_of("west"))
        before = files.status(AGENT)
        restart("mount -o remount,size=4G /run")
        assert_keeps(files, before, port)
        assert table.readlink().parent == Path("/dev/shm")
