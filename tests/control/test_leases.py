"""Claims of any port, which come from the blocks that a host has leased."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request

import loopback_fabric
import pytest
from loopback_fabric import DIRECT, SITES, Fabric, eventually, flowfabric
from test_claimed_players import assert_goes_on, reaches_a_server
from test_claims import lose_book

EAST = "east-agent"


def start(files: Fabric, ports: str) -> Fabric:
    for node in files.nodes:
        files.edit(node, '["7777"]', f'["{ports}"]\nplacement = "claimed"')
    files.etcd_bytes = 100_000_000
    files.start_all()
    return files


def on(fabric: Fabric, node: str, *words: object, status: int = 0) -> str:
    return flowfabric(*words, "--config", fabric.file(node), status=status)


def claim_any(fabric: Fabric, owner: str, node: str = EAST, ttl_s: int = 0) -> int:
    answer = json.loads(
        eventually(lambda: on(fabric, node, "claim", "any", "--owner", owner, "--ttl", ttl_s, "--json"))
    )
    assert answer["addresses"] == [f"198.51.100.1:{answer['port']}"]
    return int(answer["port"])


def states(fabric: Fabric) -> dict[int, str]:
    return {row["port"]: row["state"] for row in fabric.ask("claim", "list")}


def aim_at(monkeypatch: pytest.MonkeyPatch, port: int) -> None:
    monkeypatch.setattr(loopback_fabric, "SERVICE", ("198.51.100.1", port))


def test_only_a_port_with_a_server_takes_players(files: Fabric, monkeypatch: pytest.MonkeyPatch) -> None:
    fabric = start(files, "20000-20999")
    port = claim_any(fabric, "match")
    listed = states(fabric)
    assert listed.pop(port) == "claimed"
    assert set(listed.values()) == {"spare"}
    free = f'flowfabric_free_ports{{service="game"}} {999 - len(listed)}\n'
    eventually(lambda: free in fabric.get("west-forwarder", "/metrics"))
    unleased = min(set(range(20000, 21000)) - {port, *listed})
    for other in (min(listed), unleased):
        aim_at(monkeypatch, other)
        assert not reaches_a_server(fabric, 5000)
    eventually(lambda: fabric.run("why", "192.0.2.9:5000").count("(unclaimed)") >= 2)
    aim_at(monkeypatch, port)
    assert {fabric.play(player)[0] for player in range(5000, 5020)} == {"east"}
    on(fabric, EAST, "release", "any", "--owner", "match")
    assert not reaches_a_server(fabric, 5000)
    assert not reaches_a_server(fabric, 5100)
    assert states(fabric)[port] == "ended"


def test_a_match_needs_no_etcd_and_outlives_its_agent(files: Fabric, monkeypatch: pytest.MonkeyPatch) -> None:
    fabric = start(files, "20000-20999")
    first, ended = claim_any(fabric, "first"), claim_any(fabric, "ended")
    fabric.processes["etcd"].send_signal(signal.SIGSTOP)
    on(fabric, EAST, "release", ended, "--owner", "ended")
    fabric.restart(EAST)
    assert claim_any(fabric, "first") == first
    later = [claim_any(fabric, f"later-{number}") for number in range(6)]
    assert len({first, ended, *later}) == 8
    aim_at(monkeypatch, later[-1])
    assert fabric.play(5000)[0] == "east"


def test_nobody_else_can_name_a_leased_port(files: Fabric) -> None:
    fabric = start(files, "20000-20007")
    port = claim_any(fabric, "match")
    spare = min(states(fabric).keys() - {port})
    assert "is leased to this host" in on(fabric, EAST, "claim", spare, status=1)
    assert "belongs to east/host0" in on(fabric, "west-agent", "claim", spare, status=1)
    assert "another server" in on(fabric, EAST, "release", port, "--owner", "other", status=1)
    on(fabric, EAST, "release", spare)
    assert states(fabric)[spare] == "spare"
    assert "needs an owner" in on(fabric, EAST, "claim", "any", status=1)
    full = 'every port of service "game" is taken'
    eventually(lambda: full in on(fabric, "west-agent", "claim", "any", "--owner", "late", status=1))


def test_a_claim_that_lapses_keeps_its_players_and_its_port_rests(
    files: Fabric, monkeypatch: pytest.MonkeyPatch
) -> None:
    fabric = start(files, "20000-20999")
    port = claim_any(fabric, "match")
    aim_at(monkeypatch, port)
    fabric.play(5000)
    claim_any(fabric, "match", ttl_s=1)
    eventually(lambda: states(fabric).get(port) != "claimed")
    for _ in range(2):
        time.sleep(2)  # A lease that is given up leaves etcd within a second.
        assert states(fabric).get(port) == "ended"
        assert not reaches_a_server(fabric, 5100)
        assert_goes_on(fabric, 5000)
        fabric.restart(EAST)
        assert claim_any(fabric, "next") != port
    on(fabric, EAST, "release", "any", "--owner", "match")
    assert not reaches_a_server(fabric, 5000)


@pytest.mark.parametrize("is_drained", [False, True])
def test_a_lapsed_claim_gets_its_own_port_back(
    files: Fabric, monkeypatch: pytest.MonkeyPatch, is_drained: bool
) -> None:
    fabric = start(files, "20000-20999")
    port = claim_any(fabric, "match")
    aim_at(monkeypatch, port)
    fabric.play(5000)
    claim_any(fabric, "match", ttl_s=1)
    eventually(lambda: states(fabric).get(port) == "ended")
    if is_drained:
        fabric.run("backend", "drain", "east/host0")
        eventually(lambda: any(backend["draining"] for backend in fabric.status(EAST)["backends"]))
    assert claim_any(fabric, "match") == port
    assert_goes_on(fabric, 5000)
    eventually(lambda: reaches_a_server(fabric, 5100))
    fabric.restart(EAST)
    assert claim_any(fabric, "match") == port
    on(fabric, EAST, "release", "any", "--owner", "match")
    assert not reaches_a_server(fabric, 5000)
    assert states(fabric)[port] == "ended"


def test_the_oldest_lapsed_claim_makes_way_when_no_port_is_free(
    files: Fabric, monkeypatch: pytest.MonkeyPatch
) -> None:
    fabric = start(files, "20000-20001")
    for port in (20001, 20000):
        aim_at(monkeypatch, port)
        assert fabric.post(EAST, f"/claim?ports={port}&owner=old") == 200
        fabric.play(5000)
        assert fabric.post(EAST, f"/claim?ports={port}&owner=old&ttl_s=1") == 200
        eventually(lambda: not states(fabric))
    assert claim_any(fabric, "next") == 20001
    assert_goes_on(fabric, 5000)
    aim_at(monkeypatch, 20001)
    assert not reaches_a_server(fabric, 5000)


def test_a_departed_hosts_ports_are_not_leased_at_once(
    files: Fabric, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The western host has listed the free ports before the eastern one leased any."""
    fabric = start(files, "20000-20039")
    claim_any(fabric, "earlier", "west-agent")
    port = claim_any(fabric, "match")
    aim_at(monkeypatch, port)
    fabric.play(5000)
    fabric.kill(EAST)
    on(fabric, EAST, "agent", "--leave")
    for number in range(40):
        if fabric.post("west-agent", f"/claim?ports=any&owner=next-{number}&ttl_s=0") != 200:
            break
    held = {row["port"] for row in json.loads(fabric.get("west-agent", "/claims"))["claims"]}
    assert len(held) > 8
    assert port not in held


