"""A container comes late, restarts or changes its addresses, and no player suffers more than it must."""

import contextlib
from collections.abc import Iterator

import pytest
from echo_matches import TOLD, Match, Player, answers, backend_target, claim, is_claimed, matches_lab
from harness import ECHO_PORT, Lab, forget_neighbours, let_nodes_look, readable, wait_until
from running_clock import Stopwatch
from strict_host import HOST, TCP, UDP, V4, V6, exchange, flush_conntrack, nat_rules, restart_agent, shell


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("changing")) as running:
        yield running


def change(match: Match, commands: str) -> None:
    match.lab.run(HOST, "nsenter", "-t", match.server.pid, "-n", "sh", "-ec", commands)


def test_a_restarted_container_keeps_the_claim_that_it_has_repeated(lab: Lab) -> None:
    crashed = Match(lab, 21)
    crashed.claim(7421)
    player = Player(lab, UDP, 7421)
    assert player.ask() == crashed.name
    crashed.wait_until_known()
    shell(lab, f"ip link set {crashed.link} down; ip link set {crashed.link} name lingering")
    crashed.claim(7421)  # Before the agent can have heard the next one.
    restarted = Match(lab, 21)
    wait_until(lambda: Player(lab, UDP, 7421).ask() == restarted.name, "it serves", patience_s=10)
    assert is_claimed(lab, 7421)
    assert player.ask() == TOLD


def test_an_early_client_is_let_in_unless_a_server_has_heard_it(lab: Lab) -> None:
    match = Match(lab, 22)
    claim(lab, 7423, [], f"--owner={match.name}")
    let_nodes_look()
    heard, *early = (Player(lab, UDP, port) for port in (7422, 7422, 7423))
    assert answers([heard, *early]) == {TOLD}
    with lab.open(V4, UDP, place=HOST) as listener:
        listener.bind(("", 7422))
        for _ in range(5):
            heard.socket.send(b"move")
            assert listener.recv(10) in (b"who", b"move")
    assert heard.ask() == TOLD
    match.claim(7422)
    match.claim(7423)
    assert heard.ask() == TOLD
    assert answers(early) == {match.name}


def test_a_new_hardware_address_ends_nothing(lab: Lab) -> None:
    match = Match(lab, 24)
    match.claim(7424)
    players = [Player(lab, kind, 7424) for kind in (TCP, UDP)]
    assert answers(players) == {match.name}
    match.wait_until_known()
    before = shell(lab, "ip neighbour show 172.17.0.24").split("lladdr")[1].split()[0]
    change(match, "ip link set eth0 address 02:42:00:00:09:09")
    wait_until(lambda: before not in shell(lab, "ip neighbour show 172.17.0.24"), "the agent notices")
    let_nodes_look()
    assert answers([*players, Player(lab, UDP, 7424)]) == {match.name}


def test_players_of_a_former_address_are_told_while_newcomers_play(lab: Lab) -> None:
    match = Match(lab, 25)
    with nat_rules(lab, f"udp dport 7425 dnat ip to {match.targets[0]}"):
        old = Player(lab, UDP, 7425)
        assert answers([old] * 2) == {match.name}
    match.wait_until_known()
    change(match, "sysctl -q net.ipv4.conf.eth0.promote_secondaries=1; ip a add 172.17.0.26/24 dev eth0")
    with nat_rules(lab, f"udp dport 7425 dnat ip to 172.17.0.26:{ECHO_PORT}"):
        newcomer = Player(lab, UDP, 7425)
        change(match, "ip address delete 172.17.0.25/24 dev eth0")

        def is_told() -> bool:
            assert newcomer.ask() == match.name
            try:
                old.socket.send(b"move")
            except ConnectionRefusedError:
                return True
            return False

        wait_until(is_told, "an error", patience_s=10)


def test_a_masqueraded_flow_with_no_target_outlives_a_restart(lab: Lab) -> None:
    """Its only datagram waits for ARP, which leaves its hold as 0.5.0 leaves all such holds."""
    match = Match(lab, 27)
    shell(lab, "nft add rule inet docker out ip daddr 172.17.0.27 masquerade")

    def join(kind: int) -> Player:
        shell(lab, forget_neighbours("docker0"))
        player = Player(lab, kind, 7427)
        assert exchange(player.socket, b"join") == b"join"
        return player

    with nat_rules(lab, f"meta l4proto {{ tcp, udp }} th dport 7427 dnat ip to {match.targets[0]}"):
        players = [join(kind) for kind in (UDP, TCP)]
        restart_agent(lab)
        for player in players + [join(kind) for kind in (UDP, TCP)]:
            assert exchange(player.socket, b"move") == b"move"


