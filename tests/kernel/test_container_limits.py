"""Known issues of containers and of NAT on a game host."""

import contextlib
import subprocess
from collections.abc import Iterator

import pytest
from echo_matches import TOLD, Match, Player, claim, matches_lab
from harness import ECHO_PORT, Lab, readable
from one_host import SilenceError, firewall, require_device_type
from strict_host import HOST, PORTS, TCP, UDP, shell, wait_for_hosts


class PassedError(Exception):
    pass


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


def on_macvlan(match: Match, number: int) -> str:
    """A script that moves it there. Its IP and hardware addresses end in that number."""
    return f"""ip link add link wire name inner address 02:42:ac:13:00:{number} type macvlan mode bridge
        ip link set inner netns {match.server.pid}
        nsenter -t {match.server.pid} -n sh -ec 'ip address add 172.19.0.{number}/24 dev inner
            ip link set inner up; ip route replace default via 172.19.0.1'"""


@pytest.mark.xfail(strict=True, raises=PassedError, reason="docs/known-issues.md")
def test_known_issue_a_macvlan_container_that_is_replaced_passes_on_no_player(lab: Lab) -> None:
    """It has several tries, since an agent that is stopped for too long ends the player."""
    require_device_type("macvlan")
    script = """ip link add wire up type veth peer name socket; ip link set socket up
        ip link add link wire name shim up type macvlan mode bridge; ip address add 172.19.0.1/24 dev shim"""
    shell(lab, script)
    for number in (10, 12, 14):
        first, following = Match(lab, number), Match(lab, number + 1)
        shell(lab, on_macvlan(first, number))
        first.targets = [f"172.19.0.{number}:{ECHO_PORT}"]
        wait_for_hosts(lab, 1)
        first.claim(7450 + number)
        player = Player(lab, UDP, 7450 + number)
        assert player.ask() == first.name
        first.wait_until_known()
        with lab.frozen(lab.backend(0, 0)):
            shell(lab, f"nsenter -t {first.server.pid} -n ip link del inner; {on_macvlan(following, number)}")
        if (answer := player.ask()) == following.name:
            raise PassedError
        assert answer == TOLD
