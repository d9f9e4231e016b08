"""A game host that queues what comes in, and maps its ports."""

import contextlib
import os
import re
import socket
import subprocess
import time
from collections.abc import Iterator
from socket import AF_INET, AF_INET6, SOCK_DGRAM

import pytest
from harness import Lab, let_nodes_look
from one_host import (
    HOST,
    both_ends,
    exchange,
    firewall,
    one_host_lab,
    shell,
)

both_families = pytest.mark.parametrize("family", [AF_INET, AF_INET6], ids=["v4", "v6"])


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with one_host_lab(tmp_path_factory.mktemp("shaper")) as running:
        yield running


@both_families
def test_each_of_two_servers_answers_one_socket_from_its_own_port(lab: Lab, family: int) -> None:
    """With packet steering, as on any real card, the second arrives before the first is delivered."""
    cpus = f"{1 << max(os.sched_getaffinity(0)):0256x}"
    mask = ",".join(re.findall(".{8}", cpus)).lstrip("0,")
    steering = f"mount -t sysfs none /sys; echo {mask} >/sys/class/net/eth0/queues/rx-0/rps_cpus"
    lab.run(HOST, "unshare", "--mount", "sh", "-ec", steering)
    with contextlib.ExitStack() as stack:
        player = stack.enter_context(lab.open(family, SOCK_DGRAM))
        servers = {
            port: stack.enter_context(lab.open(family, SOCK_DGRAM, place=HOST)) for port in (7100, 7101)
        }
        for port, server in servers.items():
            server.bind(("", port))
        for _ in range(300):
            for port in servers:
                player.sendto(b"?", (lab.vips[family], port))
            for port, server in servers.items():
                server.sendto(b"%d" % port, server.recvfrom(10)[1])
                data, source = player.recvfrom(10)
                assert int(data) == source[1]


@contextlib.contextmanager
def shaper_and_mapped_port(lab: Lab, match: str = "u32 0 0", prepare: str = ":") -> Iterator[None]:
    """What comes in is queued, and port 7003 leads to 7000."""
    if subprocess.run(
        ["unshare", "--net", "ip", "link", "add", "type", "ifb"], capture_output=True
    ).returncode:
        pytest.skip("this kernel has no module for `ifb`")
    redirect = f"protocol all u32 match {match} action mirred egress redirect dev ifb9"
    script = f"""ip link add ifb9 type ifb; {prepare}; ip link set ifb9 up
        tc qdisc add dev ifb9 root tbf rate 5mbit burst 1600 limit 1m
        tc filter add dev eth0 ingress priority 60000 {redirect}
        nft 'table ip ports {{ chain c {{ type nat hook prerouting priority dstnat;
            udp dport 7003 dnat to :7000; }}; }}'"""
    shell(lab, HOST, script)
    try:
        yield
    finally:
        shell(lab, HOST, "tc filter delete dev eth0 ingress priority 60000; ip link delete ifb9")
        shell(lab, HOST, "nft delete table ports")


def test_a_mapped_port_is_answered_before_the_agent_has_noticed_the_shaper(lab: Lab) -> None:
    """This is the host's first shaper, and the agent takes no device with an address for one."""
    address = "198.19.77.1/32 dev ifb9"
    with (
        shaper_and_mapped_port(lab, prepare=f"ip address add {address}"),
        lab.open(AF_INET, SOCK_DGRAM) as player,
    ):
        asked = lab.vips[AF_INET], 7003
        for change in (":", f"ip address delete {address}"):
            shell(lab, HOST, change)
            let_nodes_look()
            for _ in range(5):
                player.sendto(bytes(1000), asked)
            assert {player.recvfrom(1000)[1] for _ in range(5)} == {asked}


@pytest.mark.parametrize("size", [1000, 2000], ids=["whole", "fragments"])
@pytest.mark.parametrize(
    "ports", [[7003] * 5 + [7600], [7600, 7600, 7003, 7600] * 2], ids=["first", "between"]
)
def test_behind_a_shaper_one_socket_hears_a_mapped_port_and_another(
    lab: Lab, ports: list[int], size: int
) -> None:
    with shaper_and_mapped_port(lab), lab.open(AF_INET, SOCK_DGRAM) as player:
        sources = []
        for _ in range(3):
            for port in ports:
                player.sendto(bytes(size), (lab.vips[AF_INET], port))
            sources += [player.recvfrom(2000)[1] for _ in range(ports.count(7003))]
    assert set(sources) == {(lab.vips[AF_INET], 7003)}


