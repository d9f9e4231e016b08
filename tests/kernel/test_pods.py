"""An agent that follows pods, at a stand-in for Kubernetes's API server that can be busy."""

import contextlib
import itertools
import json
import os
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from echo_matches import Player, matches_lab
from harness import ECHO_PORT, PROGRAM, Lab, wait_until
from strict_host import HOST, UDP
from test_successors import assert_told, listen, play
from test_target_claimants import use_claimed_placement

ADDRESS = "flowfabric/address"
PAUSE_S = 2
WITH_ACCOUNT = """mount -t tmpfs none /var/run
mkdir -p /var/run/secrets/kubernetes.io
ln -s "$0" /var/run/secrets/kubernetes.io/serviceaccount
exec "$@"
"""


class Handler(BaseHTTPRequestHandler):
    server: "ApiServer"

    def log_message(self, *_: object) -> None:
        pass

    def answer(self, status: int, body: object) -> None:
        self.send_response(status)
        if status == 429:
            self.send_header("Retry-After", str(PAUSE_S))
        self.end_headers()
        self.wfile.write(json.dumps(body).encode() + b"\n")

    def is_put_off(self, kind: str) -> bool:
        if status := self.server.busy.get(kind):
            self.server.put_off.append(time.monotonic())
            self.answer(status, {})
        return bool(status)

    def do_GET(self) -> None:
        """A watch ends with an error at the next change, so that the agent lists again."""
        api, version = self.server, self.server.version
        is_for_pods = self.path.startswith("/api/v1/pods")
        if is_for_pods and self.is_put_off("watch" if "watch=" in self.path else "list"):
            return
        if "watch=" not in self.path:
            items = list(api.pods.values()) if is_for_pods else []
            self.answer(200, {"items": items, "metadata": {"resourceVersion": str(version)}})
            return
        self.answer(200, {"type": "BOOKMARK", "object": {"metadata": {"resourceVersion": str(version)}}})
        while self.path.endswith(f"={api.version}"):
            time.sleep(0.02)
        with contextlib.suppress(OSError):
            self.wfile.write(b'{"type": "ERROR", "object": {"message": "too old"}}\n')

    def content(self) -> Any:
        return json.loads(self.rfile.read(int(self.headers["Content-Length"])))

    def do_PATCH(self) -> None:
        metadata = self.content()["metadata"]
        if not self.is_put_off("patch"):
            annotations = self.server.pods[metadata["uid"]]["metadata"]["annotations"]
            for key, text in metadata["annotations"].items():
                if text is None:
                    annotations.pop(key, None)
                else:
                    annotations[key] = text
            self.server.version += 1
            self.answer(200, {})

    def do_POST(self) -> None:
        self.server.events.append(self.content()["message"])
        self.answer(201, {})


class ApiServer(ThreadingHTTPServer):
    def __init__(self, account: Path) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.pods: dict[str, Any] = {}
        self.version = 1
        self.busy: dict[str, int] = {}  # The status for each kind of request.
        self.put_off: list[float] = []
        self.events: list[str] = []
        (account / "token").write_text("token")
        key, certificate = account / "key", account / "ca.crt"
        making = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=api -addext subjectAltName=IP:127.0.0.1"
        subprocess.run([*making.split(), "-keyout", key, "-out", certificate], check=True)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificate, key)
        self.socket = context.wrap_socket(self.socket, server_side=True)

    def add_pod(
        self, name: str, service: str, ports: str, address: str = "172.17.0.2", containers: Any = ()
    ) -> None:
        annotations = {"flowfabric/service": service, "flowfabric/port": ports}
        self.pods[name] = {
            "metadata": {"uid": name, "name": name, "namespace": "games", "annotations": annotations},
            "spec": {"nodeName": "node", "containers": []},
            "status": {"podIPs": [{"ip": address}], "containerStatuses": containers},
        }
        self.version += 1

    def ports_of(self, name: str) -> list[int]:
        annotations = self.pods[name]["metadata"]["annotations"].copy()
        return [int(text.split(":")[1]) for key, text in sorted(annotations.items()) if ADDRESS in key]


class Node:
    def __init__(self, lab: Lab, account: Path) -> None:
        self.lab, self.account = lab, account
        self.service = use_claimed_placement(lab)
        self.api: ApiServer = lab.inside(HOST, lambda: ApiServer(account))
        threading.Thread(target=self.api.serve_forever, daemon=True).start()
        lab.take_agent_away(0, 0, for_ms=600_000)
        self.start_agent()

    def start_agent(self, *options: str) -> None:
        self.spawn_agent(*options)
        self.lab.wait_for_agent(0, 0)

    def spawn_agent(self, *options: str) -> None:
        port = str(self.api.server_port)
        names = {"NODE_NAME": "node", "KUBERNETES_SERVICE_HOST": "127.0.0.1", "KUBERNETES_SERVICE_PORT": port}
        words = [PROGRAM, "agent", "--kubernetes", "--config", self.lab.backend(0, 0)["config"], *options]
        inside = ["unshare", "--mount", "sh", "-ec", WITH_ACCOUNT, self.account]
        self.agent = self.lab.start(HOST, *inside, *words, env=os.environ | names)
        self.lab.contained.append(self.agent)

    def hand_over(self) -> None:
        old = self.agent
        self.start_agent("--take-over")
        assert old.wait(30) == 0

    def run_pod(self, name: str, ports: str) -> list[int]:
        self.api.add_pod(name, self.service, ports)
        return self.await_ports(name)

    def await_ports(self, name: str, patience_s: float = 20) -> list[int]:
        wait_until(lambda: self.api.ports_of(name), f"{name} has its addresses", patience_s)
        return self.api.ports_of(name)

    def await_event(self, words: str) -> None:
        wait_until(lambda: any(words in event for event in self.api.events), f"an event says {words}")

    def remove_pods(self, *names: str) -> None:
        for name in names or list(self.api.pods):
            del self.api.pods[name]
        self.api.version += 1


