"""Consoles with fixed source ports come back after their servers' site is lost, given `udp_timeout_ms`."""

import contextlib
import json
import select
import socket
import time
from pathlib import Path

import pytest
from harness import ECHO_PORT, PROGRAM, TOPOLOGY, Lab, readable
from running_clock import Stopwatch

LOST = 3
TIMEOUT_S = 1
LINGER_S = 15  # An old session's last packet may take this long.


def site_serving(console: socket.socket) -> int:
    console.send(b"who")
    return json.loads(console.recv(999))["site"]


def test_a_lost_servers_tuples_open_again_after_the_stated_time_out(tmp_path: Path) -> None:
    with Lab(tmp_path, topology=TOPOLOGY + f"udp_timeout_ms = {1000 * TIMEOUT_S}\n") as lab:
        lab.serve_echo()
        first = {}
        for family in [socket.AF_INET, socket.AF_INET6] * 40:
            console = lab.open(family, socket.SOCK_DGRAM)
            console.join((lab.vips[family], ECHO_PORT))
            first[console] = site_serving(console)
        lost = [console for console, site in first.items() if site == LOST]
        assert lost

        lab.do("site_down", site=LOST)
        stopwatch = Stopwatch()
        for console in lost:
            with pytest.raises(ConnectionRefusedError):
                readable([console], 2 - stopwatch.running_s)
                console.recv(1)
        lab.run("router", PROGRAM, "backend", "drain", f"s{LOST}", "--force", "--config", lab.info["config"])
        retiring_at = time.monotonic()
        lab.do("site_up", site=LOST)  # Each host's successor retires it.
        retired_at = time.monotonic()

        waits_s = []
        while lost:
            assert time.monotonic() - retired_at < TIMEOUT_S + 30
            for console in lost:
                with contextlib.suppress(ConnectionRefusedError):
                    console.send(b"who")
            time.sleep(0.25)
            for console in select.select(lost, [], [], 0)[0]:
                with contextlib.suppress(ConnectionRefusedError):
                    assert json.loads(console.recv(999))["site"] != LOST
                    waits_s.append(time.monotonic() - retiring_at)
                    lost.remove(console)
        print(f"back after {min(waits_s):.1f} to {max(waits_s):.1f} s")
        assert min(waits_s) > TIMEOUT_S + LINGER_S
        kept = {console: site for console, site in first.items() if site != LOST}
        assert {console: site_serving(console) for console in kept} == kept
