"""BIRD's routes, restarts, and the lab's own housekeeping."""

import functools
import json
import socket
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import (
    BACKENDS,
    PROGRAM,
    TUN,
    BgpLab,
    Lab,
    assert_echoes,
    let_nodes_look,
    processes_that_mention,
    read_greeting,
    wait_until,
)
from hooks import TCX, programs_at
from running_clock import Stopwatch, rest


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with BgpLab(tmp_path_factory.mktemp("operation")) as running:
        running.servers = running.serve_echo()
        yield running


def next_hops(lab):
    """The forwarders in the router's kernel table, which must be as many for IPv6 as for IPv4."""
    hops = []
    for flag, vip in (("-4", lab.info["vip"]), ("-6", lab.info["vip6"])):
        routes = json.loads(lab.run("router", "ip", "-json", flag, "route", "show", vip, "proto", "bird"))
        hops.append({hop["gateway"] for route in routes for hop in route.get("nexthops", [route])})
    return hops[0] if len(hops[0]) == len(hops[1]) else None


def forwarders(lab, site=None):
    return {node["address"] for node in lab.info["forwarders"] if site in (None, node["site"])}


def assert_leaves_and_returns(
    lab: Lab,
    gone: set[str],
    play_fault: Callable[[int], None],
    is_away: Callable[[], bool] = lambda: True,
    all_along: Callable[[], None] = lambda: None,
) -> None:
    """A hitch moves other routes too. If one has hidden the fault, that is played again for longer."""

    def uses(expected: set[str]) -> bool:
        all_along()
        return next_hops(lab) == expected

    def leaves_within(fault_ms: int) -> bool:
        wait_until(lambda: uses(forwarders(lab)), "the router uses all")
        stopwatch = Stopwatch()
        with ThreadPoolExecutor(1) as thread:
            begun = thread.submit(play_fault, fault_ms)
            while not begun.done() or time.monotonic() < stopwatch.began_at + fault_ms / 1000 + 1:
                if uses(forwarders(lab) - gone) and is_away():
                    begun.result()
                    return True
        begun.result()
        assert stopwatch.met_hitch, f"the router never left {gone}"
        return False

    assert any(map(leaves_within, (2000, 5000, 12_000)))
    wait_until(lambda: uses(forwarders(lab)), f"the router returns to {gone}")


def test_the_router_uses_every_forwarder(lab):
    wait_until(lambda: next_hops(lab) == forwarders(lab), "it does so, but for a hitch", patience_s=1)


@pytest.mark.parametrize(
    ("action", "key"), [("forwarder_crash", "restart_after_ms"), ("forwarder_pause", "for_ms")]
)
def test_a_silent_forwarders_route_goes_though_its_bird_lives(lab, action, key):
    gone = {lab.info["forwarders"][0]["address"]}
    assert_leaves_and_returns(lab, gone, lambda ms: lab.do(action, site=0, forwarder=0, **{key: ms}))


