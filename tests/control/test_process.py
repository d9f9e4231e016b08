"""What surrounds a node's process: its log, early signals, a power cut, a stranger at its port."""

import contextlib
import http.server
import os
import re
import select
import signal
import socket
import subprocess
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from loopback_fabric import DIRECT, PROGRAM, Fabric, endpoint, eventually, flowfabric

UNITS = Path(__file__).parents[2] / "packaging/systemd"


def full_pipe() -> tuple[int, int]:
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    with contextlib.suppress(BlockingIOError):
        while os.write(writer, bytes(4096)):
            pass
    os.set_blocking(writer, True)
    return reader, writer


def test_a_node_whose_log_nobody_reads_serves_and_stops(fabric: Fabric) -> None:
    port = fabric.player_of("west")
    reader, writer = full_pipe()
    with os.fdopen(reader), os.fdopen(writer, "w") as log:
        nodes = ["west-agent", "west-forwarder"]
        for node in nodes:
            fabric.kill(node)
            command = [PROGRAM, node.split("-")[1], "--config", fabric.file(node)]
            fabric.processes[node] = subprocess.Popen(command, stderr=log)
            eventually(lambda node=node: fabric.status(node)["ready"])
        fabric.kill("etcd")
        for node in nodes:
            eventually(lambda node=node: not fabric.status(node)["etcd_reachable"])
        assert fabric.play(port)[0] == "west"
        for node in nodes:
            fabric.processes[node].terminate()
            assert fabric.processes[node].wait(30) == 0


@pytest.mark.parametrize("role", ["forwarder", "agent"])
def test_systemd_sends_no_reload_that_could_kill_the_node(files: Fabric, role: str) -> None:
    assert "\nType=notify\n" in (UNITS / f"flowfabric-{role}.service").read_text()
    node = f"west-{role}"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(f"\0{files.net}-notify")
        systemd.settimeout(30)
        notified = ["env", f"NOTIFY_SOCKET=@{files.net}-notify"]
        files.spawn(node, notified, [PROGRAM, role, "--config", files.file(node)])
        assert systemd.recv(100) == b"READY=1"
    files.processes[node].send_signal(signal.SIGHUP)
    eventually(lambda: "reloaded" in files.log(node))
    assert files.processes[node].poll() is None


@pytest.mark.parametrize("role", ["forwarder", "agent"])
def test_a_node_that_cannot_open_its_port_tells_systemd_of_no_start(files: Fabric, role: str) -> None:
    node = f"west-{role}"
    with (
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd,
        socket.socket(type=socket.SOCK_DGRAM) as squatter,
    ):
        systemd.bind(f"\0{files.net}-notify")
        squatter.bind(endpoint(files.config(node)["node"]["address"]))
        notified = ["env", f"NOTIFY_SOCKET=@{files.net}-notify"]
        files.spawn(node, notified, [PROGRAM, role, "--config", files.file(node)])
        assert files.processes[node].wait(30) == 1
        assert not select.select([systemd], [], [], 0)[0]


def test_a_rotated_key_is_on_the_disk_with_its_name(files: Fabric) -> None:
    trace = files.folder / "trace"
    strace = ["strace", "-y", "-o", trace, "-e", "trace=fsync,/^rename"]
    subprocess.run([*strace, PROGRAM, "key", "rotate", "add", files.folder / "fabric.key"], check=True)
    folder = re.escape(str(files.folder))
    assert re.search(rf"fsync.*fabric\.key.*\nrename.*\nfsync\(\d+<{folder}>\) += 0", trace.read_text())


def test_whoever_has_an_absent_nodes_admin_port_gains_nothing_and_is_not_believed(fabric: Fabric) -> None:
    agent = "west-agent"
    answers = {path: fabric.get(agent, path) for path in ("/status", "/challenge")}
    others = fabric.get("east-agent", "/challenge")
    heard: list[tuple[str, str, str]] = []

    class Stranger(http.server.BaseHTTPRequestHandler):
        def answer(self) -> None:
            if credential := self.headers["Authorization"]:
                heard.append((self.command, self.path, credential))
            self.send_response(200 if answers.get(self.path, "done") else 404)
            self.end_headers()
            self.wfile.write(answers.get(self.path, "done").encode())

        do_GET = do_POST = answer  # noqa: N815

    fabric.kill(agent)
    with http.server.HTTPServer(endpoint(fabric.config(agent)["node"]["admin"]), Stranger) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for challenge in (answers["/challenge"], others, ""):
            answers["/challenge"] = challenge
            assert "is not the node" in flowfabric("config", "reload", fabric.file(agent), status=1)
            rows = {row["name"]: row["connections"] for row in fabric.ask("backend", "list")}
            assert rows["west/host0/game0"] is None
        server.shutdown()
    fabric.start(agent)
    eventually(lambda: fabric.status(agent))

    key = fabric.folder / "fabric.key"
    for kind in ([], ["--change"], ["--claim"]):
        assert flowfabric("key", "token", *kind, key).strip() not in str(heard)
    reloads = [credential for method, _, credential in heard if method == "POST"]
    assert len(reloads) == 2
    for node, credential in zip((agent, "east-agent"), reloads, strict=True):
        with pytest.raises(urllib.error.HTTPError, match="401"):
            DIRECT.open(
                urllib.request.Request(fabric.url(node, "/reload"), b"", {"Authorization": credential})
            )


def test_an_agent_stops_at_once_though_a_name_server_is_dark(fabric: Fabric) -> None:
    agent, resolver = "west-agent", fabric.folder / "resolv.conf"
    resolver.write_text(f"nameserver {fabric.net}.9\noptions timeout:30 attempts:1\n")
    fabric.kill(agent)
    fabric.edit(agent, f'["{fabric.etcd}"]', f'["http://etcd.test:7030", "{fabric.etcd}"]\ninsecure = true')
    with socket.socket(type=socket.SOCK_DGRAM) as name_server:
        name_server.bind((f"{fabric.net}.9", 53))
        name_server.settimeout(30)
        script = 'mount --bind "$0" /etc/resolv.conf && exec "$@"'
        asking_it = ["unshare", "--mount", "sh", "-c", script, resolver]
        fabric.spawn(agent, asking_it, [PROGRAM, "agent", "--config", fabric.file(agent)])
        assert b"etcd" in name_server.recv(1000)
        time.sleep(2)
        fabric.processes[agent].terminate()
        assert fabric.processes[agent].wait(5) == 0