def test_a_damaged_book_gives_out_no_port_that_may_have_a_match(files: Fabric) -> None:
    fabric = start(files, "20000-20999")
    port = claim_any(fabric, "match")
    fabric.kill(EAST)
    lose_book(fabric)
    fabric.start(EAST)
    assert port not in {claim_any(fabric, f"next-{number}") for number in range(17)}


def test_any_port_needs_a_service_that_refuses_the_others(fabric: Fabric) -> None:
    assert 'placement = "claimed"' in on(fabric, EAST, "claim", "any", "--owner", "match", status=1)


def test_twelve_thousand_matches_each_get_a_port(files: Fabric, monkeypatch: pytest.MonkeyPatch) -> None:
    fabric = start(files, "10000-29999")
    token = flowfabric("key", "token", "--claim", fabric.folder / "fabric.key").strip()
    urls = [fabric.url(f"{site}-agent", "/claim?ports=any&ttl_s=0") for site in SITES]

    def claim(match: int) -> int | None:
        request = Request(f"{urls[match % 3]}&owner=m{match}", b"", {"Authorization": f"Bearer {token}"})
        try:
            with DIRECT.open(request) as answer:
                return int(json.load(answer)["port"])
        except HTTPError as error:
            if error.code != 503:
                pytest.fail(error.read().decode())
            return None

    began = time.monotonic()
    with ThreadPoolExecutor(150) as pool:
        ports = list(pool.map(lambda match: eventually(lambda: claim(match)), range(12_000)))
    print(f"{len(ports) / (time.monotonic() - began):.0f} claims a second")
    fabric.restart(EAST)
    wanted = {port: (f"{SITES[match % 3]}/host0", f"m{match}") for match, port in enumerate(ports)}
    assert len(wanted) == len(ports)

    def listed() -> dict[int, tuple[str, str]]:
        rows = fabric.ask("claim", "list")
        return {row["port"]: (row["host"], row["owner"]) for row in rows if row["state"] == "claimed"}

    eventually(lambda: listed() == wanted)
    for match in range(0, len(ports), 499):
        aim_at(monkeypatch, ports[match])
        assert fabric.play(20_000 + match)[0] == SITES[match % 3]


