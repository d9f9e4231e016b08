"""An operator changes the services of a running fabric, with players on, and through a site's loss."""

import contextlib
import json
import subprocess
import sys
import threading
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from ipaddress import ip_address
from pathlib import Path
from socket import AF_INET, AF_INET6, SO_REUSEADDR, SOCK_DGRAM, SOL_SOCKET, socket

import pytest
from harness import HERE, PROGRAM, SMALLEST_TOPOLOGY, TUN, BgpLab, Lab, read_greeting, wait_until
from one_host import FORWARDER, HOST, assert_both_hear, exchange, firewall, one_host_lab, restart_agent

CHAT_PORT = 7100
LOST_SITE = 2
CHAT_HOST = "backend 1 0"


def service(name: str, addresses: list[str], port: int) -> str:
    keys = {"name": name, "addresses": addresses, "protocols": ["tcp", "udp"], "ports": [port]}
    return "[[service]]\n" + "".join(f"{key} = {value!r}\n" for key, value in keys.items())


def command(lab: Lab, *words: str | Path) -> subprocess.CompletedProcess[str]:
    line = lab.command("exec", "router", "--", PROGRAM, *words, "--config", lab.info["config"])
    return subprocess.run(line, capture_output=True, text=True, timeout=120, check=False)


def try_to_apply(lab: Lab, text: str, *flags: str) -> subprocess.CompletedProcess[str]:
    file = lab.folder / "services.toml"
    file.write_text(text)
    return command(lab, "service", "apply", file, "--json", *flags)


def apply(lab: Lab, text: str, *flags: str) -> None:
    done = try_to_apply(lab, text, *flags)
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout)["all_nodes"]


def assert_refused(lab: Lab, text: str, words: str) -> None:
    before = command(lab, "service", "show").stdout
    done = try_to_apply(lab, text)
    assert done.returncode != 0
    assert words in done.stderr
    assert command(lab, "service", "show").stdout == before


def routes_to_ipv6(lab: Lab) -> int:
    return lab.run("router", "ip", "-6", "route", "show", lab.vips[AF_INET6]).count("via")


def join(lab: Lab, family: int, port: int) -> tuple[socket, int]:
    player = lab.connect(family, port=port)
    return player, read_greeting(player)["site"]


@contextlib.contextmanager
def playing(players: list[socket]) -> Iterator[None]:
    """Each of them sends 50 messages a second, and must have each one back."""
    over = threading.Event()

    def play(player: socket) -> None:
        while not over.wait(0.02):
            exchange(player)
        exchange(player)

    with ThreadPoolExecutor(len(players)) as pool:
        games = [pool.submit(play, player) for player in players]
        try:
            yield
        finally:
            over.set()
        for game in games:
            game.result()


def launch_chat(lab: Lab, services: str) -> list[socket]:
    """On an address that the fabric lacks. Returns its players: twelve by TCP, and one by UDP."""
    apply(lab, services)
    assert lab.vips[AF_INET6] in lab.run(CHAT_HOST, "ip", "address", "show", TUN)
    assert lab.start(CHAT_HOST, sys.executable, HERE / "echo_server.py", 1, 0, CHAT_PORT).stdout.readline()
    lab.run(CHAT_HOST, PROGRAM, "backend", "add", "talk", "--service=chat", "-c", lab.backend(1, 0)["config"])
    assert command(lab, "block", "add", "203.0.113.0/24", "--service=chat").returncode == 0
    wait_until(lambda: routes_to_ipv6(lab) == 3, "every forwarder announces the address")

    def is_served() -> bool:
        with contextlib.suppress(ConnectionRefusedError), lab.knock(AF_INET6, port=CHAT_PORT):
            return True
        return False

    wait_until(lambda: all(is_served() for _ in range(30)), "every forwarder knows the backend")
    talkers = [join(lab, AF_INET6, CHAT_PORT)[0] for _ in range(12)]
    return [*talkers, lab.connect(AF_INET6, SOCK_DGRAM, port=CHAT_PORT)]


def status(lab: Lab, node: dict) -> dict:
    with contextlib.suppress(subprocess.CalledProcessError):
        return lab.status(node)
    return {}


