"""The operator's commands, against real nodes."""

import json
import os
import re
import socket
import subprocess
from pathlib import Path

import pytest
from loopback_fabric import PLAYER, PROGRAM, SITES, Fabric, endpoint, eventually, flowfabric

ROOT = Path(__file__).parents[2]


def accepting(fabric, hosts):
    eventually(lambda: fabric.status("west-forwarder")["hosts_accepting"] == hosts)


def test_config_check_names_each_mistake(files):
    good, bad = files.file("west-forwarder"), files.file("west-agent")
    bad.write_text(bad.read_text().replace('"7777"', '"0"') + "colour = 1\n")
    output = flowfabric("config", "check", good, bad, status=2)
    assert f"{good}: valid" in output
    assert f"{bad}:12: service[0].ports[0]: expected a port" in output
    assert "backend[0].colour: unknown key" in output
    assert "exists already" in flowfabric("key", "new", files.folder / "fabric.key", status=2)


def test_a_missing_command_lists_the_choices():
    assert "Find a player's connection" in flowfabric(status=2)
    assert "undrain" in flowfabric("site", status=2)


def test_flow_names_the_backend_that_got_the_packets(fabric):
    site, _ = fabric.play(5000)
    eventually(lambda: all(row["knows"] for row in fabric.ask("flow", f"{PLAYER}:5000")[0]["sites"]))
    assert f"Backend: {site}/host0/game0" in fabric.run("flow", f"{PLAYER}:5000")
    assert "no home in reach knows" in fabric.run("flow", f"{PLAYER}:5001", status=1)
    counts = {row["name"]: row["connections"] for row in fabric.ask("backend", "list")}
    assert counts == {f"{each}/host0/game0": int(each == site) for each in SITES}


def test_a_drained_backend_keeps_its_players_and_gets_no_more(fabric):
    site, _ = fabric.play(5000)
    second, last = (each for each in SITES if each != site)
    waited = fabric.run("backend", "drain", f"{site}/host0/game0", "--wait", "--timeout", 1, status=1)
    assert "connections left: 1" in waited
    assert fabric.ask("backend", "drain", f"{second}/host0", "--wait")["drained"]
    assert "refused" in fabric.run("backend", "weight", f"{last}/host0/game0", 0, status=1)
    accepting(fabric, 1)
    assert {fabric.play(port)[0] for port in range(6000, 6010)} == {last}
    assert fabric.play(5000)[0] == site
    fabric.run("backend", "undrain", f"{site}/host0")
    accepting(fabric, 2)


def test_one_command_drains_a_sites_servers(fabric):
    site, _ = fabric.play(5000)
    second, last = (each for each in SITES if each != site)
    assert "connections left: 1" in fabric.run("backend", "drain", site, "--wait", "--timeout", 1, status=1)
    assert f"servers of {site} are draining" in fabric.run("status")
    fabric.run("backend", "drain", f"{second}/host0")
    assert fabric.ask("backend", "drain", second, "--wait")["drained"]
    assert "no other backend" in fabric.run("backend", "drain", last, status=1)
    flowfabric("backend", "add", "later", "--config", fabric.file(f"{site}-agent"))
    eventually(
        lambda: [row["draining"] for row in fabric.status(f"{site}-agent")["backends"]] == [True, True]
    )
    accepting(fabric, 1)
    assert {fabric.play(port)[0] for port in range(6000, 6010)} == {last}
    assert fabric.play(5000)[0] == site
    assert "with its site" in fabric.run("backend", "undrain", f"{site}/host0")
    for each in (site, second):
        fabric.run("backend", "undrain", each)
    accepting(fabric, 2)
    assert [row["name"] for row in fabric.ask("backend", "list") if row["draining"]] == [
        f"{second}/host0/game0"
    ]


