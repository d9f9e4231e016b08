"""A guard refuses unless it has evidence, and `status` says what it cannot know."""

import json
import re
import shutil
import signal
import socket
import subprocess
import threading
import time

import pytest
from etcd_link import EtcdLink, behind_a_link
from loopback_fabric import PROGRAM, SITES, Fabric, endpoint, eventually, flowfabric, udp_frame


def test_a_site_whose_hosts_live_is_not_retired(fabric: Fabric) -> None:
    for site in SITES:
        fabric.run("backend", "weight", f"{site}/host0", 0, "--force")
    fabric.kill("east-forwarder")
    eventually(lambda: fabric.ask("status")["sites"][2]["health"] == "dead")
    assert "host0 is still running" in fabric.run("site", "retire", "east", status=1)


@pytest.mark.parametrize(
    ("command", "node", "has_table"),
    [
        ("site retire east", "east-agent", False),
        ("site retire east", "east-agent", True),
        ("site retire east", "east-forwarder", False),
        ("forwarder remove east/0", "east-forwarder", False),
    ],
)
def test_a_node_that_returns_while_a_guard_waits_for_it_stays(
    fabric: Fabric, command: str, node: str, has_table: bool
) -> None:
    admin = fabric.config(node)["node"]["admin"]
    fabric.kill("east-forwarder", "east-agent")
    eventually(lambda: len(fabric.status("west-forwarder")["dead_nodes"]) == 2)
    if not has_table:
        shutil.rmtree(fabric.folder / "east-state")
    fabric.edit(node, admin, f"{endpoint(admin)[0]}:7400")
    words = [PROGRAM, *command.split(), "--config", fabric.file("west-forwarder")]
    with socket.create_server(endpoint(admin)) as dark, subprocess.Popen(words) as guarded, dark.accept()[0]:
        time.sleep(0.1)  # The live nodes answer meanwhile.
        guarded.send_signal(signal.SIGSTOP)  # So that a slow start is still within its wait.
        try:
            fabric.start(node)
            before = eventually(lambda: fabric.status(node))["self"]["id"]
            if has_table:
                eventually(lambda: before not in fabric.status("west-forwarder")["dead_nodes"])
                eventually(lambda: before not in fabric.status("central-forwarder")["dead_nodes"])
        finally:
            guarded.send_signal(signal.SIGCONT)
        assert guarded.wait() == 1
    assert fabric.status(node)["self"]["id"] == before


def test_a_dark_site_of_several_hosts_and_forwarders_is_retired_whole(fabric: Fabric) -> None:
    nodes = ["east-forwarder", "east-agent"]
    for number in (1, 2):
        for role in ("forwarder", "agent"):
            text = fabric.file(f"east-{role}").read_text().replace("number = 0", f"number = {number}")
            text = text.replace("host0", f"host{number}").replace("east-state", f"east{number}-state")
            nodes.append(f"east{number}-{role}")
            fabric.file(nodes[-1]).write_text(re.sub(r':70([01]\d)"', rf':7{number}\1"', text))
            fabric.start(nodes[-1])
            eventually(lambda: fabric.status(nodes[-1])["ready"])
    fabric.kill(*nodes)
    eventually(lambda: len(fabric.status("west-forwarder")["dead_nodes"]) == len(nodes))
    fabric.run("site", "retire", "east")
    assert len(fabric.ask("backend", "list")) == len(fabric.ask("forwarder", "list")) == 2


def test_a_drained_host_with_a_silent_admin_port_is_not_retired(files: Fabric) -> None:
    admin = files.config("east-agent")["node"]["admin"]
    with socket.create_server(endpoint(admin)):  # It answers nothing, as behind a firewall.
        files.start_all()
        files.run("backend", "drain", "east/host0")
        time.sleep(1)
        assert "still hear" in files.run("backend", "retire", "east/host0", status=1)


def test_a_crashed_forwarder_is_no_way_in(fabric: Fabric) -> None:
    second = "second-forwarder"
    text = fabric.file("west-forwarder").read_text().replace("number = 0", "number = 1")
    fabric.file(second).write_text(re.sub(r':700(\d)"', r':730\1"', text))
    fabric.start(second)
    eventually(lambda: fabric.status(second)["ready"])
    fabric.kill(second)
    time.sleep(3)
    for site in ("east", "central"):
        fabric.run("site", "drain", site)
    assert "no other forwarder" in fabric.run("forwarder", "drain", "west/0", status=1)


def routes(fabric: Fabric) -> list[str]:
    return [row["announcement"] for row in fabric.ask("forwarder", "list")]


def start_with_two_threads(files: Fabric, node: str) -> None:
    files.edit(node, ':7001"', ':7101"')
    files.edit(node, ':7002"', ':7202"')
    files.start_all()
    files.kill(node)
    files.spawn(node, [PROGRAM, "forwarder", "--config", files.file(node), "--threads", "2"])
    eventually(lambda: routes(files) == ["preferred"] * 4)


