"""Known issues of containers and of NAT on a game host."""

import contextlib
import subprocess
from collections.abc import Iterator

import pytest
from echo_matches import Match, Player, claim, matches_lab
from harness import ECHO_PORT, Lab, readable
from one_host import SilenceError, firewall
from strict_host import HOST, PORTS, TCP, shell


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