def test_a_failing_check_stops_new_connections_and_resets_nobody(fabric):
    site, _ = fabric.play(5000)
    agent = f"{site}-agent"
    address = f"{fabric.net}.9:7040"
    with socket.create_server(endpoint(address)):
        check = f'check = {{ kind = "tcp", address = "{address}", interval_ms = 50 }}\n'
        fabric.file(agent).write_text(fabric.file(agent).read_text() + check)
        flowfabric("config", "reload", fabric.file(agent))
        assert fabric.status(agent)["backends"][0]["healthy"]
    accepting(fabric, 2)
    assert site not in {fabric.play(port)[0] for port in range(6000, 6020)}
    assert fabric.play(5000)[0] == site
    second, last = (each for each in SITES if each != site)
    fabric.run("backend", "drain", f"{second}/host0")
    assert "no other backend" in fabric.run("backend", "drain", f"{last}/host0", status=1)
    fabric.run("backend", "undrain", f"{second}/host0")
    with socket.create_server(endpoint(address)):
        accepting(fabric, 3)


def test_an_added_backend_serves_and_a_bad_change_is_refused_whole(fabric):
    file = fabric.file("east-agent")
    flowfabric("backend", "add", "game1", "--weight", 10000, "--config", file)
    ports = iter(range(6000, 9000))
    eventually(lambda: fabric.play(next(ports)) == ("east", 1))
    assert "used twice" in flowfabric("backend", "add", "game1", "--config", file, status=2)
    file.write_text(file.read_text().replace("7777", "7778") + '[[backend]]\nname = "game2"\n')
    fabric.hang_up("east-agent")
    assert "service: changes only" in eventually(lambda: fabric.status("east-agent")["reload_refusal"])
    assert [row["name"] for row in fabric.status("east-agent")["backends"]] == ["game0", "game1"]


@pytest.mark.parametrize(
    "line",
    ["backend = []", 'backend = [{ name = "game0" }]', 'backend = [  # é ]\n  { name = "game0" },  # }\n]'],
)
def test_a_backend_is_added_to_an_inline_list_too(files: Fabric, line: str) -> None:
    files.edit("east-agent", '[[backend]]\nname = "game0"', "")
    file = files.file("east-agent")
    file.write_text(f"{line}\n{file.read_text()}")
    before = files.config("east-agent")["backend"]
    options = ["--weight", 7, "--check", "127.0.0.1:9", "--config", file]
    assert "serves once the agent" in flowfabric("backend", "add", "game1", *options, status=1)
    check = {"kind": "tcp", "address": "127.0.0.1:9"}
    assert files.config("east-agent")["backend"] == [
        *before,
        {"name": "game1", "weight": 7, "check": check},
    ]


def test_an_added_backend_draws_no_players_to_its_host_before_its_check_passes(fabric: Fabric) -> None:
    def weights() -> list[int]:
        return [row["weight"] for row in fabric.ask("backend", "list") if row["name"] == "east/host0/game1"]

    with socket.create_server((f"{fabric.net}.9", 0)) as unused:
        address = unused.getsockname()
    options = ["--weight", 7, "--check", f"{address[0]}:{address[1]}", "--config", fabric.file("east-agent")]
    flowfabric("backend", "add", "game1", *options)
    assert eventually(weights) == [0]
    with socket.create_server(address):
        eventually(lambda: weights() == [7])


def test_an_agent_with_a_mistyped_port_gets_no_new_players(fabric):
    site, _ = fabric.play(5000)
    agent = f"{site}-agent"
    right = fabric.file(agent).read_text()
    fabric.file(agent).write_text(right.replace('"7777"', '"7777-7778"'))
    fabric.kill(agent)
    fabric.start(agent)
    assert "7777-7778 here, but 7777 in etcd" in eventually(
        lambda: fabric.status(agent)["service_difference"]
    )
    accepting(fabric, 2)
    assert not fabric.status(agent)["ready"]
    assert site not in {fabric.play(port)[0] for port in range(6000, 6020)}
    assert fabric.play(5000)[0] == site
    flowfabric("service", "update", "--config", fabric.file(agent))
    accepting(fabric, 3)
    assert "7777 here" in flowfabric(
        "forwarder", "--take-over", "--config", fabric.file("west-forwarder"), status=1
    )
    assert fabric.play(5000)[0] == site


