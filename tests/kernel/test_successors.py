"""A UDP server that restarts keeps its players. Another that listens in its place gets none of them."""

import contextlib
import os
import socket
import subprocess
from collections.abc import Iterator

import pytest
from echo_matches import TOLD, Match, Player, answers, claim, hand_over, is_claimed, let_lapse, matches_lab
from harms import EndedError, PassedError
from harness import PROGRAM, Lab, let_nodes_look, readable, wait_until
from strict_host import HOST, UDP, V4, V6, agent_status, restart_agent, shell

NOBODY = 65534


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("successors")) as running:
        yield running


def listen(lab: Lab, port: int, user: int = 0, reuse: int = socket.SO_REUSEADDR) -> socket.socket:
    server: socket.socket = lab.open(V6, UDP, place=HOST)
    os.fchown(server.fileno(), user, -1)
    server.setsockopt(socket.SOL_SOCKET, reuse, 1)
    server.bind(("::", port))
    return server


def play(server: socket.socket, players: list[Player]) -> None:
    for player in players * 3:
        player.socket.send(b"move")
        server.sendto(*server.recvfrom(10))
        assert player.socket.recv(10) == b"move"
        readable([], 0.005)


def join(lab: Lab, server: socket.socket) -> list[Player]:
    """Their packets pass in the kernel."""
    players = [Player(lab, UDP, server.getsockname()[1], family) for family in (V4, V6)]

    def are_lent() -> bool:
        before = agent_status(lab)["counters"]["kernel_packets"]
        play(server, players)
        readable([], 0.05)
        return bool(agent_status(lab)["counters"]["kernel_packets"] >= before + 6 * len(players))

    wait_until(are_lent, "the kernel has them")
    return players


def assert_told(players: list[Player], successor: socket.socket) -> None:
    for player in players:
        player.take_unread()
        player.socket.send(b"move")
        assert readable([player.socket, successor], 10)
        assert not readable([successor], 0)
    assert answers(players) == {TOLD}
    assert not readable([successor], 0)


@pytest.mark.parametrize(("port", "is_owned"), [(7460, False), (7461, True)])
def test_a_server_that_restarts_keeps_its_players(lab: Lab, port: int, is_owned: bool) -> None:
    if is_owned:
        claim(lab, port, [], "--owner=match")
    with listen(lab, port) as first:
        players = join(lab, first)
    with listen(lab, port) as restarted:
        play(restarted, players)


def test_a_claimant_and_another_user_get_no_players_of_a_server_that_had_no_claim(lab: Lab) -> None:
    with listen(lab, 7462) as first, listen(lab, 7463) as second:
        players = [join(lab, server) for server in (first, second)]
        restart_agent(lab)
        play(first, players[0])
        hand_over(lab)
    with listen(lab, 7462) as claimant, listen(lab, 7463, NOBODY) as stranger:
        claim(lab, 7462, [], "--owner=next")
        for old, successor in zip(players, (claimant, stranger), strict=True):
            join(lab, successor)
            assert_told(old, successor)


def test_nor_does_one_that_binds_to_the_uplink_or_connects_to_a_client_with_their_port(lab: Lab) -> None:
    with listen(lab, 7486) as first:
        first.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
        players = join(lab, first)
    with listen(lab, 7486, NOBODY) as successor, listen(lab, 7486, NOBODY) as connected:
        successor.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
        connected.connect(("::1", players[0].socket.getsockname()[1]))
        assert_told(players, successor)


def test_a_server_that_claims_late_keeps_its_players_while_another_socket_comes_and_goes(lab: Lab) -> None:
    """That socket may be a successor's, and so gets none."""
    with listen(lab, 7464) as first:
        players = join(lab, first)
        claim(lab, 7464, [], "--owner=late")
        play(first, players)
        with listen(lab, 7464) as newest:
            assert_told(players, newest)
        for player in players:
            player.take_unread()
        play(first, players)


@pytest.mark.parametrize(("port", "user"), [(7470, 0), (7471, NOBODY)], ids=["claim", "user"])
def test_a_successor_that_binds_before_the_last_has_closed_gets_none(lab: Lab, port: int, user: int) -> None:
    with listen(lab, port) as first:
        players, quiet = join(lab, first), join(lab, first)
        if user == 0:
            claim(lab, port, [], "--owner=next")
        with listen(lab, port, user) as successor:
            play(successor, newcomers := [Player(lab, UDP, port)])
            assert_told(players, successor)
            first.close()
            join(lab, successor)
            assert_told(players + quiet, successor)
            play(successor, newcomers)


@pytest.mark.parametrize(("port", "user"), [(7493, 0), (7494, NOBODY)], ids=["claim", "user"])
def test_nor_does_the_last_one_get_that_successors(lab: Lab, port: int, user: int) -> None:
    with listen(lab, port) as first:
        players = join(lab, first)
        if user == 0:
            claim(lab, port, [], "--owner=next")
        with listen(lab, port, user) as successor:
            newcomers = [Player(lab, UDP, port) for _ in range(2)]
            play(successor, newcomers * 5)
        assert_told(newcomers[:1], first)
        play(first, players)
        assert_told(newcomers, first)


