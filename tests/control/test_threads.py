"""A forwarder with several threads, and what its sockets drop."""

import json
import re
import signal
import socket
import urllib.request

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


def test_every_thread_serves_and_reloads_behind_one_route(fabric):
    fabric.start_all()
    owners = [fabric.play(port) for port in range(5000, 5060)]
    fabric.kill(NODE)
    text = re.sub(r'(?m)^(address = ".*):\d+', r"\1:7100", fabric.file(NODE).read_text())
    fabric.file(NODE).write_text(re.sub(r'(?m)^(admin = ".*):\d+', rf"\1:{ADMIN_PORT}", text))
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
