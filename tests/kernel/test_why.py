"""Each way to drop a real player has its own cause, in `why` with only the read token and in the flow log."""

import json
import os
import re
import socket
import sys
from pathlib import Path
from socket import AF_INET, SOCK_DGRAM

import pytest
from harness import (
    ECHO_PORT,
    HERE,
    PROGRAM,
    SMALLEST_TOPOLOGY,
    BgpLab,
    Lab,
    is_answered,
    read_greeting,
    readable,
    wait_until,
)
from test_services import apply

SERVICES = """
[[service]]
name = "game"
addresses = {addresses}
protocols = ["tcp", "udp"]
ports = ["{first}-{last}"]
placement = "claimed"
limits.packets_per_second = 50
"""
CRASHED, RELEASED, LIMITED, LOST, UNCLAIMED = range(ECHO_PORT + 100, ECHO_PORT + 105)
HOST = "backend 1 0"


def operate(lab: Lab, place: str, node: dict[str, str], *words: object) -> str:
    return lab.run(place, PROGRAM, *words, "--config", node["config"])


def log_to(lab: Lab, node: dict[str, str], path: Path) -> None:
    config = Path(node["config"])
    config.write_text(config.read_text().replace("[node]\n", f'[node]\nflow_log = "{path}"\n'))
    lab.run("router", PROGRAM, "config", "reload", config)


def test_each_drop_has_its_own_cause(tmp_path: Path) -> None:
    with BgpLab(tmp_path, SMALLEST_TOPOLOGY) as lab:
        apply(lab, SERVICES.format(addresses=list(lab.vips.values()), first=CRASHED, last=UNCLAIMED))
        host, forwarders = lab.backend(1, 0), lab.info["forwarders"]
        log, token = tmp_path / "flows.jsonl", tmp_path / "token"
        for node in (host, *forwarders):
            log_to(lab, node, log)
        token.write_text(
            lab.run("router", PROGRAM, "key", "token", Path(lab.info["config"]).with_name("fabric.key"))
        )

        def why(*words: object) -> set[tuple[str, str]]:
            admins = [
                word for one in forwarders for word in ("--admin", one["admin"].removeprefix("http://"))
            ]
            command = [
                "sh",
                "-c",
                '"$@" || true',
                "sh",
                PROGRAM,
                "why",
                "--json",
                *admins,
                "--token-file",
                token,
            ]
            return {
                (row["ending"], row["cause"])
                for row in json.loads(lab.run("router", *command, *words))["endings"]
            }

        def logged(port: int) -> list[tuple[str, str, str]]:
            rows = map(json.loads, log.read_text().splitlines() if log.exists() else [])
            return [
                (row["protocol"], row["ending"], row["cause"])
                for row in rows
                if row["service"].endswith(f":{port}")
            ]

        def expect(player: socket.socket, ending: str, cause: str) -> None:
            port = player.getpeername()[1]
            wait_until(lambda: (ending, cause) in why("{}:{}".format(*player.getsockname())), cause)
            assert (ending, cause) in why("--to", f"{lab.vips[AF_INET]}:{port}")
            wait_until(lambda: ("udp", ending, cause) in logged(port), f"{cause} is logged")

        servers, players = {}, {}
        for port in (CRASHED, RELEASED, LIMITED, LOST):
            servers[port] = lab.start(HOST, sys.executable, HERE / "echo_server.py", 1, 0, port)
            assert servers[port].stdout.readline() == "ready\n"
            operate(lab, HOST, host, "claim", port, "--ttl", 0, "--owner", f"match{port}")
            players[port] = lab.connect(AF_INET, SOCK_DGRAM, port=port)
            wait_until(lambda port=port: is_answered(players[port]), "it plays")
        stream = lab.connect(AF_INET, port=CRASHED)
        read_greeting(stream)

        servers[CRASHED].kill()
        servers[CRASHED].wait()
        players[CRASHED].send(b"hello?")
        stream.send(b"hello?")
        expect(players[CRASHED], "ended", "closed_port")
        wait_until(lambda: ("tcp", "ended", "server_reset") in logged(CRASHED), "the reset is logged")

        operate(lab, HOST, host, "release", RELEASED, "--owner", f"match{RELEASED}")
        expect(players[RELEASED], "reset", "released")

        for _ in range(200):
            players[LIMITED].send(b"faster")
        expect(players[LIMITED], "dropped", "limited")

        knock = lab.connect(AF_INET, SOCK_DGRAM, port=UNCLAIMED)
        knock.send(b"anybody?")
        expect(knock, "refused", "unclaimed")

        # A successor remembers them, goes on counting, and writes none again.
        lab.do("agent_upgrade", site=1, backend=0)
        wait_until(lab.handovers, "the successor has taken over")
        wait_until(lambda: why("--to", f"{lab.vips[AF_INET]}:{RELEASED}"), "it has the admin port")
        assert why("--to", f"{lab.vips[AF_INET]}:{RELEASED}") == {("reset", "released")}
        metrics = lab.run(
            "router",
            "curl",
            "-fsS",
            "--noproxy",
            "*",
            "--oauth2-bearer",
            token.read_text().strip(),
            host["admin"] + "/metrics",
        )
        assert re.findall(r'reset_connections_total\{cause="released"(.*)', metrics) == [',service="game"} 1']

        # Nobody reads this pipe.
        lab.do("forwarder_crash", site=2, forwarder=0, restart_after_ms=0)
        os.mkfifo(pipe := tmp_path / "pipe")
        log.rename(kept := tmp_path / "flows.jsonl.1")
        log.symlink_to(pipe)
        wait_until(
            lambda: lab.status(forwarders[0])["spare_votes"] == 1 and lab.status(forwarders[0])["ready"],
            "all vote",
        )

        def leaves_out() -> bool:
            with lab.connect(AF_INET, SOCK_DGRAM, port=UNCLAIMED) as another:
                another.send(b"anybody?")
            return any(lab.status(one)["flow_log_left_out"] > 0 for one in forwarders[:2])

        wait_until(leaves_out, "the lost lines are counted")
        wait_until(lambda: is_answered(players[LOST]), "it plays on")
        kept.replace(log)
        assert logged(RELEASED) == [("udp", "reset", "released")]

        lab.do("site_down", site=1)
        with pytest.raises(ConnectionRefusedError):
            readable([players[LOST]], 2)
            players[LOST].recv(99)
        wait_until(lambda: {"dead", "gone"} & {cause for *_, cause in logged(LOST)}, "the loss is logged")
        assert ("reset", "dead") in why("{}:{}".format(*players[LOST].getsockname()))

        def counted() -> int:
            statuses = [lab.status(forwarders[site]) for site in (0, 2)]
            return sum(one["counters_by_service"]["game"]["reset_connections"]["dead"] for one in statuses)

        wait_until(counted, "it is counted for its service")