def test_a_process_with_one_drained_thread_stands_in(files: Fabric) -> None:
    start_with_two_threads(files, "west-forwarder")
    files.run("forwarder", "drain", "west/1")
    files.run("site", "drain", "east")
    eventually(lambda: routes(files) == ["withdrawn", "withdrawn", "preferred", "withdrawn"])
    files.kill("central-forwarder")
    eventually(lambda: files.status("west-forwarder")["announcement"] == "preferred")


def test_a_default_weight_of_0_is_guarded_like_any(files: Fabric) -> None:
    files.start_all()
    for site in SITES:
        flowfabric("backend", "add", "spare", "--weight", 0, "--config", files.file(f"{site}-agent"))
    eventually(lambda: len(files.ask("backend", "list")) == 2 * len(SITES))
    files.run("backend", "weight", "east/host0/spare", 100)
    for site in SITES:
        files.run("backend", "weight", f"{site}/host0/game0", 0, "--force")
    assert "no other backend" in files.run("backend", "weight", "east/host0/spare", "default", status=1)
    files.run("backend", "weight", "east/host0/game0", "default")
    files.run("backend", "weight", "east/host0/game0", "default")


def test_the_threads_of_a_drained_one_are_no_way_in_and_say_so(files: Fabric) -> None:
    node = "west-forwarder"
    start_with_two_threads(files, node)
    files.run("forwarder", "drain", "west/1")
    files.run("site", "drain", "east")
    assert "no other forwarder" in files.run("site", "drain", "central", status=1)
    eventually(lambda: routes(files) == ["withdrawn", "withdrawn", "preferred", "withdrawn"])
    assert not files.status(node)["ready"]


def test_no_player_arrives_after_a_host_is_called_drained(files: Fabric) -> None:
    """Players come just before the drain is written, and their homes are slow to answer."""
    command_link = EtcdLink(files)
    files.start_all()
    files.edit("west-forwarder", files.etcd, command_link.url)

    def signal_homes(number: int) -> None:
        for home in ("central-forwarder", "east-forwarder"):
            files.processes[home].send_signal(number)

    def send_players(request: bytes) -> None:
        if b"request_put" not in request:
            return
        signal_homes(signal.SIGSTOP)
        with files.gateway() as player:
            for port in range(5000, 5030):
                player.sendto(udp_frame(port), endpoint(files.config("west-forwarder")["players"]["listen"]))
        threading.Timer(0.15, signal_homes, [signal.SIGCONT]).start()

    command_link.on_request = send_players
    drain = ["backend", "drain", "east/host0", "--wait", "--timeout", "5"]
    waiting = subprocess.Popen([PROGRAM, *drain, "--config", files.file("west-forwarder")])
    status = waiting.wait(60)
    time.sleep(1)
    assert status == 1 or (status, files.status("east-agent")["holds"]) == (0, 0)


def test_without_etcd_it_is_not_known_whether_a_site_can_be_lost(fabric: Fabric) -> None:
    fabric.run("site", "drain", "east")
    fabric.run("site", "drain", "central")
    assert fabric.ask("status")["can_lose_a_site"] is False
    fabric.kill("etcd")
    assert "Can lose a site now: not known" in fabric.run("status")
    assert "only the node of" in fabric.run("why", "192.0.2.9:5000", status=1)


def test_a_full_etcd_shows_in_every_status(fabric: Fabric) -> None:
    filling = f"for n in $(seq 200); do printf %01000000d 0 | etcdctl --endpoints {fabric.etcd} put big; done"
    assert b"space exceeded" in subprocess.run(["sh", "-ec", filling], capture_output=True).stderr
    status = fabric.ask("status")
    assert status["can_lose_a_site"] is False
    assert "NOSPACE" in status["reason"]
    for node in fabric.nodes:
        eventually(lambda node=node: "NOSPACE" in fabric.status(node)["etcd_trouble"])


def test_renewing_certificates_renews_the_authority(files: Fabric) -> None:
    def openssl(*words: object) -> str:
        return subprocess.check_output(["openssl", *map(str, words)], text=True)

    authority, node, old = (files.folder / "tls" / name for name in ("etcd-ca.pem", "node.pem", "old.pem"))
    renew = ["certificates", authority.parent, "--etcd", "https://192.0.2.5:2379"]
    flowfabric(*renew)
    node.rename(old)
    key = authority.with_name("etcd-ca-key.pem")
    authority.write_text(openssl("x509", "-in", authority, "-signkey", key, "-days", 1))
    flowfabric(*renew)
    next_year = int(time.time()) + 365 * 86400
    assert openssl("verify", "-attime", next_year, "-CAfile", authority, old, node).count("OK") == 2


def test_status_keeps_its_quorum_while_a_dark_sites_seats_are_emptied(files: Fabric) -> None:
    """One site hears of that late."""
    link = behind_a_link(files, "central-forwarder")
    files.start_all()
    link.answers.clear()
    before = files.status("west-forwarder")["revision"]
    files.kill("east-forwarder", "east-agent")
    eventually(lambda: files.status("west-forwarder")["revision"] > before)
    threading.Timer(0.5, link.answers.set).start()
    assert json.loads(flowfabric("status", "--json", "--config", files.file("west-forwarder")))["has_quorum"]