def test_so_does_one_whose_other_port_has_a_server_too(lab: Lab) -> None:
    with (
        shaper_and_mapped_port(lab),
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as server,
        lab.open(AF_INET, SOCK_DGRAM) as player,
    ):
        server.bind(("", 7601))
        ports = [7601, 7601, 7601, 7003, 7601, 7601]
        for port in ports * 3:
            player.sendto(b"%1000d" % port, (lab.vips[AF_INET], port))
        for _ in range(3 * ports.count(7601)):
            server.sendto(*server.recvfrom(1000))
        for data, source in (player.recvfrom(1000) for _ in ports * 3):
            assert source == (lab.vips[AF_INET], int(data))


def test_a_spectator_behind_a_shapers_queue_is_not_reset(lab: Lab) -> None:
    """Each burst delays its ACKs, so the server resends. The queue then delays the agent's questions."""
    with (
        shaper_and_mapped_port(lab, f"ip dst {lab.vips[AF_INET]}"),
        both_ends(lab, AF_INET) as (client, server),
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as sink,
        lab.connect(AF_INET, SOCK_DGRAM, port=7602) as uploader,
    ):
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sink.bind(("", 7602))
        uploader.send(b"join")
        sink.recv(10)
        for _ in range(10):
            ends = time.monotonic() + 1.2
            while time.monotonic() < ends:
                server.send(bytes(200))
                time.sleep(0.01)
                with contextlib.suppress(BlockingIOError):
                    os.read(client.fileno(), 1 << 16)
            for _ in range(400):
                uploader.send(bytes(1200))
        server.send(b"end")
        while not client.recv(1 << 16).endswith(b"end"):
            pass


def test_a_mapped_port_is_answered_on_a_host_that_shapes_what_comes_in(lab: Lab) -> None:
    with shaper_and_mapped_port(lab), contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(lab.connect(AF_INET, SOCK_DGRAM, port=7003)) for _ in range(40)]
        for player in crowd:
            player.send(bytes(500))
        assert [player.recv(1000) for player in crowd] == [bytes(500)] * len(crowd)


def test_a_port_that_is_both_mapped_and_a_mappings_target_is_not_taken_for_the_source(lab: Lab) -> None:
    rules = "udp dport 7401 dnat to :7400; udp dport 7400 dnat to :7000"
    shell(
        lab,
        HOST,
        f"nft 'table ip ports {{ chain c {{ type nat hook prerouting priority dstnat; {rules}; }}; }}'",
    )
    with lab.open(AF_INET, SOCK_DGRAM, place=HOST) as server, lab.open(AF_INET, SOCK_DGRAM) as player:
        server.bind(("", 7400))
        player.sendto(b"probe", (lab.vips[AF_INET], 7400))
        assert player.recvfrom(10)[1][1] == 7400
        player.sendto(b"join", (lab.vips[AF_INET], 7401))
        server.sendto(*server.recvfrom(10))
        assert player.recvfrom(10)[1][1] == 7401
    shell(lab, HOST, "nft delete table ports")


def test_a_firewall_behind_a_shaper_is_noticed(lab: Lab) -> None:
    with (
        shaper_and_mapped_port(lab),
        firewall(lab, HOST, "input", "udp dport 7000 drop"),
        lab.knock(AF_INET, SOCK_DGRAM) as udp,
    ):
        let_nodes_look()  # The agent has yet to find the shaper.
        udp.settimeout(2)
        with pytest.raises(ConnectionRefusedError):
            exchange(udp)


def test_a_silent_server_behind_a_shaper_draws_no_error_from_other_drops(lab: Lab) -> None:
    with (
        shaper_and_mapped_port(lab),
        firewall(lab, HOST, "input", "udp dport 9 drop"),
        lab.open(AF_INET, SOCK_DGRAM, place=HOST) as server,
        lab.open(AF_INET, SOCK_DGRAM, place="router") as stranger,
        lab.connect(AF_INET, SOCK_DGRAM, port=7601) as udp,
    ):
        server.bind(("", 7601))
        for _ in range(40):
            udp.send(b"move")
            server.connect(server.recvfrom(10)[1])
            stranger.sendto(b"?", (server.getsockname()[0], 9))
            time.sleep(0.05)
