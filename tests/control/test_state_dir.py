"""A table serves only the host that made it, and `--leave` ends only that host."""

import fcntl
import json
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

import pytest
from etcd_link import behind_a_link
from loopback_fabric import PROGRAM, Fabric, endpoint, eventually, flowfabric

AGENT = "west-agent"


def refusal(fabric: Fabric, node: str) -> str:
    done = subprocess.run(
        [PROGRAM, "agent", "--config", fabric.file(node)], capture_output=True, text=True, timeout=20
    )
    assert done.returncode == 2, done.stderr
    return done.stderr


def leave(fabric: Fabric, node: str = AGENT, status: int = 0) -> str:
    return flowfabric("agent", "--leave", "--config", fabric.file(node), status=status)


def hosts(fabric: Fabric) -> list[str]:
    return sorted(row["name"].rpartition("/")[0] for row in fabric.ask("backend", "list"))


@pytest.mark.parametrize("has_owner", [True, False])
@pytest.mark.parametrize(
    ("old", "new", "problem"),
    [
        (".2:701", ".7:701", "may be a copy"),
        (":701", ":711", "may be a copy"),
        ('"host0"', '"host1"', "is that of west/host0"),
        ('site = "west"', 'site = "east"', "is that of west/host0"),
    ],
)
def test_a_copy_of_a_live_table_is_refused_and_leaves_alone(
    fabric: Fabric, old: str, new: str, problem: str, has_owner: bool
) -> None:
    port = fabric.player_of("west")
    before = fabric.status(AGENT)["self"]
    shutil.copy(fabric.file(AGENT), fabric.file("copy-agent"))
    subprocess.run(["cp", "-r", fabric.folder / "west-state", fabric.folder / "copy-state"], check=True)
    if not has_owner:
        (fabric.folder / "copy-state/owner.json").unlink()
    fabric.edit("copy-agent", "west-state", "copy-state")
    fabric.edit("copy-agent", old, new)
    if "may be a copy" not in problem:
        fabric.edit("copy-agent", ".2:701", ".7:701")
    assert problem in refusal(fabric, "copy-agent")
    leave(fabric, "copy-agent")
    assert len(hosts(fabric)) == 3
    assert fabric.status(AGENT)["self"] == before
    assert fabric.play(port)[0] == "west"


def save_state(fabric: Fabric) -> tuple[Path, Path]:
    state, saved = fabric.folder / "west-state", fabric.folder / "saved"
    subprocess.run(["cp", "-a", state, saved], check=True)
    return state, saved


class OldTableTakenForCurrentError(AssertionError):
    pass


def start_in_a_container(fabric: Fabric, options: str = "rw") -> None:
    """It has a /dev/shm of its own, which goes with it."""
    script = f'mount -t tmpfs -o {options} none /dev/shm && (echo >/dev/shm/other || true) && exec "$@"'
    contained = ["unshare", "--mount", "sh", "-c", script, "sh"]
    fabric.spawn(AGENT, contained, [PROGRAM, "agent", "--config", fabric.file(AGENT)])


def await_a_heard_beat(fabric: Fabric) -> None:
    """The table's fence is 90 s after the last heartbeat that the monitors have answered."""

    def answered_s() -> float:
        with (fabric.folder / "west-state/table").open("rb") as table:
            return int(struct.unpack_from("=q", table.read(48), 40)[0]) / 1e6 - 90

    soon_s = time.clock_gettime(time.CLOCK_BOOTTIME) + 0.01
    eventually(lambda: answered_s() > soon_s)


def expect_a_new_id_after(
    fabric: Fabric, restore: str, is_contained: bool = False, lacks_a_beat: bool = False
) -> None:
    """Under its old id the host would deny its player, whose tuple would then be free for another server."""
    save_state(fabric)
    fabric.player_of("west")
    before = fabric.status(AGENT)["self"]["id"]
    if lacks_a_beat:
        await_a_heard_beat(fabric)
    fabric.kill(AGENT)
    subprocess.run(restore, shell=True, cwd=fabric.folder, check=True)
    if is_contained:
        start_in_a_container(fabric)
    else:
        fabric.start(AGENT)
    if eventually(lambda: fabric.status(AGENT))["self"]["id"] == before:
        raise OldTableTakenForCurrentError


