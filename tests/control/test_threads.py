"""A forwarder with several threads, and what its sockets drop."""

import json
import re
import signal
import socket
import threading
import urllib.request

import loopback_fabric
import pytest
from loopback_fabric import PROGRAM, Fabric, endpoint, eventually, flowfabric, udp_frame

NODE = "west-forwarder"
THREADS = 3
ADMIN_PORT = 7200


@pytest.fixture
def fabric(tmp_path):
    made = Fabric(tmp_path)
    yield made
    made.close()


def statuses(fabric):
    host = endpoint(fabric.config(NODE)["node"]["admin"])[0]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return [json.load(opener.open(f"http://{host}:{ADMIN_PORT + n}/status")) for n in range(THREADS)]


def make_room_for_threads(fabric: Fabric) -> None:
    fabric.kill(NODE)
    text = re.sub(r'(?m)^(address = ".*):\d+', r"\1:7100", fabric.file(NODE).read_text())
    fabric.file(NODE).write_text(re.sub(r'(?m)^(admin = ".*):\d+', rf"\1:{ADMIN_PORT}", text))


def test_every_thread_serves_and_reloads_behind_one_route(fabric):
    fabric.start_all()
    owners = [fabric.play(port) for port in range(5000, 5060)]
    make_room_for_threads(fabric)
    with socket.socket(type=socket.SOCK_DGRAM) as router:
        router.bind(endpoint(fabric.config(NODE)["routing"]["routers"][0]))
        router.settimeout(30)

        def next_word_of_the_site():
            while not (line := router.recv(100)).startswith(b"0 "):
                pass
            assert line.split()[1] == b"0"
            return line.split()[2]

        fabric.spawn(NODE, [PROGRAM, "forwarder", "--config", fabric.file(NODE), "--threads", str(THREADS)])
        eventually(lambda: next_word_of_the_site() == b"preferred")
        eventually(lambda: all(0 < each["seats"] == each["seats_caught_up"] for each in statuses(fabric)))
        assert [fabric.play(port) for port in range(5000, 5060)] == owners
        assert all(each["counters"]["tunnelled_packets"] > 0 for each in statuses(fabric))

        flowfabric("key", "rotate", "add", fabric.folder / "fabric.key")
        flowfabric("config", "reload", fabric.file(NODE))
        eventually(lambda: all(len(each["keys"]) == 2 for each in statuses(fabric)))

        fabric.processes[NODE].terminate()
        eventually(lambda: next_word_of_the_site() == b"withdrawn")
        assert fabric.processes[NODE].wait(30) == 0


def test_a_drain_and_its_wait_are_those_of_the_whole_process(fabric: Fabric) -> None:
    fabric.start_all()
    make_room_for_threads(fabric)
    fabric.spawn(NODE, [PROGRAM, "forwarder", "--config", fabric.file(NODE), "--threads", str(THREADS)])
    eventually(lambda: all(each["ready"] for each in statuses(fabric)))
    ingress = endpoint(fabric.config(NODE)["players"]["listen"])
    has_left = threading.Event()

    def play() -> None:
        with fabric.gateway() as router:
            while not has_left.wait(0.05):
                router.sendto(udp_frame(5000), ingress)

    threading.Thread(target=play, daemon=True).start()
    try:
        eventually(lambda: any(each["counters"]["player_packets"] for each in statuses(fabric)))
        idle = [each["counters"]["player_packets"] for each in statuses(fabric)].index(0)
        said = fabric.run("forwarder", "drain", f"west/{idle}", "--wait", "--timeout", "6", status=1)
        assert "is drained" not in said
    finally:
        has_left.set()
    assert "is drained" in fabric.run("forwarder", "drain", f"west/{idle}", "--wait")

    other = f"west/{(idle + 1) % THREADS}"
    assert f"still draining, with west/{idle}" in fabric.run("forwarder", "undrain", other)
    assert sum(row["draining"] for row in fabric.ask("forwarder", "list")) == THREADS
    assert "no longer draining" in fabric.run("forwarder", "undrain", f"west/{idle}")


def test_every_thread_follows_applied_services(fabric: Fabric, monkeypatch: pytest.MonkeyPatch) -> None:
    fabric.start_all()
    make_room_for_threads(fabric)
    fabric.spawn(NODE, [PROGRAM, "forwarder", "--config", fabric.file(NODE), "--threads", str(THREADS)])
    eventually(lambda: all(each["ready"] for each in statuses(fabric)))
    services = fabric.folder / "services.toml"
    services.write_text(fabric.file(NODE).read_text().replace('["7777"]', '["7777-7778"]'))
    eventually(lambda: fabric.run("service", "apply", services))
    monkeypatch.setattr(loopback_fabric, "SERVICE", ("198.51.100.1", 7778))
    for port in range(5000, 5060):
        assert fabric.play(port)
    eventually(lambda: all(each["counters"]["player_packets"] > 0 for each in statuses(fabric)))


def test_too_many_threads_for_the_numbers_are_refused(fabric):
    fabric.file(NODE).write_text(
        re.sub(r'(?m)^(address = ".*):\d+', r"\1:65535", fabric.file(NODE).read_text())
    )
    refusal = flowfabric("forwarder", "--config", fabric.file(NODE), "--threads", 2, status=2)
    assert "node.address: is too high for 2 threads" in refusal


def test_what_a_full_socket_drops_is_a_metric(fabric):
    fabric.start_all()
    metric = 'flowfabric_socket_drops_total{cause="link"} '
    assert f"{metric}0\n" in fabric.get(NODE, "/metrics")
    ingress = endpoint(fabric.config(NODE)["players"]["listen"])
    fabric.processes[NODE].send_signal(signal.SIGSTOP)
    with fabric.gateway() as player:
        for _ in range(50_000):
            player.sendto(udp_frame(5000), ingress)
    fabric.processes[NODE].send_signal(signal.SIGCONT)
    assert float(fabric.get(NODE, "/metrics").split(metric)[1].split()[0]) > 0
