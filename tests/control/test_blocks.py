"""A block holds for as long as the operator said, whatever becomes of etcd."""

import contextlib
import time

from loopback_fabric import PLAYER, Fabric, endpoint, eventually, udp_frame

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
