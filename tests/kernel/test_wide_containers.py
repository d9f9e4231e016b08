"""A container's MTU is above its host's, as Docker's is on some clouds."""

import itertools
import os
from pathlib import Path
from socket import AF_INET, AF_INET6, SOCK_DGRAM

import pytest
from containers import start_container
from echo_matches import INNER_PORT, at
from harness import PROGRAM, SMALLEST_TOPOLOGY, let_nodes_look
from one_host import HOST, one_host_lab, shell

PUBLISHED, CLAIMED = 7001, 7521


@pytest.mark.parametrize("setting", ["", 'replies = "forwarder"'], ids=["direct", "exit"])
def test_its_long_replies_arrive(tmp_path: Path, setting: str) -> None:
    with one_host_lab(tmp_path, SMALLEST_TOPOLOGY + setting) as lab:
        shell(lab, HOST, "ip link set eth0 mtu 1460")
        box = start_container(lab, 1, 0, published=PUBLISHED, port=INNER_PORT)
        shell(lab, HOST, "nft insert rule inet docker through accept")
        targets = [f"--target={target}" for target in at(2)]
        lab.run(HOST, PROGRAM, "claim", CLAIMED, "--ttl=0", *targets, "-c", lab.backend(1, 0)["config"])
        let_nodes_look()
        with lab.open(AF_INET6, SOCK_DGRAM, place=box) as server:
            server.bind(("::", INNER_PORT))
            for joins, family, port in itertools.product([0, 1], [AF_INET, AF_INET6], [PUBLISHED, CLAIMED]):
                for tables in ("iptables", "ip6tables"):
                    shell(lab, HOST, f"sysctl -eq net.bridge.bridge-nf-call-{tables}={joins}")
                with lab.connect(family, SOCK_DGRAM, port=port) as player:
                    for size in (100, 1440, 1500, 3000, 20_000):
                        player.send(b"more")
                        server.sendto(reply := os.urandom(size), server.recvfrom(9)[1])
                        assert player.recv(65536) == reply
