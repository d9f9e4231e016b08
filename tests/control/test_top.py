"""`top`, `why` and `flow` with the files that `init` writes, and admin ports that no other host reaches."""

import contextlib
import json
import os
import pty
import subprocess
import threading
import urllib.error
import urllib.request
from collections.abc import Iterator

import pytest
from loopback_fabric import DIRECT, PLAYER, PROGRAM, Fabric, endpoint, eventually, flowfabric, udp_frame


@pytest.fixture(scope="module")
def fabric(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fabric]:
    with contextlib.closing(Fabric(tmp_path_factory.mktemp("top"))) as made:
        for number, node in enumerate(made.nodes):
            address, _ = endpoint(made.config(node)["node"]["admin"])
            made.edit(node, f'admin = "{address}:', f'admin = "{made.net}.{100 + number}:')
        made.start_all()
        yield made


@contextlib.contextmanager
def playing(fabric: Fabric, port: int) -> Iterator[None]:
    ingress, over = endpoint(fabric.config("west-forwarder")["players"]["listen"]), threading.Event()

    def send() -> None:
        with fabric.gateway() as player:
            while not over.wait(0.002):
                player.sendto(udp_frame(port), ingress)

    threading.Thread(target=send).start()
    try:
        yield
    finally:
        over.set()


def top(fabric: Fabric) -> dict:
    return fabric.ask("top", "--interval", 0.3)


def test_the_nodes_own_addresses_answer_the_commands_and_nobody_else(fabric: Fabric) -> None:
    admins = [json.loads(value)["admin"] for value in fabric.stored("common/forwarder/").values()]
    assert {endpoint(admin)[0] for admin in admins} == {"0.0.0.0"}
    site, _ = fabric.play(5000)
    eventually(lambda: fabric.ask("flow", f"{PLAYER}:5000")[0]["held"])
    eventually(lambda: top(fabric)["nodes_heard"] == 6)

    node = fabric.config(f"{site}-agent")["node"]
    url = f"http://{endpoint(node['address'])[0]}:{endpoint(node['admin'])[1]}"
    token = flowfabric("key", "token", "--change", fabric.folder / "fabric.key").strip()
    for path, body in ("/status", None), ("/reload", b""):
        with pytest.raises(urllib.error.HTTPError, match="403"):
            DIRECT.open(urllib.request.Request(url + path, body, {"Authorization": f"Bearer {token}"}))


def test_it_names_the_busy_service_address_and_port_and_the_cause_of_drops(fabric: Fabric) -> None:
    with playing(fabric, 5001):
        view = eventually(
            lambda: (
                (one := top(fabric))["addresses"][:1]
                and one["addresses"][0]["packets_per_s"]
                and one["services"][0]["packets_in_per_s"]
                and one
            )
        )
        assert [view[kind][0]["name"] for kind in ("services", "addresses", "ports")] == [
            "game",
            f"{PLAYER}/32",
            "198.51.100.1:7777",
        ]
        game = view["services"][0]
        assert game["bytes_in_per_s"] == pytest.approx(2 * game["packets_in_per_s"], abs=2)
        assert [site["packets_in_per_s"] for site in view["sites"][1:]] == [0, 0]

        fabric.run("block", "add", PLAYER)
        eventually(lambda: "blocked" in [cause["name"] for cause in top(fabric)["dropped_packets"]])
    with playing(fabric, 5002):
        eventually(
            lambda: (
                (why := fabric.ask("why", PLAYER))["endings"][-1]["cause"] == "blocked"
                and why["nodes_silent"] == 0
            )
        )

    def has_too_many_endings() -> bool:
        with fabric.gateway() as player:
            for port in range(6000, 6101):
                player.sendto(udp_frame(port), endpoint(fabric.config("west-forwarder")["players"]["listen"]))
        return "1 of 6 nodes left older endings out" in fabric.run("why", PLAYER)

    assert "older" not in fabric.run("why", PLAYER)
    eventually(has_too_many_endings)
    fabric.run("block", "remove", PLAYER)


@pytest.mark.parametrize("option", ["--interval=0", "--interval=nan", "--count=-1"])
def test_bad_options_are_refused(fabric: Fabric, option: str) -> None:
    fabric.run("top", option, status=2)


def test_a_terminal_goes_on_through_the_loss_of_a_site_and_of_etcd(fabric: Fabric) -> None:
    screen, terminal = pty.openpty()
    command = [PROGRAM, "top", "--interval=0.2", "--config", fabric.file("central-agent")]
    fabric.processes["top"] = subprocess.Popen(command, stdout=terminal)
    os.close(terminal)
    with os.fdopen(screen) as lines:

        def shows(text: str) -> None:
            eventually(lambda: any(text in lines.readline() for _ in range(30)))

        shows("Can lose a site now: yes")
        fabric.kill("east-forwarder", "east-agent", "etcd")
        shows("4 of 6 nodes answer. etcd does not answer")
        shows("Can lose a site now: no")