def hand_over(lab: Lab) -> None:
    lab.do("forwarder_upgrade", site=0, forwarder=0)
    lab.do("agent_upgrade", site=1, backend=0)
    wait_until(lambda: lab.handovers() == 2, "both have handed over")


def restart_without_etcd(lab: Lab, talkers: list[socket]) -> None:
    rule = "ip daddr 198.18.0.1 tcp flags syn / syn,ack reject with tcp reset"
    lab.run(
        CHAT_HOST, "nft", f"table ip cut {{ chain c {{ type filter hook output priority 0; {rule}; }}; }}"
    )
    lab.do("agent_restart", site=1, backend=0)
    wait_until(lambda: status(lab, lab.backend(1, 0)).get("services_version") == 0, "a new agent serves")
    for talker in talkers:
        exchange(talker)
    join(lab, AF_INET6, CHAT_PORT)[0].close()
    lab.run(CHAT_HOST, "nft", "delete table ip cut")


def test_services_change_under_players_and_through_a_sites_loss(tmp_path: Path) -> None:
    with BgpLab(tmp_path, SMALLEST_TOPOLOGY) as lab:
        lab.serve_echo([(site, 0) for site in range(3)])
        game = service("game", [lab.vips[AF_INET]], 7000)
        chat = service("chat", [lab.vips[AF_INET6]], CHAT_PORT)
        joined = [join(lab, AF_INET, 7000) for _ in range(24)]
        with playing([player for player, site in joined if site != LOST_SITE]):
            assert_refused(lab, chat, "live connections that would end")
            apply(lab, game)
            wait_until(lambda: routes_to_ipv6(lab) == 0, "the removed address is withdrawn")
            assert_refused(lab, game + "colour = 1", "unknown key")
            assert_refused(lab, game + service("x", [lab.backend(0, 0)["address"]], 1), "address of a node")
            lab.run(CHAT_HOST, "ip", "address", "add", "203.0.113.9/32", "dev", "lo")
            assert_refused(lab, game + service("x", ["203.0.113.9"], 1), "address of its device lo")

            talkers = launch_chat(lab, chat + game)
            with playing(talkers):
                hand_over(lab)
                assert_refused(lab, game, "live connections that would end")
            restart_without_etcd(lab, talkers)
            with playing(talkers[:-1]):
                lab.do("site_down", site=LOST_SITE)
                apply(lab, chat + game + service("late", [lab.vips[AF_INET]], 1))

            assert_refused(lab, game, "would end")
            apply(lab, game, "--force")
            for talker in talkers:
                with pytest.raises((ConnectionResetError, ConnectionRefusedError)):
                    talker.recv(1)
            wait_until(lambda: routes_to_ipv6(lab) == 0, "the removed address is withdrawn")
            assert str(CHAT_PORT) not in lab.run(CHAT_HOST, "ip", "-6", "rule")


def test_connected_sockets_outlive_their_services_first_address(tmp_path: Path) -> None:
    first = {AF_INET: "203.0.113.9", AF_INET6: "2001:db8:9::9"}
    with one_host_lab(tmp_path) as lab, contextlib.ExitStack() as stack:
        used = list(lab.vips.values())
        apply(lab, service("game", [*first.values(), *used], CHAT_PORT))
        sessions = []
        for family, address in first.items():
            server = stack.enter_context(lab.open(family, SOCK_DGRAM, place=HOST))
            server.setsockopt(SOL_SOCKET, SO_REUSEADDR, 1)
            server.bind(("", CHAT_PORT))
            player = stack.enter_context(lab.connect(family, SOCK_DGRAM, port=CHAT_PORT))
            player.send(b"join")
            server.connect(server.recvfrom(9)[1])
            assert server.getsockname()[0] == address
            sessions.append((player, server))

        def play() -> None:
            for player, server in sessions:
                assert_both_hear(player, server)

        unused = service("other", ["203.0.113.10"], 1)
        apply(lab, service("game", [*used, *first.values()], CHAT_PORT) + unused)
        play()
        apply(lab, service("game", used, CHAT_PORT))
        restart_agent(lab)
        play()
        wait_until(
            lambda: "203.0.113.10" not in lab.run(HOST, "ip", "address", "show", TUN),
            "an unused address goes",
            100,
        )
        play()


