"""An operator adds and removes sites, and changes the copies."""

import json
import socket
import subprocess

from loopback_fabric import PROGRAM, SITES, Fabric, endpoint, eventually, flowfabric
from test_commands import apply, service

NORTH = ["north-forwarder", "north-agent"]


def listed(sites: list[str]) -> str:
    return f"sites = {json.dumps(sites)}"


def write_north(fabric: Fabric) -> None:
    for node in NORTH:
        text = fabric.file(node.replace("north", "east")).read_text().replace(listed(SITES), "LIST")
        text = text.replace("east", "north").replace(f"{fabric.net}.4:", f"{fabric.net}.5:")
        fabric.file(node).write_text(text.replace("LIST", listed([*SITES, "north"])))
    server = fabric.servers["north"] = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(endpoint(fabric.config("north-agent")["servers"]["link"]))
    server.setblocking(False)


def standings(fabric: Fabric) -> dict[str, str]:
    return {site["name"]: site["standing"] for site in fabric.ask("status")["sites"]}


def test_a_site_joins_and_others_leave(fabric: Fabric) -> None:
    players = {site: fabric.player_of(site) for site in SITES}
    write_north(fabric)
    for node in NORTH:
        fabric.start(node)
        eventually(lambda node=node: "flowfabric site add north" in fabric.log(node))
    assert "no name for a site" in fabric.run("site", "add", "no/rth", status=2)
    assert "no site is named" in fabric.run("site", "remove", "north", status=2)
    assert listed([*SITES, "north"]) in fabric.run("site", "add", "north", "--wait")
    assert fabric.ask("status")["copies"] == 4
    eventually(lambda: fabric.status("west-forwarder")["hosts_accepting"] == 4)
    players["north"] = fabric.player_of("north")

    fabric.run("site", "copies", 3, "--wait")
    assert fabric.ask("status")["copies"] == 3

    # A file may be brought up to date, and its agent keeps its table.
    host = fabric.status("east-agent")["self"]["id"]
    fabric.edit("east-agent", listed(SITES), listed([*SITES, "north"]))
    fabric.restart("east-agent")
    assert eventually(lambda: fabric.status("east-agent"))["self"]["id"] == host

    # The fabric goes on with a removal whose command has crashed, and `site add` undoes it.
    with subprocess.Popen(
        [PROGRAM, "site", "remove", "east", "-c", fabric.file("west-forwarder")]
    ) as command:
        eventually(lambda: fabric.stored("drain/east"))
        command.kill()
    eventually(lambda: standings(fabric)["east"] == "removed")
    for group in ("site", "backend"):
        assert "site add east" in fabric.run(group, "undrain", "east", status=1)
    assert "is draining: its hosts have" in fabric.run("site", "remove", "east")
    assert {site: fabric.play(port)[0] for site, port in players.items()} == {site: site for site in players}
    fabric.run("site", "add", "east", "--wait")
    assert set(standings(fabric).values()) == {"member"}
    eventually(lambda: fabric.status("east-forwarder")["ready"])

    fabric.kill("central-forwarder", "central-agent")
    eventually(lambda: fabric.status("west-forwarder")["sites"][1]["health"] == "dead")
    assert fabric.ask("site", "remove", "central", "--wait")["removed"]
    assert list(standings(fabric)) == ["west", "east", "north"]
    assert 'peer="central"' not in fabric.get("west-forwarder", "/metrics")

    fabric.kill(*NORTH)
    eventually(lambda: fabric.ask("status")["sites_voting"] == 2)
    assert "1 of 2 sites would be alive, and the quorum would be 2" in fabric.run(
        "site", "remove", "east", status=1
    )
    assert fabric.play(20000)[0] in ("west", "east")
    fabric.kill("east-forwarder")
    eventually(lambda: fabric.status("west-forwarder")["sites"][2]["health"] != "alive")
    for change in ("add", "south"), ("remove", "north"), ("copies", 5):
        assert "only 1 of 3 sites are alive" in fabric.run("site", *change, status=1)


def test_a_fabric_begins_with_one_site_and_returns_to_one(files: Fabric) -> None:
    files.start_etcd()
    for node in files.nodes[:2]:
        files.edit(node, listed(SITES), listed(["west"]))
        files.start(node)
    assert files.play(10000)[0] == "west"
    assert "no other site" in files.run("site", "remove", "west", status=1)
    assert "no other site" in files.run("site", "remove", "west", "--force", status=1)

    # Its file names another site before it, whose place is kept.
    files.start("east-forwarder")
    flowfabric("site", "add", "east", "--wait", "--config", files.file("east-forwarder"))
    assert standings(files) == {"west": "member", "east": "member"}
    assert files.ask("site", "remove", "east")["removed"]
    assert files.processes["east-forwarder"].wait(60) != 0
    assert files.ask("status")["quorum"] == 1
    assert files.play(10001)[0] == "west"


def test_no_command_gives_up_a_host_for_which_players_wait(fabric: Fabric) -> None:
    def game(*ports: int) -> str:
        return f"{service('game', *ports)}reset_after_ms = 30000\n"

    apply(fabric, game(7777, 7778))
    player = fabric.player_of("east")
    fabric.kill("east-agent")
    eventually(lambda: fabric.status("west-forwarder")["hosts_in_grace"])
    assert "may still be waiting" in apply(fabric, game(7777), status=1)
    assert "its players wait" in fabric.run("backend", "retire", "east/host0", status=1)
    assert not fabric.ask("site", "remove", "east")["removed"]
    fabric.start("east-agent")
    assert fabric.play(player)[0] == "east"


def test_a_dead_hosts_claim_holds_up_the_removal_of_its_port(fabric: Fabric) -> None:
    apply(fabric, service("game", 7777, 7778, 7779))
    eventually(lambda: fabric.post("east-agent", "/claim?ports=7778&ttl_s=0") == 200)
    fabric.kill("east-agent")
    assert "claim on port 7778" in apply(fabric, service("game", 7777), status=1)
    apply(fabric, service("game", 7777, 7778))


def test_a_reload_takes_no_list_of_sites_that_a_start_would_refuse(fabric: Fabric) -> None:
    reload = ["config", "reload", fabric.file("west-forwarder")]
    swapped = [SITES[0], *reversed(SITES[1:])]
    fabric.edit("west-forwarder", listed(SITES), listed(swapped))
    assert "in this order" in flowfabric(*reload, status=1)
    fabric.edit("west-forwarder", listed(swapped), listed([*SITES, "north"]))
    flowfabric(*reload)
