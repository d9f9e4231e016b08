"""With `reset_after_ms`, real players outlast their host's cut, and still hear of its site's loss."""

import functools
import time
from pathlib import Path
from socket import AF_INET, AF_INET6, SOCK_DGRAM

import pytest
from harness import (
    SMALLEST_TOPOLOGY,
    assert_echoes,
    is_answered,
    read_greeting,
    readable,
    wait_until,
)
from one_host import HOST, one_host_lab, shell
from running_clock import Stopwatch

RESET_AFTER_S = 6
# The network loses all that the host sends. Then its card goes down, and takes its routes along.
CUTS = [
    "tc qdisc add dev eth0 root pfifo limit 0; sleep 2; tc qdisc del dev eth0 root",
    """routes=$(ip -4 route show default) routes6=$(ip -6 route show default)
    sysctl -q net.ipv6.conf.eth0.keep_addr_on_down=1 net.ipv6.conf.eth0.accept_dad=0
    ip link set eth0 down; sleep 2; ip link set eth0 up
    ip -4 route replace $routes; ip -6 route replace $routes6""",
]


def test_a_cut_resets_nobody_and_a_loss_everybody(tmp_path: Path) -> None:
    with one_host_lab(tmp_path, SMALLEST_TOPOLOGY + f"reset_after_ms = {1000 * RESET_AFTER_S}\n") as lab:
        streams = [lab.connect(family) for family in (AF_INET, AF_INET6)]
        flows = [lab.connect(family, SOCK_DGRAM) for family in (AF_INET, AF_INET6)]
        for stream in streams:
            read_greeting(stream)

        for cut in ["true", *CUTS]:
            shell(lab, HOST, cut)
            for flow in flows:
                wait_until(functools.partial(is_answered, flow), "the flow goes on")
            for stream in streams:
                assert_echoes(stream, 100)
        for flow in flows:
            while readable([flow], 0.1):
                flow.recv(99)

        # They are silent from here on, and the forwarder at which they come in forgets when the site went.
        began_at = time.monotonic()
        lab.do("site_down", site=1)
        stopwatch = Stopwatch()
        time.sleep(2)
        lab.do("forwarder_crash", site=0, forwarder=0, restart_after_ms=0)
        for player in streams + flows:
            with pytest.raises((ConnectionResetError, ConnectionRefusedError)):
                player.recv(1)
            assert time.monotonic() - began_at > RESET_AFTER_S
        assert stopwatch.running_s < RESET_AFTER_S + 1
