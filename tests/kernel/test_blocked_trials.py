"""The operator's blocks cover the addresses from which a forwarder tries its firewall."""

from pathlib import Path
from socket import AF_INET

from harness import PROGRAM
from one_host import assert_served, one_host_lab
from running_clock import Stopwatch, rest


def test_no_forwarder_blames_its_firewall(tmp_path: Path) -> None:
    with one_host_lab(tmp_path) as lab:
        for network in ("198.18.0.0/15", "198.51.100.0/24", "::/0"):
            lab.run("router", PROGRAM, "block", "add", network, "--config", lab.info["config"])
        stopwatch = Stopwatch()
        while stopwatch.running_s < 4:
            assert [lab.status(node)["fault"] for node in lab.info["forwarders"]] == [""] * 3
            rest(0.05)
        assert_served(lab, [AF_INET])
