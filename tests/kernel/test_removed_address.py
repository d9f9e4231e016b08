"""An operator removes one of a service's addresses while players use it."""

import contextlib
import re
import select
import time
from collections.abc import Iterator
from pathlib import Path
from socket import AF_INET, AF_INET6

import pytest
from harness import PROGRAM, TUN, Lab
from one_host import HOST, exchange, one_host_lab, players


@contextlib.contextmanager
def agent_with(lab: Lab, config: Path) -> Iterator[None]:
    """It waits for the last one's end, so that its host is not taken for dead meanwhile."""
    wait = f"echo; until ip link show {TUN} | grep -q NO-CARRIER; do sleep 0.01; done"
    agent = lab.start(HOST, "sh", "-c", f"{wait}; exec {PROGRAM} agent --config {config}")
    try:
        assert agent.stdout.readline()
        lab.do("agent_restart", site=1, backend=0, restart_after_ms=600_000)
        yield
    finally:
        agent.kill()
        agent.wait()


def test_its_players_are_told_once_the_agents_file_and_etcd_both_lack_it(tmp_path: Path) -> None:
    with one_host_lab(tmp_path) as lab:
        old = Path(lab.backend(1, 0)["config"])
        new = old.with_name("without_ipv4.toml")
        new.write_text(re.sub(rf"['\"]{lab.vips[AF_INET]}['\"],\s*", "", old.read_text()))
        with (
            players(lab, families=[AF_INET]) as removed,
            players(lab, families=[AF_INET6]) as kept,
            agent_with(lab, new),
        ):
            time.sleep(3)
            for player in removed + kept:
                exchange(player)
            lab.run(HOST, PROGRAM, "service", "update", "--config", new)
            for player in removed:
                assert select.select([player], [], [], 10)[0]
                with pytest.raises((ConnectionResetError, ConnectionRefusedError)):
                    player.recv(1)
            for player in kept:
                exchange(player)