def cpu_s(process: int) -> float:
    return sum(map(int, Path(f"/proc/{process}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def test_requests_that_wait_for_a_port_do_not_each_search_every_claim(files: Fabric) -> None:
    """That would take 9 s of CPU in place of 2, all of it with the admin port shut out."""
    fabric = start(files, "20000-39999")
    token = flowfabric("key", "token", "--claim", fabric.folder / "fabric.key").strip()

    def post(path: str) -> str:
        request = Request(fabric.url(EAST, path), b"", {"Authorization": f"Bearer {token}"})
        try:
            return str(DIRECT.open(request, timeout=60).read().decode())
        except HTTPError as error:
            return error.read().decode()

    def renew(first: int) -> bool:
        return '"claimed":true' in post(f"/claim?ports={first}-{first + 99}&owner=m{first}&ttl_s=600")

    with ThreadPoolExecutor(200) as pool:
        list(pool.map(lambda first: eventually(lambda: renew(first)), range(20000, 40000, 100)))
        before_s = cpu_s(fabric.processes[EAST].pid)
        answers = list(pool.map(lambda number: post(f"/claim?ports=any&owner=w{number}"), range(400)))
        used_s = cpu_s(fabric.processes[EAST].pid) - before_s
    assert all("no spare port" in answer for answer in answers)
    assert used_s < 6
    assert renew(20000)


def test_a_service_that_is_applied_later_leases_ports_too(
    files: Fabric, monkeypatch: pytest.MonkeyPatch
) -> None:
    fabric = start(files, "20000-20999")
    services = Path(fabric.file(EAST)).with_name("services.toml")
    table = "[[service]]\nname = 'later'\naddresses = ['198.51.100.1']\nprotocols = ['udp']\n"
    services.write_text(table + "placement = 'claimed'\nports = ['21000-21999']")
    on(fabric, EAST, "service", "apply", services)
    on(fabric, EAST, "backend", "add", "later", "--service", "later")
    port = claim_any(fabric, "match")
    assert port in range(21000, 22000)
    aim_at(monkeypatch, port)
    assert fabric.play(5000)[0] == "east"
    services.write_text(table + f"placement = 'claimed'\nports = [{port}, '22000-22999']")
    on(fabric, EAST, "service", "apply", services)
    assert claim_any(fabric, "next") in range(22000, 23000)
    eventually(lambda: [one for one in states(fabric) if one < 22000] == [port])