def test_nor_does_one_that_shares_the_port_with_it(lab: Lab) -> None:
    """Linux then spreads the players over both sockets."""
    for port in range(7472, 7474):
        with listen(lab, port, reuse=socket.SO_REUSEPORT) as first:
            play(first, players := [Player(lab, UDP, port) for _ in range(12)])
            claim(lab, port, [], "--owner=next")
            with listen(lab, port, reuse=socket.SO_REUSEPORT) as successor:
                for _ in range(2):
                    for player in players:
                        with contextlib.suppress(ConnectionRefusedError):
                            player.socket.send(b"move")
                    assert not readable([successor], 0.1)
                first.close()
                assert_told(players, successor)


def play_with_workers(workers: list[socket.socket], players: list[Player]) -> None:
    for player in players * 2:
        player.socket.send(b"move")
        (worker,) = readable([player.socket, *workers], 10)
        assert worker in workers
        worker.sendto(*worker.recvfrom(10))
        assert player.socket.recv(10) == b"move"


def test_the_next_agent_tells_a_servers_workers_from_a_successor(lab: Lab) -> None:
    with contextlib.ExitStack() as stack:
        workers = [stack.enter_context(listen(lab, 7495, reuse=socket.SO_REUSEPORT)) for _ in range(4)]
        play_with_workers(workers, players := [Player(lab, UDP, 7495) for _ in range(20)])
        claim(lab, 7495, [], "--owner=late")
        restart_agent(lab)
        play_with_workers(workers, players)
        hand_over(lab)
        successor = stack.enter_context(listen(lab, 7495, reuse=socket.SO_REUSEPORT))
        for player in players:
            player.socket.send(b"move")
        assert not readable([successor], 0.3)


def test_a_server_of_shared_claims_keeps_its_players_while_a_worker_comes_and_goes(lab: Lab) -> None:
    with listen(lab, 7596) as first:
        for port in (7496, 7497):
            claim(lab, port, [f"{lab.backend(0, 0)['address']}:7596"], f"--owner={port}", "--shared")
        players = [Player(lab, UDP, port) for port in (7496, 7497)]
        for player in players:
            play(first, [player])
        with listen(lab, 7596) as worker:
            play(worker, newcomers := [Player(lab, UDP, port) for port in (7496, 7497)])
            play(worker, players)
        play(first, newcomers + players)


def test_a_successor_whose_claim_has_lapsed_gets_no_players_of_the_last_server(lab: Lab) -> None:
    with listen(lab, 7498) as first:
        players = join(lab, first)
    claim(lab, 7498, [], "--owner=next")
    with listen(lab, 7498) as successor:
        own = join(lab, successor)
        let_lapse(lab, 7498, "next")
        let_nodes_look()
        assert_told(players, successor)
        play(successor, [*own, Player(lab, UDP, 7498)])


@pytest.mark.parametrize(("port", "lapses"), [(7475, False), (7477, True)], ids=["in force", "lapsed"])
def test_nor_does_one_that_names_a_crashed_matchs_port_as_its_target(
    lab: Lab, port: int, lapses: bool
) -> None:
    with listen(lab, port) as first:
        claim(lab, port, [], "--owner=first")
        players = join(lab, first)
    if lapses:
        let_lapse(lab, port, "first")
    claim(lab, port + 1, [f"{lab.backend(0, 0)['address']}:{port}"], "--owner=next")
    with listen(lab, port) as successor:
        assert_told(players, successor)
        play(successor, [Player(lab, UDP, port + 1)])


def test_a_new_socket_gets_a_matchs_players_only_by_its_claims_name(lab: Lab) -> None:
    with listen(lab, 7479) as nameless, listen(lab, 7480) as named:
        claim(lab, 7479, [])
        claim(lab, 7480, [], "--owner=match")
        players = [join(lab, server) for server in (nameless, named)]
    let_lapse(lab, 7480, "match")
    claim(lab, 7479, [])
    with listen(lab, 7479) as stranger, listen(lab, 7480) as restarted:
        assert_told(players[0], stranger)
        assert_told(players[1], restarted)
        claim(lab, 7480, [], "--owner=match")
        for player in players[1]:
            player.take_unread()
        play(restarted, players[1])


def test_a_server_that_has_had_its_claims_players_keeps_its_earlier_ones_through_a_restart(lab: Lab) -> None:
    with listen(lab, 7483) as first:
        early = join(lab, first)
        claim(lab, 7483, [], "--owner=late")
        play(first, [Player(lab, UDP, 7483)])
        hand_over(lab)
    with listen(lab, 7483) as restarted:
        play(restarted, early)


def test_so_it_does_those_who_came_while_its_claim_had_lapsed(lab: Lab) -> None:
    with listen(lab, 7484) as first:
        claim(lab, 7484, [], "--owner=lapsing")
        play(first, [Player(lab, UDP, 7484)])
        claim(lab, 7484, [], "--owner=lapsing", ttl_s=1)
        wait_until(lambda: not is_claimed(lab, 7484), "the claim lapses")
        players = join(lab, first)
        claim(lab, 7484, [], "--owner=lapsing")
        let_nodes_look()
    with listen(lab, 7484) as restarted:
        play(restarted, players)