@pytest.mark.parametrize("command", ["mv", "cp -a"])
def test_an_older_copy_that_is_put_back_starts_afresh(fabric: Fabric, command: str) -> None:
    expect_a_new_id_after(fabric, f"rm -r west-state; {command} saved west-state")
    eventually(lambda: fabric.status(AGENT)["ready"])
    eventually(lambda: "is a copy" in fabric.log(AGENT))


@pytest.mark.parametrize("names", ["table", "{table,owner.json}"])
def test_an_older_table_that_is_written_over_the_file_starts_afresh(fabric: Fabric, names: str) -> None:
    expect_a_new_id_after(fabric, f"bash -c 'cp saved/{names} west-state/'")


def test_an_older_copy_with_no_owner_as_of_0_3_0_starts_afresh(fabric: Fabric) -> None:
    expect_a_new_id_after(fabric, "rm -r west-state saved/owner.json saved/identity; cp -a saved west-state")


@pytest.mark.parametrize("options", ["rw", "ro", "nr_inodes=1", "size=1"])
def test_an_agent_in_a_container_keeps_its_players(fabric: Fabric, options: str) -> None:
    fabric.kill(AGENT)
    leave(fabric)
    start_in_a_container(fabric, options)
    eventually(lambda: fabric.status(AGENT)["ready"])
    port = eventually(lambda: fabric.player_of("west"))
    before = fabric.status(AGENT)["self"]
    for _ in range(2):
        fabric.kill(AGENT)
        start_in_a_container(fabric, options)
        after = eventually(lambda: fabric.status(AGENT))
        assert after["self"] == before
        assert after["holds"] > 0
        assert fabric.play(port)[0] == "west"


def test_an_older_copy_in_another_file_starts_afresh_in_a_container(fabric: Fabric) -> None:
    expect_a_new_id_after(fabric, "rm -r west-state; mv saved west-state", is_contained=True)


def test_an_older_table_in_the_same_file_starts_afresh_in_a_container(fabric: Fabric) -> None:
    """Only a later heartbeat can show that the copy is old."""
    west = fabric.status(AGENT)["self"]["id"]
    expect_a_new_id_after(fabric, "cp saved/table west-state/", is_contained=True, lacks_a_beat=True)
    assert fabric.stored(f"retired/{west}"), "it was forgotten on the word of an empty table"


def test_leaving_with_an_empty_table_and_no_watermark_forgets_nobody(fabric: Fabric) -> None:
    state, saved = save_state(fabric)
    fabric.player_of("west")
    west = fabric.status(AGENT)["self"]["id"]
    fabric.kill(AGENT)
    subprocess.run(["cp", saved / "table", state], check=True)
    script = f"mount -t tmpfs none /dev/shm; {PROGRAM} agent --leave --config {fabric.file(AGENT)}"
    subprocess.run(["unshare", "--mount", "sh", "-ec", script], check=True)
    assert fabric.stored(f"retired/{west}")


def test_leaving_with_an_older_and_empty_table_forgets_nobody(fabric: Fabric) -> None:
    state, saved = save_state(fabric)
    fabric.player_of("west")
    west = fabric.status(AGENT)["self"]["id"]
    fabric.kill(AGENT)
    subprocess.run(["cp", saved / "table", state], check=True)
    leave(fabric)
    assert fabric.stored(f"retired/{west}")