@pytest.mark.parametrize("in_two_steps", [False, True])
def test_a_renamed_services_new_backend_gets_no_flow_of_the_old_ones_target(
    tmp_path: Path, in_two_steps: bool
) -> None:
    with one_host_lab(tmp_path) as lab, lab.open(AF_INET, SOCK_DGRAM, place=HOST) as server:
        file, address = Path(lab.backend(1, 0)["config"]), lab.backend(1, 0)["address"]

        def reload(text: str) -> None:
            file.write_text(text)
            lab.run(HOST, PROGRAM, "config", "reload", file)
            lab.status(lab.backend(1, 0))  # The packet thread answers only once it has the new file.

        text = file.read_text().replace("[[backend]]\n", f'[[backend]]\ntarget = "{address}:7199"\n')
        reload(text)
        game = tomllib.loads(text)["service"][0]["name"]
        apply(lab, service(game, [lab.vips[AF_INET]], CHAT_PORT))
        apply(lab, service("arena", [lab.vips[AF_INET]], CHAT_PORT), f"--rename={game}=arena")
        server.bind(("", 7199))
        with lab.connect(AF_INET, SOCK_DGRAM, port=CHAT_PORT) as player:
            player.send(b"join")
            assert server.recv(9) == b"join"
            text += '[[backend]]\nname = "new"\nservice = "arena"\n'
            if in_two_steps:
                reload(text)
            text += f'target = "{address}:7000"\n'
            with pytest.raises(subprocess.CalledProcessError):
                reload(text)
            lab.do("backend_drain", site=1, backend=0)
            wait_until(lambda: lab.status(lab.backend(1, 0))["backends"][0]["draining"], "it drains")
            reload(text)
            with pytest.raises(ConnectionRefusedError):
                exchange(player)


def test_a_drain_waits_for_the_players_of_a_port_that_has_moved_to_its_service(tmp_path: Path) -> None:
    with one_host_lab(tmp_path) as lab, lab.connect(AF_INET, port=7000) as player:
        read_greeting(player)
        host, vips = lab.backend(1, 0), [lab.vips[AF_INET]]
        game = tomllib.loads(Path(host["config"]).read_text())["service"][0]["name"]
        apply(lab, service(game, vips, 1) + service("lobby", vips, 7000))
        lab.run(HOST, PROGRAM, "backend", "add", "second", "--service", "lobby", "-c", host["config"])
        name = lab.status(host)["name"] + "/second"
        wait_until(lambda: name in command(lab, "backend", "list").stdout, "it is registered")
        said = lab.run(HOST, PROGRAM, "backend", "drain", name, "--force", "--json", "-c", host["config"])
        assert json.loads(said)["left"] == 1


def test_each_address_must_pass_the_forwarders_firewalls(tmp_path: Path) -> None:
    with one_host_lab(tmp_path) as lab:
        game = service("game", [lab.vips[AF_INET]], 7000)
        second = str(ip_address(lab.vips[AF_INET]) + 1)
        chat = service("chat", [second], CHAT_PORT)
        forwarder = lab.info["forwarders"][0]
        apply(lab, game, "--force")
        with firewall(lab, FORWARDER, "forward", f"ip daddr {second} drop; meta nfproto ipv6 drop"):
            assert_refused(lab, game + chat, f"its firewall keeps packets for {second}")
            assert_refused(lab, game + service("chat", [lab.vips[AF_INET6]], CHAT_PORT), "its firewall keeps")
            assert lab.status(forwarder)["fault"] == ""
        apply(lab, game + chat)
        with firewall(lab, FORWARDER, "forward", f"ip daddr {second} drop"):
            wait_until(lambda: second in lab.status(forwarder)["fault"], "the forwarder has a fault")
        wait_until(lambda: lab.status(forwarder)["fault"] == "", "the fault has gone")


def test_an_agent_with_a_new_interface_removes_the_old_one(tmp_path: Path) -> None:
    with one_host_lab(tmp_path) as lab, lab.connect(AF_INET) as player:
        read_greeting(player)
        config = Path(lab.backend(1, 0)["config"])
        config.write_text(config.read_text().replace(TUN, "renamed0"))
        lab.do("agent_restart", site=1, backend=0, restart_after_ms=0)
        wait_until(lambda: TUN not in lab.run(HOST, "ip", "link"), "the old device has gone")
        lab.wait_for_agent(1, 0)
        exchange(player)
