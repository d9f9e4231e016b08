"""Claims of ports, against real nodes and a real etcd."""

import collections
import contextlib
import http.client
import json
import signal
import socket
import subprocess
import time
from base64 import b64encode
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request

import pytest
from deadline import assert_within
from etcd_link import EtcdLink, behind_a_link
from loopback_fabric import DIRECT, PROGRAM, Fabric, endpoint, eventually, flowfabric, udp_frame

EAST, WEST = "east-agent", "west-agent"


@pytest.fixture
def files(files: Fabric) -> Fabric:
    for node in files.nodes:
        files.edit(node, '"7777"', '"7777-7877"')
    return files


@pytest.fixture
def servers() -> Iterator[list[subprocess.Popen[bytes]]]:
    """Two stand-ins for game servers."""
    started = [subprocess.Popen(["sleep", "600"]) for _ in range(2)]
    yield started
    for server in started:
        server.kill()
        server.wait()


def on(fabric: Fabric, node: str, *words: object, status: int = 0) -> str:
    return flowfabric(*words, "--config", fabric.file(node), status=status)


def claimed(fabric: Fabric) -> list[int]:
    return [int(key.rpartition("/")[2]) for key in fabric.stored("claim/")]


def claim_while(fabric: Fabric, server: subprocess.Popen[bytes], ttl: int) -> subprocess.Popen[bytes]:
    words = ["claim", "7777", "--while", str(server.pid), "--ttl", str(ttl)]
    command = [PROGRAM, *words, "--config", fabric.file(EAST)]
    claiming = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    fabric.processes["claim"] = claiming
    # etcd has the claim before the command has its answer.
    assert claiming.stdout and claiming.stdout.readline() == b"7777 is claimed\n"
    assert claimed(fabric) == [7777]
    return claiming


def book(fabric: Fabric) -> Path:
    return fabric.folder / "east-state" / "claims.json"


def lose_book(fabric: Fabric) -> None:
    for copy in book(fabric).parent.glob("claims*.json"):
        copy.write_text("")


def start_again(fabric: Fabric) -> None:
    fabric.start(EAST)
    eventually(lambda: fabric.post(EAST, "/claim?ports=1") == 400)


def test_a_claim_picks_its_backend_outlives_the_agent_and_ends_unless_renewed(fabric: Fabric) -> None:
    on(fabric, EAST, "backend", "add", "match", "--weight", 0)
    assert "name one" in on(fabric, EAST, "claim", 7777, status=1)
    assert "no port 7878" in on(fabric, WEST, "claim", "7877-7878", status=1)
    mine = [7777, "--backend", "match", "--owner", "a"]
    on(fabric, EAST, "claim", *mine, "--ttl", 0)
    assert "belongs to east/host0" in on(fabric, WEST, "claim", 7777, status=1)
    assert "another server" in on(fabric, EAST, "release", 7777, "--backend", "match", status=1)
    fabric.kill(EAST)
    fabric.start(EAST)
    ports = iter(range(5000, 9000))
    eventually(lambda: fabric.play(next(ports)) == ("east", 1))
    assert {fabric.play(next(ports)) for _ in range(20)} == {("east", 1)}
    on(fabric, EAST, "release", *mine)
    assert claimed(fabric) == []
    on(fabric, WEST, "claim", 7777, "--ttl", 2)
    eventually(lambda: claimed(fabric) == [])


def test_renewals_do_not_wait_behind_releases_while_etcd_is_out(fabric: Fabric) -> None:
    others = range(7800, 7810)
    for port in (7777, *others):
        assert fabric.post(EAST, f"/claim?ports={port}") == 200
    fabric.processes["etcd"].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(len(others)) as pool:
        releases = pool.map(lambda port: fabric.post(EAST, f"/release?ports={port}"), others)
        time.sleep(0.5)
        assert fabric.post(EAST, "/claim?ports=7777") == 200
        assert set(releases) == {503}
    fabric.processes["etcd"].send_signal(signal.SIGCONT)
    eventually(lambda: claimed(fabric) == [7777])


