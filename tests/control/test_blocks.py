"""A block holds for as long as the operator said, whatever becomes of etcd."""

import contextlib
import subprocess
import time

from loopback_fabric import PLAYER, PROGRAM, Fabric, endpoint, eventually, udp_frame
from test_commands import apply, service

AGENT = "east-agent"


def is_dropped_by_its_host(fabric: Fabric, port: int) -> bool:
    """Sends until the agent has dropped a datagram, or its server has one. A forwarder lets a few through."""
    ingress = endpoint(fabric.config("west-forwarder")["players"]["listen"])

    def fate() -> str | None:
        player.sendto(udp_frame(port), ingress)
        if fabric.received(port):
            return "served"
        with contextlib.suppress(OSError, ValueError):  # The agent is starting.
            if fabric.status(AGENT)["counters"]["dropped_packets"]["blocked"]:
                return "dropped"
        return None

    with fabric.gateway() as player:
        return bool(eventually(fate) == "dropped")


def block_a_player(fabric: Fabric, *flags: str) -> int:
    port = fabric.player_of("east")
    fabric.run("block", "add", PLAYER, *flags)
    eventually(lambda: is_dropped_by_its_host(fabric, port))
    return port


def test_a_block_outlives_an_agent_that_restarts_without_etcd_and_still_ends_in_time(fabric: Fabric) -> None:
    began_at = time.monotonic()
    port = block_a_player(fabric, "--for", "15s")
    fabric.kill("etcd")
    fabric.restart(AGENT)
    assert fabric.play(port)[0] == "east"
    assert time.monotonic() - began_at > 14


def test_one_that_was_removed_does_not_return(fabric: Fabric) -> None:
    port = block_a_player(fabric)
    fabric.run("block", "remove", PLAYER)
    fabric.play(port)
    fabric.kill("etcd", AGENT)
    while fabric.received(port):
        pass
    fabric.start(AGENT)
    assert not is_dropped_by_its_host(fabric, port)


def blocked(fabric: Fabric) -> dict[str, str | None]:
    return {block["prefix"]: block["until"] for block in fabric.ask("block", "list")}


def test_a_file_blocks_all_that_it_lists_and_shortens_no_block(fabric: Fabric) -> None:
    file, networks = fabric.folder / "list", [f"10.{n}.0.0/16" for n in range(3)]
    forms = [
        "\ufeff{} # first\r\n{}\r\n{}\r\n",
        "# old\r{} # first\r{}\r{}",
        '; a list\n{} ; SBL1\n"{}",,\n{};\n',
    ]
    for form in forms:
        file.write_bytes(form.format(*networks).encode())
        fabric.run("block", "add", "--file", file)
        assert list(blocked(fabric)) == networks
        for network in networks:
            fabric.run("block", "remove", network)
    for bad in (
        "{}; {}".format(*networks).encode(),
        f"; {networks[0]}".encode(),
        networks[0].encode("utf-16-le"),
    ):
        file.write_bytes(bad)
        assert "list:1: " in fabric.run("block", "add", "--file", file, status=2)

    fabric.run("block", "add", networks[0])
    fabric.run("block", "add", networks[1], "--for", "7d")
    before = blocked(fabric)
    file.write_text("\n".join(networks))
    assert "2 of them were blocked for longer" in fabric.run("block", "add", "--file", file, "--for", "1h")
    assert "until it is removed" in fabric.run("block", "add", networks[0], "--for", "1h")
    assert blocked(fabric).items() > before.items()
    fabric.run("block", "add", networks[1])
    assert blocked(fabric)[networks[1]] is None


def test_of_two_files_that_do_not_both_fit_one_adds_nothing(fabric: Fabric) -> None:
    commands = {}
    for first, count in ((10, 3000), (11, 2000)):
        file = fabric.folder / f"list{first}"
        file.write_text("".join(f"{first}.{n // 256}.{n % 256}.0/24\n" for n in range(count)))
        words = [PROGRAM, "block", "add", "--file", file, "-c", fabric.file("west-forwarder")]
        commands[count] = subprocess.Popen(words)
    assert [count for count, command in commands.items() if command.wait() == 0] == [len(blocked(fabric))]


def test_a_removal_ends_the_blocks_of_every_service(fabric: Fabric) -> None:
    names = ["game", *(f"s{n}" for n in range(63))]
    apply(fabric, "".join(service(name, 7777 + n) for n, name in enumerate(names)))
    for name in names:
        fabric.run("block", "add", "10.0.0.0/8", "--service", name)
    fabric.run("block", "remove", "10.0.0.0/8")
    assert not blocked(fabric)