def test_a_forwarder_that_is_told_to_stop_loses_no_datagram(lab):
    flows = [lab.connect(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(80)]

    def exchange_with_all() -> None:
        for flow in flows:
            flow.send(b"tick")
        assert {flow.recv(100) for flow in flows} == {b"tick"}

    def restart(after_ms: int) -> None:
        lab.do("forwarder_restart", site=0, forwarder=1, restart_after_ms=after_ms)

    gone = {lab.info["forwarders"][1]["address"]}
    assert_leaves_and_returns(lab, gone, restart, all_along=exchange_with_all)


def test_a_drained_site_withdraws(lab):
    assert_leaves_and_returns(lab, forwarders(lab, 1), lambda ms: lab.do("site_drain", site=1, for_ms=ms))


def site_command(lab: Lab, *words: str) -> str:
    """Returns the refusal, if there is one."""
    command = lab.command("exec", "router", "--", PROGRAM, "site", *words, "-c", lab.info["config"])
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    return done.stderr if done.returncode else ""


def test_no_drain_counts_on_a_site_whose_filter_drops_its_route(lab: Lab) -> None:
    def replace_in_filters(old: str, new: str) -> None:
        for file in Path(lab.info["bird"]).parent.glob("s0-*.bird.conf"):
            file.write_text(file.read_text().replace(old, new))
            lab.run("router", "birdc", "-s", str(file.with_suffix(".sock")), "configure", "soft")
            lab.run("router", "birdc", "-s", str(file.with_suffix(".sock")), "reload", "out", "uplink")

    others = sorted({f"s{node['site']}" for node in lab.info["forwarders"]} - {"s0"})
    try:
        replace_in_filters("accept;", "reject;")
        wait_until(lambda: next_hops(lab) == forwarders(lab) - forwarders(lab, 0), "the routes have gone")
        rest(1)
        for name in others[:-1]:
            assert site_command(lab, "drain", name) == ""
        assert "BIRD exports no route" in site_command(lab, "drain", others[-1])
        replace_in_filters("reject;", "accept;")
        wait_until(lambda: site_command(lab, "drain", others[-1]) == "", "the drain is safe")
    finally:
        replace_in_filters("reject;", "accept;")
        for name in others:
            site_command(lab, "undrain", name)
    wait_until(lambda: next_hops(lab) == forwarders(lab), "all take players")


def test_a_site_with_no_bgp_session_takes_no_players(lab: Lab) -> None:
    def set_sessions(verb: str) -> None:
        lab.run("router", "birdc", "-s", lab.info["bird"], verb, '"s0-*"')

    site = functools.partial(site_command, lab)
    others = sorted({f"s{node['site']}" for node in lab.info["forwarders"]} - {"s0"})
    try:
        set_sessions("disable")
        wait_until(lambda: all("BGP" in one["fault"] for one in lab.forwarder_statuses(0)), "it is noticed")
        before = lab.handovers()
        for number in range(2):
            lab.do("forwarder_upgrade", site=0, forwarder=number)
        wait_until(lambda: lab.handovers() == before + 2, "the handovers")
        let_nodes_look()
        assert all("BGP" in one["fault"] for one in lab.forwarder_statuses(0))
        for name in others[:-1]:
            assert site("drain", name) == ""
        assert "no other forwarder" in site("drain", others[-1])
        assert site("drain", others[-1], "--force") == ""
        wait_until(lambda: next_hops(lab) == forwarders(lab) - forwarders(lab, 0), "the drained stand in")
        set_sessions("enable")
        wait_until(lambda: next_hops(lab) == forwarders(lab, 0), "they stand down")
    finally:
        set_sessions("enable")
        for name in others:
            site("undrain", name)
    wait_until(lambda: next_hops(lab) == forwarders(lab), "all take players")


def test_an_isolated_site_stays_as_a_last_resort(lab):
    def are_last_resorts() -> bool:
        query = ["show", "route", "where", "(65535, 0) ~ bgp_community"]
        routes = lab.run("router", "birdc", "-s", lab.info["bird"], *query)
        return all(f"via {address} " in routes for address in forwarders(lab, 2))

    def isolate(for_ms: int) -> None:
        lab.do("site_isolate", site=2, for_ms=for_ms)

    assert_leaves_and_returns(lab, forwarders(lab, 2), isolate, are_last_resorts)


@pytest.mark.parametrize("family", [socket.AF_INET, socket.AF_INET6], ids=["v4", "v6"])
def test_a_server_sees_no_error_while_its_agent_is_away(lab, family):
    with lab.connect(family) as tcp, lab.connect(family, socket.SOCK_DGRAM) as udp:
        server = read_greeting(tcp)
        place = f"backend {server['site']} {server['number']}"
        udp.send(b"who")
        before = udp.recv(1000)
        with lab.open(family, socket.SOCK_DGRAM, place=place) as sender:
            sender.bind((lab.vips[family], 0))
            sender.connect((tcp.getsockname()[0], 9999))
            # The TCP server's goes last, since it must be away for what follows.
            last = (server["site"], server["number"])
            hosts = [*({tuple(json.loads(before).values())[:2]} - {last}), last]
            for host in hosts[:-1]:
                lab.take_agent_away(*host, for_ms=500)
            with lab.agent_away(*last, for_ms=500):
                for _ in range(10):
                    sender.send(b"state")
                    time.sleep(0.01)
        assert_echoes(tcp, 100_000)
        for host in hosts:
            lab.wait_for_agent(*host)
        rest(0.2)
        udp.send(b"who")
        assert udp.recv(1000) == before
    assert [server.poll() for server in lab.servers] == [None] * len(BACKENDS)


def test_a_host_that_reboots_resets_its_silent_client_and_serves_again(lab):
    with lab.connect(socket.AF_INET) as tcp:
        server = read_greeting(tcp)
        backend = (server["site"], server["number"])
        stopwatch = Stopwatch()
        lab.do("backend_crash", site=backend[0], backend=backend[1], restart_after_ms=100)
        with pytest.raises(ConnectionResetError):
            tcp.recv(1)
        assert stopwatch.running_s <= 2
    lab.servers[BACKENDS.index(backend)] = lab.serve_echo([backend])[0]

    def reaches_it():
        with lab.connect(socket.AF_INET) as again:
            return tuple(read_greeting(again).values())[:2] == backend

    wait_until(reaches_it, "a new connection reaches the rebooted host")


@pytest.mark.parametrize(
    ("words", "complaint"),
    [
        (["do", "site_down", "site=9"], "site"),
        (["do", "explode"], "explode"),
        (["exec", "backend", "0", "7", "--", "true"], "backend 0 7"),
    ],
)
def test_a_wrong_request_is_refused(lab, words, complaint):
    result = subprocess.run(lab.command(*words), capture_output=True, text=True, check=False)
    assert result.returncode == 2
    assert complaint in result.stderr


def test_a_lab_touches_nothing_outside_and_leaves_nothing(tmp_path):
    def network():
        return [
            subprocess.check_output(["ip", *what]) for what in (["link"], ["route"], ["rule"], ["-6", "rule"])
        ]

    before = network()
    with Lab(tmp_path) as own:
        sleeper = own.start("backend 0 0", "sh", "-c", "echo; exec sleep 600")
        sleeper.stdout.readline()
        assert network() == before
        assert len(processes_that_mention(own.folder)) > len(BACKENDS)
    assert sleeper.returncode < 0
    assert processes_that_mention(own.folder) == []
    assert subprocess.run([PROGRAM, "lab", "down", "--dir", own.folder], check=False).returncode == 0


def test_an_agent_that_leaves_takes_its_device_and_filters_with_it(lab):
    site, number = BACKENDS[-1]
    place = f"backend {site} {number}"
    lab.do("agent_restart", site=site, backend=number, restart_after_ms=600_000)
    assert all(programs_at(lab, place, "eth0", hook) for hook in TCX)
    lab.run(place, PROGRAM, "agent", "--config", lab.info["backends"][-1]["config"], "--leave")

    assert TUN not in lab.run(place, "ip", "link")
    assert not any(programs_at(lab, place, "eth0", hook) for hook in TCX)
    assert [lab.run(place, "ip", flag, "rule") for flag in ("-4", "-6")] == [
        lab.run("client", "ip", flag, "rule") for flag in ("-4", "-6")
    ]
    wait_until(lambda: lab.forwarder_statuses(0)[0]["hosts"] == len(BACKENDS) - 1, "the host is retired")