def test_an_agent_ends_if_an_older_table_is_written_over_its_own(fabric: Fabric) -> None:
    state, saved = save_state(fabric)
    fabric.player_of("west")
    before = fabric.status(AGENT)["self"]["id"]
    subprocess.run(["dd", f"if={saved}/table", f"of={state}/table", "bs=1M", "conv=notrunc"], check=True)
    assert fabric.processes[AGENT].wait(timeout=20) == 1
    fabric.start(AGENT)
    assert eventually(lambda: fabric.status(AGENT))["self"]["id"] != before


def test_the_latest_table_is_kept_though_its_file_has_another_number(fabric: Fabric) -> None:
    """As on a file system that numbers its files anew at each mount."""
    fabric.player_of("west")
    before = fabric.status(AGENT)
    fabric.kill(AGENT)
    subprocess.run("cp table next; mv next table", shell=True, cwd=fabric.folder / "west-state", check=True)
    fabric.start(AGENT)
    after = eventually(lambda: fabric.status(AGENT))
    assert (after["self"], after["holds"]) == (before["self"], before["holds"])


def test_a_moved_table_that_the_operator_vouches_for_opens_without_etcd(fabric: Fabric) -> None:
    fabric.player_of("west")
    before = fabric.status(AGENT)
    fabric.kill(AGENT, "etcd")
    _, saved = save_state(fabric)
    (saved / "owner.json").write_text("")
    fabric.edit(AGENT, "west-state", "saved")
    fabric.start(AGENT)
    after = eventually(lambda: fabric.status(AGENT))
    assert (after["self"], after["holds"]) == (before["self"], before["holds"])


def watermark_of(fabric: Fabric) -> Path:
    maps = Path(f"/proc/{fabric.processes[AGENT].pid}/maps").read_text()
    return Path(next(word for word in maps.split() if "flowfabric-witness-" in word))


@pytest.mark.parametrize("restarted", [[], ["west-forwarder"]])
def test_a_backup_that_has_the_watermark_too_starts_afresh(fabric: Fabric, restarted: list[str]) -> None:
    before = fabric.status(AGENT)["self"]["id"]
    backup = fabric.folder / "backup.tar"
    fabric.processes[AGENT].send_signal(signal.SIGSTOP)
    subprocess.run(["tar", "-cSPf", backup, watermark_of(fabric), fabric.folder / "west-state"], check=True)
    fabric.processes[AGENT].send_signal(signal.SIGCONT)
    eventually(lambda: fabric.player_of("west"))
    await_a_heard_beat(fabric)
    fabric.kill(AGENT, *restarted)
    subprocess.run(["tar", "-xPf", backup], check=True)
    for node in (AGENT, *restarted):
        fabric.start(node)
    eventually(lambda: fabric.status(AGENT)["self"]["id"] != before)


def test_only_a_watermark_that_was_never_restored_frees_a_table_from_doubt(fabric: Fabric) -> None:
    """If every forwarder has restarted too, nothing else keeps an older copy from freeing UDP flows."""

    def is_doubted_after_start() -> bool:
        fabric.start(AGENT)
        eventually(lambda: fabric.status(AGENT)["ready"])
        with (fabric.folder / "west-state/table").open("rb") as table:
            return bool(struct.unpack_from("=H", table.read(20), 18)[0])

    watermark = watermark_of(fabric)
    for _ in range(2):
        fabric.kill(AGENT)
        assert not is_doubted_after_start()
    fabric.kill(AGENT)
    watermark.write_bytes(watermark.read_bytes())
    assert is_doubted_after_start()


