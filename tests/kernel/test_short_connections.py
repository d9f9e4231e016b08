"""Of a TCP connection, the processes see only the SYN and its answer. The kernels pass the rest."""

import contextlib
import os
import signal
import struct
import time
from collections.abc import Iterator
from socket import AF_INET, AF_INET6, IPPROTO_TCP, SO_LINGER, SO_REUSEADDR, SOL_SOCKET, TCP_QUICKACK, socket

import pytest
from harness import Lab, bypass_relay, processes_that_mention, readable, wait_until
from one_host import HOST, assert_both_hear, assert_served, fault, one_host_lab
from running_clock import Stopwatch, rest

PORT = 7530


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with one_host_lab(tmp_path_factory.mktemp("short")) as running:
        bypass_relay(running)
        yield running


@pytest.fixture
def listener(lab: Lab) -> Iterator[socket]:
    wait_until(lambda: fault(lab) == "", "the agent serves")
    assert_served(lab)
    with lab.open(AF_INET6, place=HOST) as made:
        made.setsockopt(SOL_SOCKET, SO_REUSEADDR, 1)
        made.bind(("::", PORT))
        made.listen()
        yield made


def passed_by_processes(lab: Lab) -> tuple[int, int]:
    """The forwarder's packets, and the agent's."""
    time.sleep(0.1)  # The nodes collect their programs' counts now and then.
    forwarder, host = (
        lab.status(node)["counters"] for node in (lab.info["forwarders"][0], lab.backend(1, 0))
    )
    return (
        forwarder["player_packets"] - forwarder["kernel_packets"],
        host["delivered_packets"] + host["reply_packets"] - host["kernel_packets"],
    )


def connect(lab: Lab, family: int = AF_INET, acks_at_once: bool = True) -> socket:
    """Or its handshake's last ACK leaves 200 ms later, or when it is told to. A stall may get it refused."""
    stopwatch = Stopwatch()
    while True:
        client = lab.open(family)
        client.setsockopt(IPPROTO_TCP, TCP_QUICKACK, acks_at_once)
        try:
            client.connect((lab.vips[family], PORT))
            return client
        except ConnectionRefusedError:
            client.close()
            wait_until(
                lambda: lab.status(lab.info["forwarders"][0])["hosts_accepting"] == 1, "the host is open"
            )
            if stopwatch.running_s > 10:
                raise


@pytest.mark.parametrize("family", [AF_INET, AF_INET6])
@pytest.mark.parametrize("first_to_close", [0, 1], ids=["client", "server"])
def test_only_the_syn_and_its_answer_pass_the_processes(
    lab: Lab, listener: socket, family: int, first_to_close: int
) -> None:
    def is_so() -> bool:
        """Not if the agent's sweep has met the handshake, or after a false alarm."""
        before = passed_by_processes(lab)
        with connect(lab, family) as client, listener.accept()[0] as server:
            server.settimeout(10)
            assert_both_hear(client, server)
            ends = [client, server]
            ends.pop(first_to_close).close()
            assert ends[0].recv(1) == b""
        return [now - then for now, then in zip(passed_by_processes(lab), before, strict=True)] == [1, 2]

    wait_until(is_so, "the kernels pass all the rest")


@pytest.mark.parametrize("first_to_speak", ["client", "server"])
def test_a_handshake_that_only_a_killed_agents_kernel_has_seen_stands(
    lab: Lab, listener: socket, first_to_speak: str
) -> None:
    with contextlib.ExitStack() as stack:
        agent = processes_that_mention(lab.backend(1, 0)["config"])
        pairs: list[tuple[socket, socket]] = []

        def opens_unseen() -> bool:
            client = stack.enter_context(connect(lab, acks_at_once=False))
            for process in agent:
                os.kill(process, signal.SIGSTOP)
            was_open = bool(readable([listener], 0))
            client.setsockopt(IPPROTO_TCP, TCP_QUICKACK, 1)
            is_open = bool(readable([listener], 0.1))
            if was_open or not is_open:
                for process in agent:
                    os.kill(process, signal.SIGCONT)
            pairs.append((client, stack.enter_context(listener.accept()[0])))
            pairs[-1][1].settimeout(10)
            return is_open and not was_open

        wait_until(opens_unseen, "the kernel ends a handshake")
        stopwatch = Stopwatch()
        assert_both_hear(*pairs[-1])
        lab.take_agent_away(1, 0, for_ms=0)
        lab.wait_for_agent(1, 0)
        if stopwatch.stood_s > 3:
            pytest.skip("the machine stood for so long that the host may have been declared dead")
        for client, server in pairs:
            assert_both_hear(*((client, server) if first_to_speak == "client" else (server, client)))


def test_a_servers_reset_and_a_close_need_no_agent(lab: Lab, listener: socket) -> None:
    def pass_meanwhile() -> bool:
        with contextlib.ExitStack() as stack:
            clients, servers = [], []
            for _ in range(2):
                clients.append(stack.enter_context(connect(lab)))
                servers.append(stack.enter_context(listener.accept()[0]))
                assert_both_hear(clients[-1], servers[-1])
            servers[0].setsockopt(SOL_SOCKET, SO_LINGER, struct.pack("ii", 1, 0))
            with lab.frozen(lab.backend(1, 0)):
                servers[0].close()
                clients[1].close()
                have_passed = all(readable([end], 0.1) for end in (clients[0], servers[1]))
            with pytest.raises(ConnectionResetError):
                clients[0].recv(1)
            assert servers[1].recv(1) == b""
            return have_passed

    wait_until(pass_meanwhile, "the kernel passes both")


def test_a_new_agents_question_passes_for_no_syn_cookie(lab: Lab, listener: socket) -> None:
    """The table has the request's one byte, and none of the server's. The close passes unseen."""
    lab.run(HOST, "sysctl", "net.ipv4.tcp_syncookies=2")
    with connect(lab) as client, listener.accept()[0] as server:
        client.send(b"?")
        server.settimeout(10)
        assert server.recv(1) == b"?"
        rest(1.2)  # For the agent's sweep.
        with lab.agent_away(1, 0, for_ms=300):
            client.close()
            assert server.recv(1) == b""
            server.close()
    lab.wait_for_agent(1, 0)
    assert not readable([listener], 1)
    lab.run(HOST, "sysctl", "net.ipv4.tcp_syncookies=1")


def test_a_closed_connection_is_not_probed_when_its_host_dies(lab: Lab, listener: socket) -> None:
    """So the homes have heard of the close, though no packet has told the agent."""

    def probes() -> int:
        return sum(sum(lab.status(node)["counters"]["probes"].values()) for node in lab.info["forwarders"])

    for _ in range(100):
        with connect(lab) as client, listener.accept()[0] as server:
            assert_both_hear(client, server)
    with connect(lab) as client, listener.accept()[0] as server:
        assert_both_hear(client, server)
        time.sleep(0.5)
        before = probes()
        lab.run(HOST, "ip", "link", "set", "eth0", "down")
        with pytest.raises(ConnectionResetError):
            client.recv(1)
        assert probes() - before < 100
