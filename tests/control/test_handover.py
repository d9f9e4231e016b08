"""Planned restarts of real processes, as an operator and systemd would see them."""

import contextlib
import hashlib
import os
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from loopback_fabric import PROGRAM, Fabric, endpoint, eventually, flowfabric
from stalls import STRICT, stalls_so_far, watching_if_strict

NODES = ["west-forwarder", "west-agent"]


@pytest.fixture
def fabric(tmp_path):
    made = Fabric(tmp_path)
    yield made
    made.close()


def take_over(fabric, node, status):
    return flowfabric(node.split("-")[1], "--config", fabric.file(node), "--take-over", status=status)


def socket_name(fabric, node):
    return "\0flowfabric/" + fabric.config(node)["node"]["address"]


def signatures(fabric: Fabric, node: str, side: str, nonce: bytes) -> bytes:
    """As a list in a parcel."""
    key = bytes.fromhex(tomllib.loads((fabric.folder / "fabric.key").read_text())["key"])
    statement = f"flowfabric signature {side} at {socket_name(fabric, node)[1:]}: ".encode() + nonce
    return b"\x01\x20" + hashlib.blake2b(statement + key, digest_size=32).hexdigest()[:32].encode()


def receive_parcel(line: socket.socket) -> tuple[bytes, int]:
    """Its bytes, and the number of descriptors that came with them."""
    descriptors = socket.recv_fds(line, 1, 32)[1]
    content = os.pread(descriptors[-1], 1 << 20, 0)
    for descriptor in descriptors:
        os.close(descriptor)
    return content, len(descriptors) - 1


def call(fabric: Fabric, node: str) -> socket.socket:
    line = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    line.settimeout(30)
    line.connect(socket_name(fabric, node))
    return line


def sign_in(line: socket.socket, fabric: Fabric, node: str) -> tuple[bytes, int]:
    greeting, descriptors = receive_parcel(line)
    assert descriptors == 0
    send_parcel(line, signatures(fabric, node, "successor", greeting[-32:]) + b"\x01n")
    return receive_parcel(line)


@pytest.mark.parametrize("node", NODES)
def test_a_signal_starts_the_newly_installed_program_and_systemd_is_told(fabric, node):
    fabric.start_all()
    fabric.kill(node)
    program = shutil.copy(PROGRAM, fabric.folder / "flowfabric")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(f"\0{fabric.net}-notify")
        systemd.settimeout(30)
        command = [program, node.split("-")[1], "--config", fabric.file(node)]
        fabric.spawn(node, ["env", f"NOTIFY_SOCKET=@{fabric.net}-notify"], command)
        assert systemd.recv(100) == b"READY=1"
        eventually(lambda: fabric.status(node)["ready"])
        owners = [fabric.play(port) for port in range(5000, 5020)]
        before = fabric.status(node)
        Path(shutil.copy(PROGRAM, fabric.folder / "newer")).replace(program)

        fabric.processes[node].send_signal(signal.SIGUSR2)
        successor = int(systemd.recv(100).removeprefix(b"MAINPID="))
    try:
        assert fabric.processes[node].wait(30) == 0
        assert Path(f"/proc/{successor}/exe").samefile(program)
        assert eventually(lambda: fabric.status(node))["self"] == before["self"]
        assert [fabric.play(port) for port in range(5000, 5020)] == owners
    finally:
        os.kill(successor, signal.SIGKILL)


def test_the_successor_is_no_child_of_the_node_that_names_it_to_systemd(fabric) -> None:
    """systemd would kill such a one at the next stop. A frozen etcd holds the handover open."""
    fabric.start_all()
    node = NODES[-1]
    fabric.processes["etcd"].send_signal(signal.SIGSTOP)
    running = fabric.processes[node]
    running.send_signal(signal.SIGUSR2)

    def successors_parents() -> list[int]:
        lines = subprocess.check_output(["ps", "-ww", "-eo", "ppid,args"], text=True).splitlines()
        return [int(line.split()[0]) for line in lines if f"{fabric.file(node)} --take-over" in line]

    try:
        eventually(lambda: (parents := successors_parents()) and running.pid not in parents)
        assert running.poll() is None
    finally:
        fabric.kill(node)


def test_a_failed_handover_leaves_the_running_node_as_it_was(fabric):
    fabric.start_all()
    owner = fabric.play(5000)
    for node in NODES:
        text = fabric.file(node).read_text()
        fabric.file(node).write_text(text.replace('"west"', '"north"'))
        assert "sites: differs from the running node's" in take_over(fabric, node, status=2)
        fabric.file(node).write_text(text)
        eventually(lambda node=node: "has hung up" in fabric.log(node))

        # This successor asks for the state, and then hangs.
        with call(fabric, node) as line:
            sign_in(line, fabric, node)
            send_parcel(line, b"\xff\xff\x7f")
            eventually(lambda node=node: "did not confirm" in fabric.log(node))
            with pytest.raises((BrokenPipeError, ConnectionResetError)):
                send_parcel(line, b"")
        assert fabric.processes[node].poll() is None
    assert fabric.play(5000) == owner