@pytest.mark.parametrize("lock", [fcntl.LOCK_UN, fcntl.LOCK_SH], ids=["unlocked", "locked"])
def test_a_move_that_is_rolled_back_starts_afresh(fabric: Fabric, lock: int) -> None:
    """A reader of /proc can keep a dead agent's lock on its watermark."""
    before = fabric.status(AGENT)["self"]["id"]
    fabric.kill(AGENT)
    _, saved = save_state(fabric)
    (saved / "owner.json").write_text("")
    fabric.edit(AGENT, '"west-state"', '"saved"')
    fabric.start(AGENT)
    eventually(lambda: fabric.status(AGENT)["ready"])
    fabric.player_of("west")
    assert fabric.status(AGENT)["self"]["id"] == before
    fabric.edit(AGENT, '"saved"', '"west-state"')
    with watermark_of(fabric).open() as watermark:
        fcntl.flock(watermark, lock)
        fabric.restart(AGENT)
        assert eventually(lambda: fabric.status(AGENT))["self"]["id"] != before
    eventually(lambda: "a copy of it has been in use" in fabric.log(AGENT))


def test_a_table_whose_holds_are_zeroed_starts_afresh(fabric: Fabric) -> None:
    fabric.player_of("west")
    before = fabric.status(AGENT)["self"]["id"]
    fabric.kill(AGENT)
    with (fabric.folder / "west-state/table").open("r+b") as table:
        table.seek(4096)
        table.write(bytes(64 * 4096))
    fabric.start(AGENT)
    eventually(lambda: fabric.status(AGENT)["self"]["id"] != before)


def test_a_table_with_no_owner_waits_for_etcd(fabric: Fabric) -> None:
    fabric.processes["etcd"].send_signal(signal.SIGSTOP)
    (fabric.folder / "west-state/owner.json").unlink()
    fabric.restart(AGENT)
    time.sleep(0.5)
    assert "kept table" not in fabric.log(AGENT)
    fabric.processes["etcd"].send_signal(signal.SIGCONT)
    eventually(lambda: "kept table" in fabric.log(AGENT))


def test_leaving_with_a_foreign_table_of_0_3_0_forgets_nobody(fabric: Fabric) -> None:
    """Its id is that of a retired host here, whose players have yet to be waited out."""
    fabric.player_of("east")
    east = fabric.status("east-agent")["self"]["id"]
    fabric.kill(AGENT, "east-agent")
    leave(fabric, "east-agent")
    (fabric.folder / "west-state/owner.json").unlink()
    with (fabric.folder / "west-state/table").open("r+b") as table:
        header = table.read(16)
        table.write(bytes(64 * 4096))  # It holds nothing.
        table.seek(0)
        table.write(header[:12] + struct.pack("=II", east, 4096))
    leave(fabric)
    assert fabric.stored(f"retired/{east}")


def test_a_renamed_host_keeps_its_table_until_it_leaves(fabric: Fabric) -> None:
    port = fabric.player_of("west")
    for last in (False, True):
        fabric.kill(AGENT)
        fabric.edit(AGENT, '"host0"', '"host1"')
        assert "put that site and name back" in refusal(fabric, AGENT)
        if not last:
            fabric.edit(AGENT, '"host1"', '"host0"')
            fabric.start(AGENT)
            assert fabric.play(port)[0] == "west"
    leave(fabric)
    fabric.start(AGENT)
    eventually(lambda: hosts(fabric) == ["central/host0", "east/host0", "west/host1"])


def test_a_host_keeps_its_players_at_a_new_address(fabric: Fabric) -> None:
    port = fabric.player_of("west")
    fabric.edit(AGENT, ".2:7010", ".7:7110")
    fabric.restart(AGENT)
    assert eventually(lambda: fabric.status(AGENT))["holds"] > 0
    assert fabric.play(port)[0] == "west"


def test_a_host_keeps_its_address_and_its_players_until_etcd_can_record_a_move(fabric: Fabric) -> None:
    port = fabric.player_of("west")
    fabric.kill("etcd")
    fabric.edit(AGENT, ".2:7010", ".7:7110")
    fabric.restart(AGENT)
    time.sleep(3)
    assert fabric.status("west-forwarder")["dead_nodes"] == []
    assert fabric.play(port)[0] == "west"
    assert "restart it when etcd works" in fabric.log(AGENT)
    fabric.start_etcd()
    eventually(lambda: hosts(fabric))
    fabric.restart(AGENT)
    eventually(lambda: b".7:7110" in b"".join(fabric.stored().values()))
    assert fabric.play(port)[0] == "west"