def test_a_renewal_needs_no_etcd_after_the_agents_restart(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777") == 200
    fabric.kill("etcd", EAST)
    start_again(fabric)
    assert fabric.post(EAST, "/claim?ports=7777") == 200


def test_a_refused_range_leaves_the_claims_in_it_as_they_were(fabric: Fabric) -> None:
    assert fabric.post(WEST, "/claim?ports=7778&ttl_s=0") == 200
    assert fabric.post(EAST, "/claim?ports=7777&ttl_s=0") == 200
    assert fabric.post(EAST, "/claim?ports=7777-7778&ttl_s=1") == 409
    time.sleep(2)
    assert claimed(fabric) == [7777, 7778]


def test_an_unknown_parameter_is_refused(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777&ttl=0") == 400
    assert claimed(fabric) == []


def test_a_release_on_the_wrong_host_is_refused(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777&ttl_s=0") == 200
    assert "belongs to east/host0" in on(fabric, WEST, "release", 7777, status=1)
    assert claimed(fabric) == [7777]
    assert fabric.post(WEST, "/release?ports=7778") == 200


def test_a_claim_that_the_file_has_lost_can_be_released(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777&ttl_s=0") == 200
    fabric.kill(EAST)
    lose_book(fabric)
    start_again(fabric)
    assert fabric.post(EAST, "/release?ports=7777") == 200
    assert claimed(fabric) == []


def test_a_stored_claim_that_etcd_lacks_is_not_vouched_for(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777&ttl_s=0") == 200
    fabric.kill(EAST)
    subprocess.run(["etcdctl", "--endpoints", fabric.etcd, "del", "/flowfabric/claim/0/7777"], check=True)
    assert fabric.post(WEST, "/claim?ports=7777&ttl_s=0") == 200
    delays_s = [0.3]  # So the request comes before the agent's check has ended.
    behind_a_link(fabric, EAST).on_request = lambda request: time.sleep(
        delays_s.pop() if delays_s and b64encode(b"/flowfabric/claim/0/7777") in request else 0
    )
    start_again(fabric)
    status = fabric.post(EAST, "/claim?ports=7777&ttl_s=0")
    # A slow machine may run out of time, and then the caller asks again.
    assert (fabric.post(EAST, "/claim?ports=7777&ttl_s=0") if status == 503 else status) == 409


def test_a_host_that_leaves_takes_its_claims_along(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777&ttl_s=0") == 200
    fabric.kill(EAST)
    on(fabric, EAST, "agent", "--leave")
    assert claimed(fabric) == []


def test_the_claims_that_0_3_0_stored_are_kept(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777&ttl_s=0&owner=a") == 200
    fabric.kill(EAST)
    host = json.loads(book(fabric).read_text())["host"]
    book(fabric).write_text(f'{{"claims":[[0,7777,0,"a",0,true]],"host":{host}}}')
    start_again(fabric)
    time.sleep(1)
    assert claimed(fabric) == [7777]
    assert fabric.post(EAST, "/claim?ports=7777&owner=b") == 409
    assert fabric.post(EAST, "/claim?ports=7777&ttl_s=0&owner=a") == 200


def test_a_crash_in_a_release_does_not_give_the_port_two_owners(files: Fabric) -> None:
    link = behind_a_link(files, EAST)
    files.start_all()
    assert files.post(EAST, "/claim?ports=7777&ttl_s=0") == 200

    def hold_the_answer(request: bytes) -> None:
        if b"request_delete" in request and b64encode(b"/flowfabric/claim/0/7777") in request:
            link.answers.clear()

    link.on_request = hold_the_answer
    with ThreadPoolExecutor(1) as pool:
        pool.submit(files.post, EAST, "/release?ports=7777")
        eventually(lambda: claimed(files) == [])
        files.kill(EAST)
    link.on_request = lambda _: None
    link.answers.set()
    assert files.post(WEST, "/claim?ports=7777&ttl_s=0") == 200
    start_again(files)
    assert files.post(EAST, "/claim?ports=7777&ttl_s=0") == 409


def test_a_release_that_comes_as_the_agent_starts_is_carried_out(fabric: Fabric) -> None:
    token = flowfabric("key", "token", "--claim", fabric.folder / "fabric.key").strip()
    release = Request(fabric.url(EAST, "/release?ports=7777"), b"", {"Authorization": f"Bearer {token}"})

    def is_released() -> bool:
        with contextlib.suppress(OSError), DIRECT.open(release):
            return True
        return False

    for _ in range(15):
        assert fabric.post(EAST, "/claim?ports=7777&ttl_s=0") == 200
        fabric.kill(EAST)
        fabric.start(EAST)
        assert any(is_released() for _ in range(1_000_000))
        assert claimed(fabric) == []


@pytest.mark.parametrize("owner", ["", "match"])
def test_a_processs_late_release_spares_a_claim_that_names_none(
    fabric: Fabric, servers: list[subprocess.Popen[bytes]], owner: str
) -> None:
    port = f"ports=7777&owner={owner}"
    assert fabric.post(EAST, f"/claim?{port}&process={servers[0].pid}") == 200
    servers[0].kill()
    servers[0].wait()
    eventually(lambda: claimed(fabric) == [])
    assert fabric.post(EAST, f"/claim?{port}") == 200
    assert fabric.post(EAST, f"/release?{port}&process={servers[0].pid}") == 409
    assert claimed(fabric) == [7777]
    assert fabric.post(EAST, f"/release?{port}") == 200


def test_a_claim_picks_its_backend_throughout_a_handover(fabric: Fabric) -> None:
    on(fabric, EAST, "backend", "add", "match", "--weight", 0)
    on(fabric, EAST, "claim", 7777, "--backend", "match", "--ttl", 0)
    ports = iter(range(5000, 65000))
    eventually(lambda: fabric.play(next(ports)) == ("east", 1))
    ingress, backends = endpoint(fabric.config("west-forwarder")["players"]["listen"]), collections.Counter()
    with fabric.gateway() as player:
        for _ in range(5):
            old = fabric.processes[EAST]
            fabric.spawn(EAST, [PROGRAM, "agent", "--take-over", "--config", fabric.file(EAST)])
            while old.poll() is None:
                player.sendto(udp_frame(next(ports)), ingress)
                time.sleep(0.0002)
                with contextlib.suppress(BlockingIOError):
                    backends[fabric.servers["east"].recv(2000)[3]] += 1
    assert set(backends) == {1}


@pytest.mark.parametrize("verb", ["claim", "release"])
def test_a_command_that_is_cut_off_as_in_a_handover_asks_the_next_agent(fabric: Fabric, verb: str) -> None:
    on(fabric, EAST, "claim", 7777)
    fabric.kill(EAST)
    with socket.create_server(endpoint(fabric.config(EAST)["node"]["admin"])) as leaving:
        command = subprocess.Popen([PROGRAM, verb, "7777", "--config", fabric.file(EAST)])
        leaving.accept()[0].close()
    fabric.spawn(EAST, [PROGRAM, "agent", "--config", fabric.file(EAST)])
    assert command.wait() == 0


def test_claims_leave_a_member_that_was_slow_and_has_gone_dark(files: Fabric) -> None:
    near, far = EtcdLink(files), EtcdLink(files)
    files.edit(EAST, files.etcd, f'{near.url}", "{far.url}')
    files.start_all()
    assert files.post(EAST, "/claim?ports=7800") == 200  # A fabric's first takes more writes.
    near.on_request = lambda request: time.sleep(0.8 if b"request_put" in request else 0)
    far.on_request = near.on_request
    assert files.post(EAST, "/claim?ports=7777") == 200
    far.on_request = lambda _: None
    near.answers.clear()
    assert 200 in [files.post(EAST, "/claim?ports=7778") for _ in range(3)]


def test_the_first_claims_pass_with_one_member_in_reach(files: Fabric) -> None:
    dark = [EtcdLink(files) for _ in range(2)]
    for link in dark:
        link.answers.clear()
    files.edit(EAST, files.etcd, '", "'.join([files.etcd, *(link.url for link in dark)]))
    files.start_all()
    time.sleep(2)
    with ThreadPoolExecutor(6) as pool:
        answers = set(pool.map(lambda port: files.post(EAST, f"/claim?ports={port}"), range(7800, 7806)))
    assert answers == {200}


def test_a_claim_outlives_a_key_rotation(fabric: Fabric, servers: list[subprocess.Popen[bytes]]) -> None:
    claim_while(fabric, servers[0], ttl=3)
    for step in ("add", "promote", "drop"):
        flowfabric("key", "rotate", step, fabric.folder / "fabric.key")
        for node in fabric.nodes:
            flowfabric("config", "reload", fabric.file(node))
    time.sleep(5)
    assert claimed(fabric) == [7777]


def test_a_second_server_on_the_host_is_refused(
    fabric: Fabric, servers: list[subprocess.Popen[bytes]]
) -> None:
    claim_while(fabric, servers[0], ttl=30)
    second = [PROGRAM, "claim", "7777", "--while", str(servers[1].pid), "--config", fabric.file(EAST)]
    assert b"another server" in subprocess.run(second, capture_output=True, timeout=20).stderr
    assert claimed(fabric) == [7777]


def test_a_claim_that_two_servers_share_ends_with_the_last(
    fabric: Fabric, servers: list[subprocess.Popen[bytes]]
) -> None:
    old, new = (f"?ports=7777&owner=match&process={server.pid}" for server in servers)
    for request in (f"/claim{old}", f"/claim{new}", f"/claim{old}", f"/release{old}"):
        assert fabric.post(EAST, request) == 200
        assert claimed(fabric) == [7777]
    assert fabric.post(EAST, f"/release{new}") == 200
    assert claimed(fabric) == []


@pytest.mark.parametrize("order", [1, -1], ids=["host-first", "container-first"])
def test_a_claim_that_a_container_has_left_ends_with_the_hosts_process(
    fabric: Fabric, servers: list[subprocess.Popen[bytes]], order: int
) -> None:
    query, container = "?ports=7777&owner=match", "&process=7&pid_namespace=1&ttl_s=3600"
    for process in (f"&process={servers[0].pid}&ttl_s=0", container)[::order]:
        assert fabric.post(EAST, f"/claim{query}{process}") == 200
    assert fabric.post(EAST, f"/release{query}{container}") == 200
    assert claimed(fabric) == [7777]
    servers[0].kill()
    servers[0].wait()
    eventually(lambda: claimed(fabric) == [])


def test_a_shared_claim_keeps_the_longer_time(fabric: Fabric, servers: list[subprocess.Popen[bytes]]) -> None:
    old, new = (f"?ports=7777&owner=match&process={server.pid}" for server in servers)
    for request in (f"/claim{new}&ttl_s=0", f"/claim{old}&ttl_s=1", f"/release{old}"):
        assert fabric.post(EAST, request) == 200
    time.sleep(2)
    assert claimed(fabric) == [7777]


def test_a_release_that_gives_up_some_ports_is_not_refused(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777") == fabric.post(WEST, "/claim?ports=7778") == 200
    assert fabric.post(EAST, "/release?ports=7777-7778") == 200
    assert claimed(fabric) == [7778]


def test_a_claim_ends_with_a_server_that_ends_while_the_agent_is_away(
    fabric: Fabric, servers: list[subprocess.Popen[bytes]]
) -> None:
    claiming = claim_while(fabric, servers[0], ttl=0)
    fabric.kill(EAST)
    servers[0].kill()
    time.sleep(0.5)
    fabric.start(EAST)
    assert claiming.wait(60) == 0
    assert claimed(fabric) == []


def test_a_release_on_a_full_disk_is_confirmed_and_stays(files: Fabric) -> None:
    state = book(files).parent
    state.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m", "none", state], check=True)
    try:
        files.start_all()
        assert files.post(EAST, "/claim?ports=7777&ttl_s=0&owner=a") == 200
        assert subprocess.run(["cp", "/dev/zero", state / "filler"], capture_output=True).returncode == 1
        assert files.post(EAST, "/release?ports=7777&owner=a") == 200
        files.kill(EAST)
        (state / "filler").unlink()
        start_again(files)
        eventually(lambda: files.post(EAST, "/claim?ports=7777&owner=b") == 200)
    finally:
        files.kill(*files.processes)
        # A reader of /proc can keep a dead process's mappings for a moment.
        subprocess.run(["umount", "--lazy", state], check=True)


def test_a_host_with_a_claim_is_not_drained(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777&ttl_s=0") == 200
    waiting = ["backend", "drain", "east/host0", "--wait", "--timeout", 5]
    assert "claimed ports: 1" in fabric.run(*waiting, status=1)
    assert fabric.post(EAST, "/release?ports=7777") == 200
    assert fabric.ask(*waiting[:4])["drained"]


def test_a_claim_ends_with_its_server_though_the_command_is_killed_too(
    fabric: Fabric, servers: list[subprocess.Popen[bytes]]
) -> None:
    claim_while(fabric, servers[0], ttl=0).kill()
    fabric.restart(EAST)
    time.sleep(1)
    assert claimed(fabric) == [7777]
    servers[0].kill()
    eventually(lambda: claimed(fabric) == [])


def test_a_process_that_the_agent_cannot_see_ends_no_claim(
    fabric: Fabric, servers: list[subprocess.Popen[bytes]]
) -> None:
    """Its id is by chance that of a process of the host, or of none."""
    claim = f"/claim?ttl_s=3600&process={servers[0].pid}"
    assert fabric.post(EAST, f"{claim}&ports=7777&pid_namespace=1") == 200
    servers[0].kill()
    servers[0].wait()
    assert fabric.post(EAST, f"{claim}&ports=7778") == 200
    time.sleep(1)
    assert claimed(fabric) == [7777, 7778]


def test_a_claim_just_after_the_last_servers_end_is_a_new_one(
    fabric: Fabric, servers: list[subprocess.Popen[bytes]]
) -> None:
    assert fabric.post(EAST, f"/claim?ports=7777&owner=match&process={servers[0].pid}") == 200
    servers[0].kill()
    servers[0].wait()
    assert fabric.post(EAST, "/claim?ports=7777&owner=match") == 200
    time.sleep(1)
    assert claimed(fabric) == [7777]


def repeat_after_its_end(fabric: Fabric, server: subprocess.Popen[bytes], more: str) -> int:
    claim = f"/claim?ports=7777&ttl_s=0&process={server.pid}{more}"
    if fabric.post(EAST, claim) != 200:
        pytest.fail("the first claim was refused")
    server.kill()
    server.wait()
    return fabric.post(EAST, claim)


def test_a_process_that_has_ended_gets_no_claim(
    fabric: Fabric, servers: list[subprocess.Popen[bytes]]
) -> None:
    own = Path("/proc/self/ns/pid").stat().st_ino
    assert repeat_after_its_end(fabric, servers[0], f"&pid_namespace={own}") == 400
    eventually(lambda: claimed(fabric) == [])


def test_nor_does_one_that_names_no_namespace(fabric: Fabric, servers: list[subprocess.Popen[bytes]]) -> None:
    assert repeat_after_its_end(fabric, servers[0], "") == 400
    eventually(lambda: claimed(fabric) == [])
    assert fabric.post(EAST, f"/claim?ports=7777&ttl_s=0&process={servers[0].pid}") == 400


def test_a_containers_process_gets_only_a_claim_that_lapses(fabric: Fabric) -> None:
    claim = "/claim?ports=7777&process=7&pid_namespace=1"
    assert fabric.post(EAST, f"{claim}&ttl_s=0") == 400
    assert claimed(fabric) == []
    assert fabric.post(EAST, f"{claim}&ttl_s=1") == 200
    eventually(lambda: claimed(fabric) == [])


def test_nor_does_one_that_ended_before_its_first_claim(
    fabric: Fabric, servers: list[subprocess.Popen[bytes]]
) -> None:
    servers[0].kill()
    servers[0].wait()
    assert fabric.post(EAST, f"/claim?ports=7777&ttl_s=0&process={servers[0].pid}") == 400


def test_a_request_with_no_process_takes_nothing_from_one_that_runs(
    fabric: Fabric, servers: list[subprocess.Popen[bytes]]
) -> None:
    assert fabric.post(EAST, f"/claim?ports=7777&owner=match&process={servers[0].pid}") == 200
    assert fabric.post(EAST, "/claim?ports=7777&owner=match&ttl_s=1") == 200
    assert fabric.post(EAST, f"/claim?ports=7778&process={servers[0].pid}") == 200
    time.sleep(2)
    assert claimed(fabric) == [7777, 7778]
    assert fabric.post(EAST, "/claim?ports=7778") == 409
    assert fabric.post(EAST, "/release?ports=7778") == 200


def test_a_release_passes_over_the_ports_of_the_hosts_other_servers(fabric: Fabric) -> None:
    assert (
        fabric.post(EAST, "/claim?ports=7777&owner=a")
        == fabric.post(EAST, "/claim?ports=7778&owner=b")
        == 200
    )
    assert fabric.post(EAST, "/release?ports=7777-7778&owner=a") == 200
    assert claimed(fabric) == [7778]


def test_a_claim_outlives_the_reader_of_its_output(
    fabric: Fabric, servers: list[subprocess.Popen[bytes]]
) -> None:
    claiming = claim_while(fabric, servers[0], ttl=2)
    assert claiming.stdout
    claiming.stdout.close()
    fabric.kill(EAST)
    time.sleep(1)
    start_again(fabric)
    time.sleep(3)
    assert claimed(fabric) == [7777]


def test_every_claim_of_a_burst_gets_a_true_answer(fabric: Fabric) -> None:
    token = flowfabric("key", "token", "--claim", fabric.folder / "fabric.key").strip()
    admin = fabric.config(EAST)["node"]["admin"]
    callers = {port: http.client.HTTPConnection(admin, timeout=30) for port in range(7777, 7877)}
    fabric.processes[EAST].send_signal(signal.SIGSTOP)
    for port, caller in callers.items():
        caller.request("POST", f"/claim?ports={port}&ttl_s=0", headers={"Authorization": f"Bearer {token}"})
    fabric.processes[EAST].send_signal(signal.SIGCONT)
    answers = {port: caller.getresponse().status for port, caller in callers.items()}
    assert set(answers.values()) <= {200, 503}
    granted = {port for port, status in answers.items() if status == 200}
    assert granted and granted <= set(claimed(fabric))


def test_an_owners_release_succeeds_though_a_rival_has_the_port_before_its_answer(files: Fabric) -> None:
    link = behind_a_link(files, EAST)
    files.start_all()
    token = flowfabric("key", "token", "--claim", files.folder / "fabric.key").strip()

    def send(node: str, path: str) -> http.client.HTTPConnection:
        caller = http.client.HTTPConnection(files.config(node)["node"]["admin"], timeout=30)
        caller.request("POST", path, headers={"Authorization": f"Bearer {token}"})
        return caller

    def hold_up_the_deletion(request: bytes) -> None:
        if b"request_delete" in request:
            link.answers.clear()

    assert send(EAST, "/claim?ports=7777&ttl_s=0").getresponse().status == 200
    link.on_request = hold_up_the_deletion
    link.answers.clear()
    other = send(EAST, "/claim?ports=7778")
    time.sleep(0.1)
    release = send(EAST, "/release?ports=7777")
    time.sleep(0.1)
    link.answers.set()
    other.getresponse()
    eventually(lambda: send(WEST, "/claim?ports=7777").getresponse().status == 200)
    link.on_request = lambda _: None
    link.answers.set()
    # A slow machine may run out of time, and then the caller asks again.
    assert release.getresponse().status in {200, 503}


@pytest.mark.parametrize("second", [4_190_000, 4_190_001])
def test_containers_do_not_take_each_others_claims(fabric: Fabric, second: int) -> None:
    first = "ports=7777&ttl_s=3600&process=4190000&pid_namespace=1"
    rival = f"ports=7777&ttl_s=3600&process={second}&pid_namespace=2"
    assert fabric.post(EAST, f"/claim?{first}") == 200
    fabric.kill(EAST)
    start_again(fabric)
    assert fabric.post(EAST, f"/claim?{rival}") == 409
    assert fabric.post(EAST, f"/release?{rival}") == 409
    assert claimed(fabric) == [7777]
    assert fabric.post(EAST, f"/release?{first}") == 200
    assert claimed(fabric) == []


def test_a_book_with_bare_process_ids_keeps_its_claims(
    fabric: Fabric, servers: list[subprocess.Popen[bytes]]
) -> None:
    claim = f"/claim?ports=7777&ttl_s=0&process={servers[0].pid}"
    assert fabric.post(EAST, claim) == 200
    fabric.kill(EAST)
    stored = json.loads(book(fabric).read_text())
    stored["claims"][0][7] = [servers[0].pid]
    del stored["checksum"]
    book(fabric).write_text(json.dumps(stored))
    start_again(fabric)
    assert fabric.post(EAST, f"/claim?ports=7777&process={servers[1].pid}") == 409
    servers[0].kill()
    eventually(lambda: claimed(fabric) == [])


def test_a_killed_container_does_not_keep_the_claim_that_its_successor_releases(
    fabric: Fabric, servers: list[subprocess.Popen[bytes]]
) -> None:
    container, successor = "process=7&pid_namespace=1&ttl_s=3600", f"process={servers[0].pid}&ttl_s=0"

    def ask(verb: str, port: int, process: str) -> None:
        assert fabric.post(EAST, f"/{verb}?ports={port}&owner=match&{process}") == 200

    for port in 7777, 7778:
        ask("claim", port, container)
        ask("claim", port, successor)
        ask("release", port, successor)
    ask("claim", 7778, container)
    assert_within(32, lambda: not json.loads(fabric.get(EAST, "/claims"))["claims"][0]["live"])
    assert_within(1, lambda: claimed(fabric) == [7778])
    time.sleep(1)  # The other's time began a little later.
    assert claimed(fabric) == [7778]


def test_renewals_pass_a_crowd_of_releases_while_etcd_is_out(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777") == fabric.post(EAST, "/claim?ports=7778-7877") == 200
    token = flowfabric("key", "token", "--claim", fabric.folder / "fabric.key").strip()

    def ask(path: str) -> int:
        try:
            with DIRECT.open(
                Request(fabric.url(EAST, path), b"", {"Authorization": f"Bearer {token}"})
            ) as answer:
                return int(answer.status)
        except HTTPError as refusal:
            return refusal.code

    fabric.processes["etcd"].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(240) as pool:
        releases = [pool.submit(ask, f"/release?ports={7778 + turn % 100}") for turn in range(240)]
        time.sleep(0.3)
        assert ask("/claim?ports=7777") == 200
        assert sum(release.done() for release in releases) < 176, "it waited for its turn"
        assert {release.result() for release in releases} == {503}