def test_a_forwarder_keeps_its_route_while_it_waits_for_a_hung_successor(fabric: Fabric) -> None:
    """It announces as seldom as the wait is long, so one try may just miss that."""
    node = "west-forwarder"
    fabric.start_all()

    def announces_during_the_wait(phase_s: float) -> bool:
        time.sleep(phase_s)
        with call(fabric, node) as line, socket.socket(type=socket.SOCK_DGRAM) as router:
            sign_in(line, fabric, node)
            send_parcel(line, b"\xff\xff\x7f")
            receive_parcel(line)
            router.bind(endpoint(fabric.config(node)["routing"]["routers"][0]))
            router.settimeout(30)
            own = next(said for said in iter(lambda: router.recv(100), b"") if said.startswith(b"0 0 "))
            assert b"withdraw" not in own
            try:
                send_parcel(line, b"")  # It can be confirmed only while the wait lasts.
            except ConnectionError:
                return False
            return True

    assert any(announces_during_the_wait(turn / 25) for turn in range(10))


@pytest.mark.parametrize("node", NODES)
def test_a_successor_with_a_changed_service_takes_nothing_over(fabric: Fabric, node: str) -> None:
    fabric.start_all()
    fabric.edit(node, "[[service]]\n", '[[service]]\naffinity = "address"\n')
    fabric.spawn("successor", [PROGRAM, node.split("-")[1], "--config", fabric.file(node), "--take-over"])
    eventually(lambda: any(fabric.processes[one].poll() is not None for one in (node, "successor")))
    assert "affinity" in fabric.log("successor")
    assert fabric.processes[node].poll() is None
    eventually(lambda: fabric.status(node)["ready"])


def send_parcel(line, content):
    with os.fdopen(os.memfd_create("parcel"), "wb", buffering=0) as file:
        file.write(content)
        socket.send_fds(line, [b"\0"], [file.fileno()])