@pytest.fixture(scope="module")
def running(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Node]:
    with matches_lab(tmp_path_factory.mktemp("pods")) as lab:
        yield Node(lab, tmp_path_factory.mktemp("account"))


@pytest.fixture
def node(running: Node) -> Iterator[Node]:
    yield running
    running.api.busy, running.api.put_off, running.api.events = {}, [], []
    running.remove_pods()


def assert_served(node: Node, port: int) -> None:
    assert Player(node.lab, UDP, port).ask() >= 0


@pytest.mark.parametrize("kind", ["patch", "list", "watch"])
def test_a_busy_api_server_is_asked_again_when_it_says(node: Node, kind: str) -> None:
    node.api.busy[kind] = 429
    node.api.add_pod(kind, node.service, str(ECHO_PORT))
    wait_until(lambda: len(node.api.put_off) >= 4, "it has asked four times")
    node.api.busy.clear()
    assert min(later - earlier for earlier, later in itertools.pairwise(node.api.put_off)) > PAUSE_S - 0.1
    assert_served(node, node.await_ports(kind)[0])


def test_a_write_that_has_timed_out_is_no_lasting_refusal(node: Node) -> None:
    """After a refusal, the eighth try would come 16 s after the seventh."""
    node.api.busy["patch"] = 408
    node.api.add_pod("late", node.service, str(ECHO_PORT))
    wait_until(lambda: len(node.api.put_off) >= 7, "it has asked seven times", patience_s=40)
    node.api.busy.clear()
    assert_served(node, node.await_ports("late", patience_s=10)[0])


def test_a_pod_has_its_targets_to_itself(node: Node) -> None:
    ports = node.run_pod("first", f"{ECHO_PORT},7601,7602")
    assert len(set(ports)) == 3
    node.api.add_pod("next", node.service, str(ECHO_PORT))
    node.await_event("belongs to another server")
    node.hand_over()
    assert_served(node, ports[0])
    assert not node.api.ports_of("next")
    node.remove_pods("first")
    assert_served(node, node.await_ports("next")[0])


def test_pods_that_turn_out_to_have_each_others_ip_addresses_get_new_ports(node: Node) -> None:
    node.api.add_pod("red", node.service, str(ECHO_PORT), "172.17.0.3")
    before = {*node.await_ports("red"), *node.run_pod("blue", str(ECHO_PORT))}
    red, blue = (node.api.pods[name]["status"] for name in ("red", "blue"))
    red["podIPs"], blue["podIPs"] = blue["podIPs"], red["podIPs"]
    node.api.version += 1
    for name in ("red", "blue"):
        wait_until(lambda name=name: set(node.api.ports_of(name)) - before, f"{name} has a new port")
    assert_served(node, node.api.ports_of("red")[0])


def test_a_status_from_before_the_boot_gets_no_address(node: Node) -> None:
    running = {"startedAt": "2001-02-03T04:05:06Z"}
    node.api.add_pod("stale", node.service, "7604", containers=[{"state": {"running": running}}])
    node.run_pod("witness", "7605")
    node.run_pod("later-witness", "7606")
    assert not node.api.ports_of("stale")
    running["startedAt"] = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    node.api.version += 1
    node.await_ports("stale")


def test_the_next_pod_on_the_hosts_network_gets_no_players_though_the_agent_hears_late(node: Node) -> None:
    node.api.add_pod("hosted", node.service, "7607", node.lab.backend(0, 0)["address"])
    with listen(node.lab, 7607) as first:
        play(first, players := [Player(node.lab, UDP, node.await_ports("hosted")[0])])
    with listen(node.lab, 7607) as following:
        assert_told(players, following)


def test_a_burst_of_pods_is_not_too_many(node: Node) -> None:
    for number in range(40):
        node.api.add_pod(f"pod{number}", node.service, ",".join(str(8000 + 8 * number + i) for i in range(8)))
    assert len({port for number in range(40) for port in node.await_ports(f"pod{number}")}) == 320
    assert not any("too many" in event for event in node.api.events)


def test_a_host_that_has_lost_its_ports_withdraws_their_addresses_before_it_can_join(node: Node) -> None:
    node.run_pod("stranded", str(ECHO_PORT))
    node.agent.terminate()
    assert node.agent.wait(30) == 0
    node.lab.run(HOST, PROGRAM, "agent", "--config", node.lab.backend(0, 0)["config"], "--leave")
    no_tcp_out = (
        "table inet cut { chain out { type filter hook output priority 0; oif eth0 tcp flags syn drop; }; }"
    )
    node.lab.run(HOST, "nft", no_tcp_out)
    try:
        node.spawn_agent()
        wait_until(lambda: not node.api.ports_of("stranded"), "the pod has lost its address")
    finally:
        node.lab.run(HOST, "nft", "delete table inet cut")
    node.lab.wait_for_agent(0, 0)
    port = node.await_ports("stranded")[0]
    wait_until(lambda: Player(node.lab, UDP, port).ask() >= 0, "the pod is served")


def test_a_drained_host_keeps_its_pods_ports_and_gives_no_others(node: Node) -> None:
    ports = node.run_pod("playing", str(ECHO_PORT))
    node.lab.do("backend_drain", site=0, backend=0)
    wait_until(lambda: node.lab.status(node.lab.backend(0, 0))["draining"], "the agent knows")
    node.api.add_pod("new", node.service, "7603")
    node.await_event("is draining")
    assert not node.api.ports_of("new")
    assert_served(node, ports[0])