def test_so_are_they_if_it_only_sends_from_its_new_address(lab: Lab) -> None:
    match = Match(lab, 28)
    match.claim(7428)
    player = Player(lab, TCP, 7428)
    assert player.ask() == match.name
    match.wait_until_known()
    change(match, "ip address delete 172.17.0.28/24 dev eth0; ip address add 172.17.0.29/24 dev eth0")
    with lab.open(V4, UDP, place=f"container 0 {match.name}") as metrics:

        def is_told() -> bool:
            metrics.sendto(b"load", ("172.17.0.1", 9))
            return bool(readable([player.socket], 0.01))

        wait_until(is_told, "a reset", patience_s=10)


def test_a_udp_flow_outlives_its_ports_rule_but_not_its_container(lab: Lab) -> None:
    match = Match(lab, 45)
    rule = f"udp dport 7429 dnat ip to {match.targets[0]}"
    with nat_rules(lab, rule):
        player = Player(lab, UDP, 7429)
        assert answers([player] * 2) == {match.name}
        match.wait_until_known()
    flush_conntrack(lab)
    stopwatch = Stopwatch()
    while stopwatch.running_s < 2.5:
        assert player.ask() == match.name
    assert Player(lab, UDP, 7429).ask() == TOLD
    with nat_rules(lab, rule):
        assert player.ask() == match.name
        match.crash()
        Match(lab, 45)
        assert player.ask() == TOLD


def test_a_claims_udp_flow_has_errors_until_its_ports_rule_is_back(lab: Lab) -> None:
    """The container may have its next match by then."""
    match = Match(lab, 48)
    claim(lab, 7448, [], "--owner=first")
    rule = f"udp dport 7448 dnat ip to {match.targets[0]}"
    with nat_rules(lab, rule):
        player = Player(lab, UDP, 7448)
        assert answers([player] * 2) == {match.name}
        match.wait_until_known()
    flush_conntrack(lab)
    assert player.ask() == TOLD
    with nat_rules(lab, rule):
        wait_until(lambda: player.ask() == match.name, "it is served again", patience_s=10)


@pytest.mark.parametrize(
    ("port", "harm", "repair"),
    [
        (7446, "sysctl -q net.ipv4.conf.eth0.forwarding=0", "sysctl -q net.ipv4.conf.eth0.forwarding=1"),
        (7447, "ip route add blackhole 172.17.0.47", "ip route delete blackhole 172.17.0.47"),
    ],
    ids=["no forwarding", "black hole"],
)
def test_a_udp_player_is_told_if_the_host_does_not_forward_it(
    lab: Lab, port: int, harm: str, repair: str
) -> None:
    match = Match(lab, port - 7400)
    match.claim(port)
    player = Player(lab, UDP, port)
    assert answers([player] * 2) == {match.name}
    shell(lab, harm)
    try:
        assert answers([player, Player(lab, UDP, port, knocks=True)]) == {TOLD}
    finally:
        shell(lab, repair)
    wait_until(lambda: player.ask() == match.name, "it is served again", patience_s=10)


def test_a_short_reload_gives_it_no_error(lab: Lab) -> None:
    rule = f"udp dport 7432 dnat ip to 172.17.0.2:{ECHO_PORT}"
    with nat_rules(lab, rule):
        player = Player(lab, UDP, 7432)
        assert answers([player] * 2) == {0}
        let_nodes_look()
        player.take_unread()
    flush_conntrack(lab)
    player.socket.send(b"lost")
    assert not readable([player.socket], 0.2)
    with nat_rules(lab, rule):
        let_nodes_look()
        assert player.ask() == 0


def test_a_reload_leaves_a_masqueraded_player_its_port(lab: Lab) -> None:
    """NAT stands still while the host has no rules, but keeps its entries."""
    rules = """table inet hiding {
        chain in { type nat hook prerouting priority dstnat; udp dport 7433 dnat ip to 172.17.0.2; }
        chain out { type nat hook postrouting priority srcnat; udp dport 7433 masquerade fully-random; }; }"""
    shell(lab, f"nft '{rules}'")
    ruleset = shell(lab, "nft list table inet docker; nft list table inet host") + rules
    with lab.open(V4, UDP, place="container 0 0") as server:
        server.bind(("", 7433))
        player = Player(lab, UDP, 7433)

        def source_at_server() -> object:
            player.socket.send(b"move")
            data, source = server.recvfrom(10)
            server.sendto(data, source)
            assert player.socket.recv(10) == b"move"
            return source

        before = {source_at_server() for _ in range(3)}
        shell(lab, "nft flush ruleset")
        player.socket.send(b"lost")
        let_nodes_look()
        shell(lab, f"nft '{ruleset}'")
        assert {source_at_server()} == before