@pytest.mark.parametrize("node", NODES)
def test_an_unknown_format_is_refused_by_name(fabric, node):
    assert "no running node listens" in take_over(fabric, node, status=1)
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
        listener.bind(socket_name(fabric, node))
        listener.listen()
        listener.settimeout(30)
        command = [PROGRAM, node.split("-")[1], "--config", fabric.file(node), "--take-over"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as successor:
            with listener.accept()[0] as line:
                send_parcel(line, struct.pack("B", 99))
                assert "hands over in format version 99" in successor.stderr.read()
            assert successor.wait() == 1


def test_only_a_caller_with_the_key_gets_anything_and_nobody_gets_the_key(fabric: Fabric) -> None:
    fabric.start_all()
    secrets = tomllib.loads((fabric.folder / "fabric.key").read_text())
    key = bytes.fromhex(secrets["key"])
    as_varints = b"".join(bytes([byte, 1] if byte > 127 else [byte]) for byte in key)
    for node, other in (NODES, reversed(NODES)):
        for side, signer in (("successor", other), ("predecessor", node)):
            with call(fabric, node) as line:
                greeting, descriptors = receive_parcel(line)
                assert (len(greeting), descriptors) == (34, 0)
                send_parcel(line, signatures(fabric, signer, side, greeting[-32:]) + b"\x01n")
                assert receive_parcel(line) == (bytes(4), 0)

        # A caller that says nothing is in nobody's way.
        with call(fabric, node) as idle:
            receive_parcel(idle)
            with call(fabric, node) as line:
                welcome, descriptors = sign_in(line, fabric, node)
                assert descriptors > 0
                send_parcel(line, b"\xff\xff\x7f")
                seen = welcome + receive_parcel(line)[0]
        assert not any(form in seen for form in (key, as_varints, secrets["key"].encode()))


def test_a_successor_takes_nothing_from_a_listener_without_the_key(fabric: Fabric) -> None:
    fabric.start_all()
    node = "west-forwarder"
    with call(fabric, node) as line:
        greeting = receive_parcel(line)[0]
    with call(fabric, node) as line:
        recorded = sign_in(line, fabric, node)[0]
    fabric.kill(node)
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener, ThreadPoolExecutor() as pool:
        listener.bind(socket_name(fabric, node))
        listener.listen()
        listener.settimeout(30)
        outcome = pool.submit(take_over, fabric, node, 2)
        with listener.accept()[0] as line:
            send_parcel(line, greeting)
            receive_parcel(line)
            send_parcel(line, recorded)
            assert "is not the running node's key" in outcome.result()


@pytest.mark.parametrize("node", NODES)
def test_a_node_hands_over_though_a_stranger_has_taken_its_sockets_name(fabric: Fabric, node: str) -> None:
    with contextlib.ExitStack() as stack:
        for suffix, user in ("", 0), ("/0", 65534), ("/z", 65534):
            squatter = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
            squatter.bind(socket_name(fabric, node) + suffix)
            os.seteuid(user)
            squatter.listen()
            os.seteuid(0)
        fabric.start_all()
        owner = fabric.play(5000)
        for _ in range(2):
            predecessor = fabric.processes[node]
            fabric.spawn(node, [PROGRAM, node.split("-")[1], "--config", fabric.file(node), "--take-over"])
            stack.callback(predecessor.kill)
            assert predecessor.wait(30) == 0
        assert fabric.play(5000) == owner


def test_a_successor_that_fails_changes_nothing_in_state_dir(fabric: Fabric) -> None:
    fabric.start_all()
    port = fabric.player_of("west")
    (fabric.folder / "generation").write_text("1\n")
    fabric.edit("west-agent", "[agent]\n", '[agent]\nboot_id_file = "generation"\n')
    assert "takes a stop and a start" in take_over(fabric, "west-agent", status=2)
    assert fabric.status("west-agent")["holds"] > 0
    assert fabric.play(port)[0] == "west"


def test_a_successor_that_never_takes_over_registers_no_backend(fabric: Fabric) -> None:
    fabric.start_all()
    before = [row["name"] for row in fabric.ask("backend", "list")]
    file, address = fabric.file("west-agent"), f"{fabric.net}.9:7040"
    check = f'check = {{ kind = "http", address = "{address}", interval_ms = 9000, timeout_ms = 9000 }}\n'
    file.write_text(file.read_text() + '[[backend]]\nname = "never"\n' + check)
    with socket.create_server(endpoint(address)) as listener:
        listener.settimeout(30)
        fabric.spawn("successor", [PROGRAM, "agent", "--config", file, "--take-over"])
        with listener.accept()[0]:
            time.sleep(2)
            fabric.kill("successor")
    assert fabric.processes["west-agent"].poll() is None
    assert [row["name"] for row in fabric.ask("backend", "list")] == before


def test_a_successor_that_waits_for_etcd_lets_the_agent_restart(fabric: Fabric) -> None:
    fabric.start_all()
    port = fabric.player_of("west")
    fabric.kill("etcd")
    file = fabric.file("west-agent")
    text = file.read_text()
    file.write_text(text + '[[backend]]\nname = "never"\n')
    fabric.spawn("successor", [PROGRAM, "agent", "--config", file, "--take-over"])
    eventually(lambda: "etcd" in fabric.log("successor"))
    file.write_text(text)
    fabric.restart("west-agent")
    assert fabric.processes["successor"].wait(10) == 1
    assert eventually(lambda: fabric.status("west-agent"))["holds"] > 0
    assert fabric.play(port)[0] == "west"


@pytest.mark.parametrize("node", NODES)
def test_a_handover_undoes_no_reload(fabric: Fabric, node: str) -> None:
    fabric.start_all()
    key = fabric.folder / "fabric.key"
    fabric.processes["etcd"].send_signal(signal.SIGSTOP)
    fabric.spawn("successor", [PROGRAM, node.split("-")[1], "--config", fabric.file(node), "--take-over"])
    eventually(lambda: "etcd" in fabric.log("successor"))
    flowfabric("key", "rotate", "add", key)
    flowfabric("config", "reload", fabric.file(node))
    fabric.processes["etcd"].send_signal(signal.SIGCONT)
    eventually(lambda: any(fabric.processes[one].poll() is not None for one in (node, "successor")))
    assert eventually(lambda: fabric.status(node))["keys"] == flowfabric("key", "show", key).split()


def test_a_backend_with_a_slow_check_takes_players_throughout_a_handover(fabric: Fabric) -> None:
    def answer_slowly(listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as caller:
                    caller.recv(1000)
                    time.sleep(1)
                    with contextlib.suppress(OSError):
                        caller.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    node, address = "west-agent", f"{fabric.net}.9:7040"
    check = f'check = {{ kind = "http", address = "{address}", interval_ms = 5000, timeout_ms = 5000 }}\n'
    fabric.file(node).write_text(fabric.file(node).read_text() + check)
    with socket.create_server(endpoint(address)) as listener, watching_if_strict():
        threading.Thread(target=answer_slowly, args=[listener], daemon=True).start()
        fabric.start_all()
        eventually(lambda: fabric.status(node)["backends"][0]["healthy"])
        fabric.spawn("successor", [PROGRAM, "agent", "--config", fabric.file(node), "--take-over"])
        accepting = set()
        for _ in range(200):
            asked_at = time.monotonic()
            status = fabric.status("west-forwarder")
            # A stall of the machine takes any host out for a moment.
            may_have_stalled = not STRICT or stalls_so_far().explain_suspicion(asked_at, time.monotonic())
            if not (status["suspect_nodes"] and may_have_stalled):
                accepting.add(status["hosts_accepting"])
            time.sleep(0.015)
        assert fabric.processes[node].wait(30) == 0
        assert accepting == {3}