def test_a_successor_that_claims_before_the_last_server_has_closed_gets_none_of_its_players(lab: Lab) -> None:
    with listen(lab, 7485) as first:
        players = join(lab, first)
        claim(lab, 7485, [], "--owner=next")
        play(first, players)
    with listen(lab, 7485) as successor:
        join(lab, successor)
        assert_told(players, successor)


def test_a_server_keeps_them_though_a_worker_ends_or_its_claim_names_another_users_target(lab: Lab) -> None:
    with listen(lab, 7466) as first:
        with listen(lab, 7466) as worker:
            players = join(lab, worker)
            claim(lab, 7466, [], "--owner=late")
        play(first, players)
    player = Player(lab, UDP, 7467)
    for port, user in ((7468, 0), (7469, NOBODY)):
        with listen(lab, port, user) as server:
            claim(lab, 7467, [f"{lab.backend(0, 0)['address']}:{port}"], "--owner=moving")
            play(server, [player])


def test_a_server_that_is_replaced_as_its_agent_stops_passes_on_no_player(lab: Lab) -> None:
    """It has several tries, since each must fit into the 900 ms for which the kernel goes on alone."""
    for port in range(7440, 7443):
        with contextlib.ExitStack() as stack:
            process = stack.enter_context(subprocess.Popen(["cat"], stdin=subprocess.PIPE))
            words = ["claim", port, "--config", lab.backend(0, 0)["config"], "--while", process.pid]
            lab.start(HOST, PROGRAM, *words).stdout.readline()
            assert is_claimed(lab, port)
            first = stack.enter_context(listen(lab, port))
            players = join(lab, first)
            with lab.frozen(lab.backend(0, 0)):
                process.communicate()
                first.close()
                following = stack.enter_context(listen(lab, port))
                for player in players:
                    player.socket.send(b"move")
                assert not readable([following], 0.3)
            assert answers(players) == {TOLD}
            assert not readable([following], 0)


def test_nor_does_a_container(lab: Lab) -> None:
    """Its successor has the same hardware address, as Docker may give it."""
    first, following = Match(lab, 31, "02:42:ac:11:00:1f"), Match(lab, 32)
    claim(lab, 7465, ["172.17.0.31:7465"])
    with contextlib.ExitStack() as stack:
        places = [f"container 0 {match.name}" for match in (first, following)]
        servers = [stack.enter_context(lab.open(V4, UDP, place=place)) for place in places]
        for server in servers:
            server.bind(("", 7465))
        player = Player(lab, UDP, 7465)
        first.wait_until_known()
        play(servers[0], [player] * 5)
        with lab.frozen(lab.backend(0, 0)):
            script = f"""ip link delete {first.link}; nsenter -t {following.server.pid} -n sh -ec '
                ip link set eth0 address 02:42:ac:11:00:1f; ip address add 172.17.0.31/24 dev eth0'"""
            shell(lab, script)
            player.socket.send(b"move")
            assert not readable([servers[1]], 0.2)
        assert player.ask() == TOLD
        assert not readable([servers[1]], 0)


@pytest.mark.xfail(strict=True, raises=EndedError, reason="docs/known-issues.md")
def test_known_issue_a_server_that_claims_late_and_then_restarts_keeps_its_players(lab: Lab) -> None:
    with listen(lab, 7482) as first:
        players = join(lab, first)
        claim(lab, 7482, [], "--owner=late")
    with listen(lab, 7482) as restarted:
        players[0].socket.send(b"move")
        if readable([players[0].socket, restarted], 10) == [players[0].socket]:
            raise EndedError
        assert restarted.recv(10) == b"move"


@pytest.mark.parametrize(
    ("place", "port", "sends"),
    [("container 0 0", 7487, True), (HOST, 7489, False)],
    ids=["container", "host"],
)
def test_the_next_match_at_a_target_gets_no_players_of_the_last_ones_port(
    lab: Lab, place: str, port: int, sends: bool
) -> None:
    targets = [f"{lab.backend(0, 0)['address'] if place == HOST else '172.17.0.2'}:{port + 100}"]
    with lab.open(V4, UDP, place=place) as first:
        first.bind(("", port + 100))
        claim(lab, port, targets, "--owner=first")
        play(first, players := [Player(lab, UDP, port)])
    claim(lab, port, targets, "--owner=first", ttl_s=1)
    wait_until(lambda: not is_claimed(lab, port), "the claim lapses")
    if sends:
        assert answers(players) == {TOLD}
    claim(lab, port + 1, targets, "--owner=next")
    let_nodes_look()
    with lab.open(V4, UDP, place=place) as following:
        following.bind(("", port + 100))
        players[0].take_unread()
        players[0].socket.send(b"move")
        if following in readable([players[0].socket, following], 10):
            raise PassedError
        assert answers(players) == {TOLD}


def test_nor_does_it_get_a_quiet_player_in_a_container(lab: Lab) -> None:
    test_the_next_match_at_a_target_gets_no_players_of_the_last_ones_port(lab, "container 0 0", 7491, False)
