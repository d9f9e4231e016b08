"""Targets are named again, handed to other services, or taken by the next container."""

import contextlib
import fcntl
import signal
import subprocess
import threading
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from echo_matches import TOLD, Match, Player, answers, is_claimed, matches_lab, stations_file
from harness import PROGRAM, Lab, readable, wait_until
from one_host import one_host_lab
from strict_host import UDP, V4, flush_conntrack, nat_rules, shell
from test_services import apply, service


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("reused")) as running:
        yield running


@pytest.fixture(scope="module")
def matches(lab: Lab) -> list[Match]:
    return [Match(lab, 3), Match(lab, 4)]


def add_address(match: Match, address: str) -> None:
    shell(match.lab, f"nsenter -t {match.server.pid} -n ip address add {address} dev eth0")


@contextlib.contextmanager
def sending(player: Player) -> Iterator[None]:
    stop = threading.Event()

    def send() -> None:
        while not stop.wait(0.0002):
            with contextlib.suppress(ConnectionRefusedError):
                player.socket.send(b"move")

    thread = threading.Thread(target=send)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def test_no_datagram_waits_for_the_next_container(lab: Lab) -> None:
    """Linux keeps the packets of a neighbour that it is looking for."""
    crashed = Match(lab, 5)
    crashed.claim(7470)
    player = Player(lab, UDP, 7470)
    assert answers([player] * 3) == {crashed.name}
    crashed.wait_until_known()
    with sending(player):
        crashed.crash()
        wait_until(lambda: not is_claimed(lab, 7470), "the claim's end")
    assert not {"INCOMPLETE", "FAILED"} & set(shell(lab, "ip neighbour show 172.17.0.5").split())


def test_renewals_do_not_use_up_a_ports_targets(lab: Lab, matches: list[Match]) -> None:
    for ttl_s in range(1000, 930, -1):
        matches[0].claim(7471, ttl_s)
        assert Player(lab, UDP, 7471).ask() == matches[0].name


def test_a_client_whose_port_nat_has_changed_is_told_of_its_containers_end(lab: Lab) -> None:
    match = Match(lab, 6)
    with nat_rules(lab, f"udp dport 7472-7473 dnat ip to {match.targets[0]}"):
        assert Player(lab, UDP, 7472, own_port=3074).ask() == match.name
        console = Player(lab, UDP, 7473, own_port=3074)
        assert answers([console] * 2) == {match.name}
        match.wait_until_known()
        match.crash()
        Match(lab, 6)
        assert console.ask() == TOLD


def test_a_claim_that_meets_a_starting_agent_is_the_restarted_containers(lab: Lab) -> None:
    """A lease on one of its files holds the agent up just after it has opened its claim book."""
    crashed = Match(lab, 7)
    crashed.claim(7475)
    assert Player(lab, UDP, 7475).ask() == crashed.name
    crashed.wait_until_known()
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with lab.frozen(lab.backend(0, 0)), stations_file(lab).open() as stations:
        fcntl.fcntl(stations, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        lab.do("agent_restart", site=0, backend=0, restart_after_ms=0)
        wait_until(lambda: fcntl.fcntl(stations, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the agent waits")
        crashed.crash()
        with contextlib.suppress(subprocess.CalledProcessError):
            crashed.claim(7475)
    restarted = Match(lab, 7)
    wait_until(lambda: Player(lab, UDP, 7475).ask() == restarted.name, "it serves", patience_s=10)


def test_two_servers_behind_one_gateway_are_told_apart(lab: Lab, matches: list[Match]) -> None:
    shell(lab, "ip route add 172.30.0.0/24 via 172.17.0.3")
    player = Player(lab, UDP, 7474)
    with contextlib.ExitStack() as stack:
        servers = []
        for address in ("172.30.0.1", "172.30.0.2"):
            add_address(matches[0], address)
            servers.append(stack.enter_context(lab.open(V4, UDP, place=f"container 0 {matches[0].name}")))
            servers[-1].bind((address, 7474))
            with nat_rules(lab, f"udp dport 7474 dnat ip to {address}"):
                flush_conntrack(lab)

                def is_heard(word: bytes = address.encode()) -> bool:
                    player.socket.send(word)
                    heard = readable(servers, 0.1)
                    assert heard in ([], servers[:1])
                    return bool(heard) and servers[0].recv(20) == word

                wait_until(is_heard, "the first server hears it")


def test_a_flow_follows_only_the_target_of_its_ports_service(tmp_path: Path) -> None:
    with one_host_lab(tmp_path) as lab, contextlib.ExitStack() as stack:
        host, place = lab.backend(1, 0), "backend 1 0"
        file = Path(host["config"])
        text = file.read_text()
        game = tomllib.loads(text)["service"][0]["name"]
        servers = {port: stack.enter_context(lab.open(V4, UDP, place=place)) for port in (7201, 7202, 7203)}
        for port, server in servers.items():
            server.bind(("", port))

        def lead(first: int, second: int) -> None:
            one, other = (f'target = "{host["address"]}:{port}"\n' for port in (first, second))
            lobby = f'[[backend]]\nname = "second"\nservice = "lobby"\n{other}'
            file.write_text(text.replace("[[backend]]\n", f"[[backend]]\n{one}") + lobby)
            lab.run(place, PROGRAM, "config", "reload", file)
            lab.status(host)  # The packet thread answers only once it has the new file.

        def give(first: str, second: str) -> None:
            both = service(game, [lab.vips[V4]], 1) + service("lobby", [lab.vips[V4]], 2)
            apply(lab, both.replace("[1]", f"[{first}]").replace("[2]", f"[{second}]"))

        def assert_reaches(port: int) -> None:
            player.socket.send(b"move")
            assert readable([*servers.values()], 10) == [servers[port]]
            servers[port].recv(10)

        give("7100, 7101", "7102")
        lead(7201, 7201)
        player = Player(lab, UDP, 7101)
        assert_reaches(7201)
        give("7100", "7101, 7102")
        lead(7202, 7201)
        assert_reaches(7201)
        lead(7202, 7203)
        assert_reaches(7203)
