"""Unmodified programs from Debian, all running while the site that carries them is lost."""

import hashlib
import json
import os
import select
import subprocess
import time
import types

import pytest
from harness import HERE, PROGRAM, SITES, TOPOLOGY, Lab, wait_until
from newcomers import Tries

LOST_SITE = 3
SERVER = "backend 0 0"
RUN_S = 12  # The site is lost after about 3 s, or several more on a busy machine.
DOWNLOAD_BYTES = 96 << 20
STREAMS = 7  # Each iperf3 has two.
HTTP, UPLOAD, DOWNLOAD, MQTT, ENET = 80, 5201, 5202, 1883, 47777

NGINX = """
daemon off; master_process off; pid {folder}/nginx.pid; events {{}}
http {{ access_log off; server {{ listen [::]:80 ipv6only=off; root {folder}; limit_rate {rate}; }} }}
"""


def operate(lab, *words):
    lab.run("router", PROGRAM, "backend", *words, "--config", lab.info["config"])


def start_servers(lab, folder):
    (folder / "file").write_bytes(os.urandom(DOWNLOAD_BYTES))
    (folder / "nginx.conf").write_text(NGINX.format(folder=folder, rate=DOWNLOAD_BYTES // RUN_S))
    (folder / "mosquitto.conf").write_text(
        f"listener {MQTT}\nallow_anonymous true\nuser root\nlog_dest none\n"
    )
    subprocess.run(["cc", "-O1", HERE / "enet_echo.c", "-o", folder / "enet_echo", "-lenet"], check=True)
    commands = {
        HTTP: ["nginx", "-e", "stderr", "-c", folder / "nginx.conf"],
        UPLOAD: ["iperf3", "--server", "--port", UPLOAD],
        DOWNLOAD: ["iperf3", "--server", "--port", DOWNLOAD],
        MQTT: ["mosquitto", "-c", folder / "mosquitto.conf"],
        ENET: [folder / "enet_echo", ENET],
    }
    for port, command in commands.items():
        lab.start(SERVER, *command)
        lab.wait_for_port(SERVER, port)


def client_commands(lab, folder):
    vip, vip6 = lab.info["vip"], lab.info["vip6"]
    iperf = ["iperf3", "--json", "--time", RUN_S, "--bitrate", "20M", "--client"]
    curl = ["curl", "-fsS", "--noproxy", "*", "-o"]
    return {
        "curl4": ["nat-client", *curl, folder / "curl4", f"http://{vip}/file"],
        "curl6": ["client", *curl, folder / "curl6", f"http://[{vip6}]/file"],
        "upload": ["client", *iperf, vip, "--port", UPLOAD],
        "download": ["client", *iperf, vip6, "--port", DOWNLOAD, "--reverse"],
        "mqtt": ["nat-client", "mosquitto_sub", "-d", "-h", vip, "-t", "match", "-C", 1],
        "enet": ["nat-client", folder / "enet_echo", ENET, vip, 30 * RUN_S],
    }


def start_clients(lab, folder):
    """Returns once all have connected. One that is refused after a hitch is started again."""
    commands, tries = client_commands(lab, folder), Tries()
    clients = {name: lab.start(*command) for name, command in commands.items()}

    def have_connected():
        streams = lab.run(SERVER, "ss", "-Htn", "state", "established", "src", lab.info["vip"])
        streams += lab.run(SERVER, "ss", "-Htn", "state", "established", "src", f"[{lab.info['vip6']}]")
        if ended := [name for name, client in clients.items() if client.poll() is not None]:
            assert tries.allow_another(), f"these did not get in: {ended}"
            clients.update({name: lab.start(*commands[name]) for name in ended})
            return False
        return len(streams.splitlines()) >= STREAMS and select.select([clients["enet"].stdout], [], [], 0)[0]

    wait_until(have_connected, "the clients have connected")
    return clients


def wait_until_the_lost_site_carries_them(lab):
    """After a hitch it may rightly send them elsewhere for a moment."""
    counts = [[0] * SITES]

    def carries_them():
        sites = map(lab.forwarder_statuses, range(SITES))
        counts.append([sum(one["counters"]["player_packets"] for one in site) for site in sites])
        lately = [now - before for before, now in zip(*counts[-2:], strict=True)]
        return lately.pop(LOST_SITE) > 100 * sum(lately)

    wait_until(carries_them, "the site carries the clients")


@pytest.fixture(scope="module")
def ran(tmp_path_factory):
    folder = tmp_path_factory.mktemp("programs")
    with Lab(folder, topology=TOPOLOGY + "site_share = [1, 1, 1, 100000]\n") as lab:
        # iperf3's two connections must find the same server, so at first only one takes any.
        for name in ("s0/h1", "s1", "s2", "s3"):
            operate(lab, "drain", name, "--force")
        wait_until(
            lambda: all(s["hosts_accepting"] == 1 for s in lab.forwarder_statuses(LOST_SITE)), "drains"
        )
        start_servers(lab, folder)
        clients = start_clients(lab, folder)
        operate(lab, "undrain", "s1")  # Most of these connections would now be placed elsewhere.
        time.sleep(2)
        wait_until_the_lost_site_carries_them(lab)
        lab.do("site_down", site=LOST_SITE)
        assert [name for name, client in clients.items() if client.poll() is not None] == []

        wait_until(lambda: clients["enet"].poll() is not None, "the game has ended", patience_s=60)
        lab.run(SERVER, "mosquitto_pub", "-h", "127.0.0.1", "-t", "match", "-m", "still here")
        wait_until(lambda: None not in [one.poll() for one in clients.values()], "all end", patience_s=60)
        printed = {name: client.communicate()[0] for name, client in clients.items()}
    status = {name: client.returncode for name, client in clients.items()}
    return types.SimpleNamespace(folder=folder, printed=printed, status=status)


@pytest.mark.parametrize("name", ["curl4", "curl6"])
def test_a_download_from_nginx_has_the_right_checksum(ran, name):
    assert ran.status[name] == 0
    digests = [hashlib.sha256((ran.folder / file).read_bytes()).hexdigest() for file in ("file", name)]
    assert digests[0] == digests[1]


@pytest.mark.parametrize("name", ["upload", "download"])
def test_iperf3_runs_to_its_end(ran, name):
    report = json.loads(ran.printed[name])
    assert (ran.status[name], report.get("error")) == (0, None)
    assert sum(interval["sum"]["bytes"] for interval in report["intervals"][-2:]) > 0


def test_an_idle_mqtt_session_is_still_the_same_one(ran):
    assert ran.status["mqtt"] == 0
    assert ran.printed["mqtt"].count("sending CONNECT") == 1
    assert "still here" in ran.printed["mqtt"]


def test_an_enet_game_gets_every_packet_in_order(ran):
    assert (ran.status["enet"], ran.printed["enet"]) == (0, "connected\n")
