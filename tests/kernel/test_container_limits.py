"""Known issues of containers and of NAT on a game host."""

import contextlib
import json
import subprocess
from collections.abc import Iterator

import pytest
from echo_matches import TOLD, Match, Player, answers, claim, is_claimed, matches_lab
from harms import PassedError
from harness import ECHO_PORT, Lab, readable, wait_until
from one_host import SilenceError, firewall, require_device_type
from strict_host import HOST, PORTS, TCP, UDP, restart_agent, shell, wait_for_hosts


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with matches_lab(tmp_path_factory.mktemp("limits")) as running:
        yield running


@pytest.mark.xfail(strict=True, raises=PassedError, reason="docs/known-issues.md")
def test_known_issue_a_new_firewall_rule_stops_a_published_ports_open_connection(lab: Lab) -> None:
    player = Player(lab, TCP, PORTS["container"])
    assert player.ask() == 0
    with firewall(lab, HOST, "forward", "drop"), contextlib.suppress(ConnectionError):
        player.socket.send(b"?")
        if readable([player.socket], 5) and player.socket.recv(1) == b"?":
            raise PassedError


@pytest.mark.xfail(strict=True, raises=SilenceError, reason="docs/known-issues.md")
def test_known_issue_a_container_behind_a_gateway_is_missed_when_it_vanishes(lab: Lab) -> None:
    match = Match(lab, 3)
    words = ["ip", "address", "add", "172.30.0.2/32", "dev", "eth0"]
    lab.inside(f"container 0 {match.name}", lambda: subprocess.run(words, check=True))
    shell(lab, "ip route add 172.30.0.2 via 172.17.0.3")
    claim(lab, 7450, [f"172.30.0.2:{ECHO_PORT}"])
    player = Player(lab, TCP, 7450)
    assert player.ask() == match.name
    match.crash()
    if not readable([player.socket], 2.5):
        raise SilenceError


def give_macvlan(match: Match, number: int) -> str:
    """Its IP and hardware addresses end in that number. Returns a script that brings it up."""
    script = f"""ip link add link wire name inner address 02:42:ac:13:00:{number} type macvlan mode bridge
        ip link set inner netns {match.server.pid}
        nsenter -t {match.server.pid} -n ip address add 172.19.0.{number}/24 dev inner"""
    shell(match.lab, script)
    start = "ip link set inner up; ip route replace default via 172.19.0.1"
    return f"nsenter -t {match.server.pid} -n sh -ec '{start}'"


@pytest.fixture(scope="module")
def wire(lab: Lab) -> None:
    require_device_type("macvlan")
    script = """ip link add wire up type veth peer name socket; ip link set socket up
        ip link add link wire name shim up type macvlan mode bridge; ip address add 172.19.0.1/24 dev shim"""
    shell(lab, script)


def play_on_macvlan(lab: Lab, number: int) -> tuple[Player, str, str]:
    """Also returns a script that gives its container's addresses to another, and one that removes it."""
    first, following = Match(lab, number), Match(lab, number + 1)
    shell(lab, give_macvlan(first, number))
    first.targets = [f"172.19.0.{number}:{ECHO_PORT}"]
    wait_for_hosts(lab, 1)
    first.claim(7450 + number)
    player = Player(lab, UDP, 7450 + number)
    assert player.ask() == first.name
    first.wait_until_known()
    link = f"nsenter -t {first.server.pid} -n ip link"
    return player, f"{link} set inner down; {give_macvlan(following, number)}", f"{link} delete inner"


@pytest.mark.usefixtures("wire")
def test_a_macvlan_container_is_told_from_its_successor_also_by_the_next_agent(lab: Lab) -> None:
    player, replace, remove = play_on_macvlan(lab, 16)
    restart_agent(lab)
    assert player.ask() != TOLD
    shell(lab, f"{replace}; {remove}")
    wait_until(lambda: not is_claimed(lab, 7466), "its claim ends", patience_s=10)
    assert player.ask() == TOLD


@pytest.mark.usefixtures("wire")
@pytest.mark.xfail(strict=True, raises=PassedError, reason="docs/known-issues.md")
def test_known_issue_a_macvlan_container_that_is_replaced_passes_on_no_player(lab: Lab) -> None:
    """It has several tries, since each must fit into the 900 ms for which the kernel goes on alone."""
    for number in range(20, 40, 2):
        player, replace, _ = play_on_macvlan(lab, number)
        (first,) = answers([player] * 20)
        with lab.frozen(lab.backend(0, 0)), contextlib.suppress(ConnectionError):
            shell(lab, replace)
            player.take_unread()
            player.socket.send(b"who")
            if readable([player.socket], 0.3) and json.loads(player.socket.recv(200))["number"] != first:
                raise PassedError


def test_a_macvlan_container_may_send_its_replies_past_the_host(lab: Lab) -> None:
    """Its gateway is the host's own, as Docker makes it."""
    require_device_type("macvlan")
    match = Match(lab, 60)
    gateway = json.loads(shell(lab, "ip -json -4 route show default"))[0]["gateway"]
    hardware_address = json.loads(shell(lab, f"ip -json neighbour show {gateway}"))[0]["lladdr"]
    script = f"""ip link add link eth0 name beside up type macvlan mode bridge
        ip address add 172.20.0.1/24 dev beside
        ip link add link eth0 name inner type macvlan mode bridge
        ip link set inner netns {match.server.pid}"""
    shell(lab, script)
    match.shell(f"""ip address add 172.20.0.60/24 dev inner; ip link set inner up
        ip neighbour add {gateway} lladdr {hardware_address} dev inner
        ip route replace default via {gateway} dev inner onlink""")
    wait_for_hosts(lab, 1)
    claim(lab, 7460, [f"172.20.0.60:{ECHO_PORT}"])
    players = [Player(lab, kind, 7460) for kind in (TCP, UDP)]
    assert answers(players * 3) == {match.name}
    restart_agent(lab)
    assert answers(players) == {match.name}