@pytest.mark.parametrize("trouble", ["stray", "marked"])
def test_nor_does_it_move_on_the_word_of_an_etcd_that_the_others_do_not_follow(
    fabric: Fabric, trouble: str
) -> None:
    port = fabric.player_of("west")
    record = fabric.stored("fabric")["/flowfabric/fabric"].decode()
    other = Fabric(fabric.folder / "other")
    try:
        other.start_etcd()
        eventually(lambda: subprocess.call(["etcdctl", "--endpoints", other.etcd, "get", "any"]) == 0)
        put = ["etcdctl", "--endpoints", other.etcd, "put"]
        if trouble == "stray":
            subprocess.check_call([*put, "/flowfabric/cluster", '"1"'])
        else:
            record = json.dumps(json.loads(record) | {"history_lost": True})
        subprocess.check_call([*put, "/flowfabric/fabric", record])
        fabric.edit(AGENT, fabric.etcd, other.etcd)
        fabric.edit(AGENT, ".2:7010", ".7:7110")
        fabric.restart(AGENT)
        time.sleep(3)
        assert fabric.status("west-forwarder")["dead_nodes"] == []
        assert fabric.play(port)[0] == "west"
        assert "restart it when etcd works" in fabric.log(AGENT)
    finally:
        other.close()


def test_a_host_moves_with_its_players_however_long_etcd_takes_to_record_it(fabric: Fabric) -> None:
    port = fabric.player_of("west")
    former = endpoint(fabric.config(AGENT)["node"]["address"])
    may_write = threading.Event()

    def hold_up_writes(request: bytes) -> None:
        if b"request_put" in request:
            may_write.wait()

    behind_a_link(fabric, AGENT).on_request = hold_up_writes
    fabric.edit(AGENT, ".2:7010", ".7:7110")
    fabric.restart(AGENT)
    time.sleep(3)
    assert fabric.status("west-forwarder")["dead_nodes"] == []
    assert fabric.play(port)[0] == "west"
    may_write.set()
    eventually(lambda: b".7:7110" in b"".join(fabric.stored().values()))
    with socket.socket(type=socket.SOCK_DGRAM) as next_user:
        eventually(lambda: next_user.bind(former) is None)
    assert fabric.status("west-forwarder")["dead_nodes"] == []
    assert fabric.play(port)[0] == "west"


def test_a_moved_agent_may_restart_or_move_on_before_etcd_has_its_address(fabric: Fabric) -> None:
    port = fabric.player_of("west")
    may_write = threading.Event()

    def hold_up_writes(request: bytes) -> None:
        if b"request_put" in request:
            may_write.wait()

    behind_a_link(fabric, AGENT).on_request = hold_up_writes
    fabric.edit(AGENT, ".2:7010", ".7:7110")
    fabric.restart(AGENT)
    time.sleep(3)
    assert fabric.status("west-forwarder")["dead_nodes"] == []
    for address in (".7:7110", ".7:7120"):
        fabric.edit(AGENT, ".7:7110", address)
        fabric.restart(AGENT)
        time.sleep(2)
        assert fabric.status("west-forwarder")["dead_nodes"] == []
        assert fabric.play(port)[0] == "west"
    may_write.set()
    eventually(lambda: not (fabric.folder / "west-state/former_address").exists())
    assert fabric.status("west-forwarder")["dead_nodes"] == []


def test_a_host_moves_with_its_players_though_the_first_member_of_etcd_is_dark(fabric: Fabric) -> None:
    port = fabric.player_of("west")
    with socket.create_server((f"{fabric.net}.9", 7032)):  # It never answers.
        fabric.edit(
            AGENT, f'"{fabric.etcd}"', f'"http://{fabric.net}.9:7032", "{fabric.etcd}", "{fabric.etcd}/"'
        )
        fabric.edit(AGENT, ".2:7010", ".7:7110")
        fabric.restart(AGENT)
        time.sleep(3)
        assert b".7:7110" in b"".join(fabric.stored().values())
        assert fabric.status("west-forwarder")["dead_nodes"] == []
        assert fabric.play(port)[0] == "west"