def test_the_runbook_cures_a_full_etcd(fabric):
    def etcdctl(script):
        environment = {**os.environ, "ETCDCTL_ENDPOINTS": fabric.etcd}
        return subprocess.run(["sh", "-ec", script], env=environment, capture_output=True, text=True)

    assert (
        "space exceeded"
        in etcdctl("for n in $(seq 200); do printf %01000000d 0 | etcdctl put big; done").stderr
    )
    assert "NOSPACE" in fabric.run("backend", "drain", "east/host0", status=1)
    runbook = (ROOT / "docs/operate/runbook.md").read_text().partition("## etcd is full")[2]
    etcdctl(re.search(r"(\n    .*)+", runbook)[0]).check_returncode()
    assert fabric.ask("backend", "drain", "east/host0", "--wait")["drained"]


@pytest.mark.parametrize(("noun", "part"), [("backend", "/host0"), ("backend", ""), ("forwarder", "/0")])
def test_drains_begun_together_leave_one(fabric, noun, part):
    for _ in range(3):
        drains = [
            subprocess.Popen([PROGRAM, noun, "drain", site + part, "--config", fabric.file("west-forwarder")])
            for site in SITES
        ]
        accepted = [drain.wait() == 0 for drain in drains]
        assert not all(accepted)
        assert [row["draining"] for row in fabric.ask(noun, "list")] == accepted
        for site in SITES:
            fabric.run(noun, "undrain", site + part)


@pytest.mark.parametrize("parts", [["/host0"] * 3, ["", "/host0"]])
def test_drains_of_one_host_that_overlap_leave_one_and_undo_none(fabric, parts):
    fabric.run("backend", "drain", "east/host0")
    targets = [site + part for site in ("west", "central") for part in parts]
    for _ in range(15):
        command = [PROGRAM, "backend", "drain", "--config", fabric.file("west-forwarder")]
        drains = [subprocess.Popen([*command, target]) for target in targets]
        accepted = {t.split("/")[0] for t, drain in zip(targets, drains, strict=True) if drain.wait() == 0}
        drained = {row["name"].split("/")[0] for row in fabric.ask("backend", "list") if row["draining"]}
        assert len(accepted) == 1
        assert drained == {"east", *accepted}
        for target in set(targets):
            fabric.run("backend", "undrain", target)


def test_the_last_site_is_not_drained(fabric):
    assert fabric.ask("site", "drain", "east", "--wait")["drained"]
    assert fabric.ask("forwarder", "drain", "central/0", "--wait")["drained"]
    assert "refused" in fabric.run("site", "drain", "west", status=1)
    assert [row["announcement"] for row in fabric.ask("forwarder", "list")] == [
        "preferred",
        *["withdrawn"] * 2,
    ]
    assert "no site but west" in fabric.ask("status")["reason"]
    fabric.play(5000)
    fabric.run("site", "undrain", "east")
    eventually(lambda: fabric.status("east-forwarder")["ready"])


def test_a_dark_site_is_shown_retired_and_taken_back(fabric):
    assert "not declared dead" in fabric.run("site", "retire", "east", status=1)
    assert "still running" in fabric.run("backend", "retire", "east/host0", status=1)
    fabric.kill("east-forwarder", "east-agent")
    eventually(lambda: re.search(r"east +dead +no", fabric.run("status")))
    assert "the quorum is 2" in fabric.run("forwarder", "remove", "central/0", status=1)
    fabric.run("site", "retire", "east")
    assert [(row["forwarders"], row["hosts"]) for row in fabric.ask("status")["sites"]] == [
        (1, 1),
        (1, 1),
        (0, 0),
    ]
    fabric.start("east-forwarder")
    fabric.start("east-agent")
    eventually(lambda: fabric.ask("status")["can_lose_a_site"])
    accepting(fabric, 3)