def test_a_claim_of_a_silent_address_does_not_vouch_for_its_last_container(lab: Lab) -> None:
    """The next one has the same hardware address, and the agent has not heard it yet."""
    crashed, following = Match(lab, 30, "02:42:ac:11:00:1e"), Match(lab, 31)
    crashed.claim(7430)
    old = Player(lab, UDP, 7430)
    assert old.ask() == crashed.name
    crashed.wait_until_known()
    shell(lab, "ip neighbour replace 172.17.0.30 dev docker0 lladdr 02:42:ac:11:00:1e")
    shell(lab, f"ip link set {crashed.link} down")
    assert old.ask() == TOLD
    change(following, "sysctl -q net.ipv4.conf.eth0.arp_ignore=8; ip link set eth0 address 02:42:ac:11:00:1e")
    change(following, "ip address delete 172.17.0.31/24 dev eth0; ip address add 172.17.0.30/24 dev eth0")
    change(following, "ip route add default via 172.17.0.1")
    claim(lab, 7431, ["172.17.0.30:7431"])
    assert old.ask() == TOLD


@pytest.mark.parametrize(("family", "number", "gateway"), [(V4, 34, "172.17.0.1"), (V6, 35, "fd17::1")])
def test_a_link_that_is_briefly_down_resets_nobody(lab: Lab, family: int, number: int, gateway: str) -> None:
    """The container seeks its gateway meanwhile. It has several tries, for a busy machine."""
    match = Match(lab, number)
    match.claim(7400 + number)
    match.wait_until_known()
    change(
        match, "sysctl -q net.ipv4.neigh.eth0.retrans_time_ms=60000 net.ipv6.neigh.eth0.retrans_time_ms=60000"
    )
    seek = f"{forget_neighbours('eth0')}; echo >/dev/udp/{gateway}/9"
    outage = f"""ip link set {match.link} down; sleep 0.3
        nsenter -t {match.server.pid} -n bash -c '{seek}'; ip link set {match.link} up"""

    def goes_on() -> bool:
        change(match, forget_neighbours("eth0"))
        player = Player(lab, TCP, 7400 + number, family)
        if player.ask() != match.name:
            return False
        shell(lab, outage)
        return player.ask() == match.name

    wait_until(goes_on, "a connection goes on", patience_s=15)


@pytest.mark.parametrize("is_claims", [True, False], ids=["claim", "backend"])
def test_udp_flows_follow_their_server_from_the_host_to_its_first_target(lab: Lab, is_claims: bool) -> None:
    match, port = Match(lab, 36 + is_claims), 7436 + is_claims
    if is_claims:
        claim(lab, port, [], f"--owner={match.name}")
    player = Player(lab, UDP, port)
    with contextlib.ExitStack() as stack:
        with lab.open(V4, UDP, place=HOST) as first:
            first.bind(("", port))
            for number in range(20):
                if number == 10:
                    match.claim(port) if is_claims else stack.enter_context(
                        backend_target(lab, match.targets)
                    )
                    let_nodes_look()
                player.socket.send(b"move")
                first.sendto(*first.recvfrom(10))
                assert player.socket.recv(10) == b"move"
        assert player.ask() == match.name


def test_so_they_do_from_a_published_port(lab: Lab) -> None:
    match = Match(lab, 38)
    claim(lab, 7438, [], f"--owner={match.name}")
    with nat_rules(lab, f"udp dport 7438 dnat ip to {match.targets[0]}"):
        player = Player(lab, UDP, 7438)
        assert answers([player] * 2) == {match.name}
        match.claim(7438)
    flush_conntrack(lab)
    assert player.ask() == match.name


def test_a_named_target_learns_that_its_ipv6_fragments_are_too_long(lab: Lab) -> None:
    match = Match(lab, 39)
    claim(lab, 7439, ["[fd17::39]:7439"])
    player = lab.connect(V6, UDP, port=7439)
    client = player.getsockname()[0]
    device = shell(lab, f"ip route get {client}", "router").split(" dev ")[1].split()[0]
    shell(lab, f"ip route add {client} dev {device} mtu lock 1400", "router")
    with player, lab.open(V6, UDP, place=f"container 0 {match.name}") as server:
        server.bind(("::", 7439))

        def arrives() -> bool:
            player.send(b"more")
            server.sendto(bytes(3000), server.recvfrom(10)[1])
            return bool(readable([player], 0.2)) and player.recv(4000) == bytes(3000)

        wait_until(arrives, "a long reply", patience_s=5)
    shell(lab, f"ip route delete {client}", "router")