def test_a_table_with_no_owner_as_of_0_3_0_opens_whole_and_gets_one(fabric: Fabric) -> None:
    port = fabric.player_of("west")
    before = fabric.status(AGENT)
    fabric.kill(AGENT)
    for path in (fabric.folder / "west-state").iterdir():
        if path.name not in {"table", "boot_id", "backends"}:
            path.unlink()
    fabric.start(AGENT)
    after = eventually(lambda: fabric.status(AGENT))
    assert (after["self"], after["holds"]) == (before["self"], before["holds"])
    assert fabric.play(port)[0] == "west"
    fabric.kill(AGENT)
    fabric.edit(AGENT, '"host0"', '"host1"')
    assert "is that of west/host0" in refusal(fabric, AGENT)


def test_another_fabrics_table_is_refused_by_name(fabric: Fabric) -> None:
    fabric.kill(AGENT)
    flowfabric("key", "new", fabric.folder / "other.key")
    fabric.edit(AGENT, '"fabric.key"', '"other.key"')
    assert "is another fabric's" in refusal(fabric, AGENT)


@pytest.mark.parametrize("lost", ["boot_id", "table"])
def test_leaving_ends_the_drain_whatever_is_left_of_the_table(fabric: Fabric, lost: str) -> None:
    fabric.run("backend", "drain", "west/host0")
    fabric.kill(AGENT)
    (fabric.folder / "west-state" / lost).write_text("something else")
    leave(fabric)
    assert fabric.stored("host/west/") == {}
    fabric.start(AGENT)
    eventually(lambda: fabric.status(AGENT)["ready"])
    assert not fabric.status(AGENT)["draining"]


def test_a_running_agent_is_not_retired_from_another_folder(fabric: Fabric) -> None:
    fabric.edit(AGENT, "west-state", "other-state")
    assert "still runs" in leave(fabric, status=1)
    assert len(hosts(fabric)) == 3


def test_a_file_that_is_copied_to_another_machine_retires_nobody(fabric: Fabric) -> None:
    """The host is only written into etcd, with an address that this machine lacks. Nothing is sent there."""
    fabric.kill(*fabric.nodes)
    key = "/flowfabric/host/west/host0/life"
    own = fabric.config(AGENT)["node"]["address"]
    moved = fabric.stored()[key].decode().replace(own, "203.0.113.77:7010")
    subprocess.run(["etcdctl", "--endpoints", fabric.etcd, "put", key, moved], check=True)
    fabric.edit(AGENT, own, "203.0.113.77:7010")
    assert "on another machine" in leave(fabric, status=1)
    assert key in fabric.stored()


def test_a_start_that_cannot_bind_leaves_the_table_to_the_right_file(fabric: Fabric) -> None:
    port = fabric.player_of("west")
    fabric.kill(AGENT)
    right = fabric.file(AGENT).read_text()
    fabric.edit(
        AGENT, fabric.config(AGENT)["node"]["address"], fabric.config("east-agent")["node"]["address"]
    )
    assert "cannot listen" in flowfabric("agent", "--config", fabric.file(AGENT), status=1)
    fabric.file(AGENT).write_text(right)
    fabric.start(AGENT)
    assert eventually(lambda: fabric.status(AGENT))["holds"] > 0
    assert fabric.play(port)[0] == "west"