def test_status_and_connections_need_no_etcd(fabric):
    fabric.kill("etcd")
    status = fabric.ask("status")
    assert (status["etcd_reachable"], status["sites_voting"]) == (False, 3)
    fabric.play(5000)


def test_a_drain_outlives_an_agent_that_restarts_without_etcd(fabric):
    fabric.run("backend", "drain", "east/host0", "--wait")
    fabric.kill("etcd", "east-agent")
    fabric.start("east-agent")
    assert eventually(lambda: fabric.status("east-agent"))["draining"]


def test_a_key_is_rotated_with_no_datagram_refused(fabric):
    key = fabric.folder / "fabric.key"
    owner = fabric.play(5000)
    old = flowfabric("key", "show", key).split()
    for step in ("add", "promote", "drop"):
        flowfabric("key", "rotate", step, key)
        for node in fabric.nodes:
            flowfabric("config", "reload", fabric.file(node))
            assert fabric.play(5000) == owner
    for status in map(fabric.status, fabric.nodes):
        assert status["keys"] == flowfabric("key", "show", key).split() != old
        assert status["counters"]["dropped_datagrams"]["unauthenticated"] == 0


def test_an_admin_port_beyond_loopback_needs_the_token(files):
    """The node runs in a network namespace of its own, where the wildcard address is only its loopback."""
    file = files.file("west-forwarder")
    file.write_text(re.sub('admin = ".*"', 'admin = "0.0.0.0:7001"', file.read_text()))
    token = flowfabric("key", "token", files.folder / "fabric.key").strip()
    script = 'ip link set lo up; exec "$0" forwarder --config "$1"'
    files.spawn("west-forwarder", ["unshare", "--net", "sh", "-c", script, PROGRAM, file])
    inside = ["nsenter", f"--net=/proc/{files.processes['west-forwarder'].pid}/ns/net"]

    def code(*words):
        curl = ["curl", "-s", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}", *words]
        return subprocess.run(
            [*inside, *curl, "http://127.0.0.1:7001/none"], capture_output=True, text=True
        ).stdout

    own = Path("/proc/self/ns/net").readlink()
    eventually(lambda: Path(inside[1].removeprefix("--net=")).readlink() != own)
    eventually(lambda: code() == "401")
    assert code("--user", "any:wrong") == "401"
    assert code("--user", f"any:{token}") == "404"
    assert code("--user", f"any:{token}", "--data", "") == "401"
    token = flowfabric("key", "token", "--change", files.folder / "fabric.key").strip()
    assert code("--user", f"any:{token}", "--data", "") == "404"


def test_metrics_and_alerts_pass_promtool(fabric):
    metrics = [fabric.get(node, "/metrics") for node in ("west-forwarder", "west-agent")]
    for text in metrics:
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    subprocess.run(["promtool", "test", "rules", ROOT / "tests/control/alerts_test.yml"], check=True)
    exported = set(re.findall(r"^flowfabric_\w+", "".join(metrics), re.MULTILINE))
    exported.add("flowfabric_free_ports")  # It takes a service with claimed ports: see test_leases.py.
    for file in ("packaging/alerts.yml", "docs/reference/metrics.md"):
        assert set(re.findall(r"flowfabric_\w+", (ROOT / file).read_text())) <= exported


def test_a_browser_shows_the_status_page(fabric):
    eventually(lambda: fabric.status("west-forwarder")["events"])
    fabric.kill("east-forwarder", "east-agent")
    eventually(lambda: "site east is dead" in json.dumps(fabric.status("west-forwarder")["events"]))
    browser = [
        "chromium",
        "--headless",
        "--no-sandbox",
        f"--user-data-dir={fabric.folder}/browser",
        "--dump-dom",
    ]
    offline = ["--no-proxy-server", f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {fabric.net}.*"]
    page = subprocess.check_output(
        [*browser, *offline, fabric.url("west-forwarder", "/")], text=True, timeout=200
    )
    assert '<td>east</td><td>member</td><td><span class="bad">dead</span></td>' in page
    assert page.count("<circle") == 3
    assert not re.search("<script|src=|href=", page)