def test_an_agent_restarts_though_it_cannot_write_in_state_dir(fabric: Fabric) -> None:
    """A limit of 0 on the size of files stands for a full disk, once the table has its size."""
    port = fabric.player_of("west")
    fabric.kill(AGENT)
    (fabric.folder / "west-state/owner.json").unlink()
    limited = ["sh", "-c", 'trap "" XFSZ; exec prlimit --fsize=0 "$@" 2>/dev/null', "sh"]
    fabric.spawn(AGENT, limited, [PROGRAM, "agent", "--config", fabric.file(AGENT)])
    assert eventually(lambda: fabric.status(AGENT))["holds"] > 0
    assert not (fabric.folder / "west-state/owner.json").exists()
    assert fabric.play(port)[0] == "west"


@pytest.mark.parametrize("has_owner", [True, False])
def test_a_clone_that_leaves_takes_none_of_the_originals_claims(fabric: Fabric, has_owner: bool) -> None:
    """A clone of a machine has the original's inode numbers. A table of 0.3.0 has no owner."""
    assert fabric.post(AGENT, "/claim?ports=7777&ttl_s=0") == 200
    shutil.copy(fabric.file(AGENT), fabric.file("copy-agent"))
    copy = fabric.folder / "copy-state"
    subprocess.run(["cp", "-r", fabric.folder / "west-state", copy], check=True)
    owner = json.loads((copy / "owner.json").read_text())
    assert "inode" in owner
    (copy / "owner.json").write_text(json.dumps(owner | {"inode": (copy / "table").stat().st_ino}))
    if not has_owner:
        (copy / "owner.json").unlink()
    for old, new in ("west-state", "copy-state"), ('"host0"', '"host1"'), (".2:701", ".7:701"):
        fabric.edit("copy-agent", old, new)
    leave(fabric, "copy-agent")
    assert len(fabric.stored("claim/")) == 1


def test_an_agent_with_its_output_closed_keeps_its_table(fabric: Fabric) -> None:
    port = fabric.player_of("west")
    fabric.kill(AGENT)
    closed = ["sh", "-c", 'exec "$@" 2>&-', "sh"]
    fabric.spawn(AGENT, closed, [PROGRAM, "agent", "--config", fabric.file(AGENT)])
    time.sleep(1)
    fabric.restart(AGENT)
    assert eventually(lambda: fabric.status(AGENT))["holds"] > 0
    assert fabric.play(port)[0] == "west"


def test_an_agent_restarts_after_a_backend_was_added_on_a_full_disk(files: Fabric) -> None:
    state = files.folder / "west-state"
    state.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", state], check=True)
    try:
        files.start_all()
        port = files.player_of("west")
        assert subprocess.run(["cp", "/dev/zero", state / "filler"], capture_output=True).returncode == 1
        flowfabric("backend", "add", "match", "--config", files.file(AGENT))
        files.restart(AGENT)
        assert eventually(lambda: files.status(AGENT))["holds"] > 0
        assert files.play(port)[0] == "west"
        assert (state / "backends").read_text().endswith("match\n")
    finally:
        files.kill(*files.processes)
        subprocess.run(["umount", "--lazy", state], check=True)


def test_adding_a_backend_never_waits_for_the_disk(fabric: Fabric) -> None:
    """The list is written by the thread that carries the packets."""
    fabric.kill(AGENT)
    calls = fabric.folder / "calls"
    traced = [
        "strace",
        "-D",
        "-f",
        "-qq",
        "-y",
        "-e",
        "trace=fsync,fdatasync,write",
        "--seccomp-bpf",
        "-o",
        calls,
    ]
    fabric.spawn(AGENT, traced, [PROGRAM, "agent", "--config", fabric.file(AGENT)])
    eventually(lambda: fabric.status(AGENT)["ready"])
    before = len(calls.read_text())
    flowfabric("backend", "add", "match", "--config", fabric.file(AGENT))
    eventually(lambda: "west-state/backends" in calls.read_text()[before:])
    time.sleep(0.5)
    assert not [
        call for call in calls.read_text()[before:].splitlines() if "sync(" in call and "backends" in call
    ]
