"""The kernel's tunnels would go round the operator's IPsec, so none is sent to a peer that a policy covers.

Not every kernel has ESP. So the policies here ask for it only where there is a key, and the test shows that
the packets take the socket, whose datagrams Linux subjects to the policies.
"""

import contextlib
import select
import socket
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

from harness import SMALLEST_TOPOLOGY, Lab, wait_until
from one_host import FORWARDER, HOST, exchange, one_host_lab, players, shell
from test_replies_by_forwarder import ETH_P_ALL, OUTER_BYTES, REPLY_MARKER

TUNNEL_MARKER = 0x86
ENCRYPT = "tmpl proto esp mode transport level use"


@contextlib.contextmanager
def policies(lab: Lab, place: str, *rules: str) -> Iterator[None]:
    shell(lab, place, "; ".join(f"ip xfrm policy add {rule}" for rule in rules))
    time.sleep(0.2)
    yield
    shell(lab, place, "ip xfrm policy flush")


def test_no_tunnel_goes_round_a_policy(tmp_path: Path) -> None:
    with one_host_lab(tmp_path, SMALLEST_TOPOLOGY + 'replies = "forwarder"') as lab, players(lab) as sockets:
        host, ingress = lab.backend(1, 0)["address"], lab.info["forwarders"][0]["address"]
        config = tomllib.loads(Path(lab.backend(1, 0)["config"]).read_text())
        far = config["node"]["wan_address"].split(":")[0]  # As the ingress's site reaches the host.

        def has_tunnels(marker: int) -> bool:
            """Of that kind, at the host's card, while every player is served."""
            with lab.open(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL), place=HOST) as card:
                seen = False
                for player in sockets * 15:
                    exchange(player)
                    time.sleep(0.005)
                    while select.select([card], [], [], 0)[0]:
                        packet, (device, *_) = card.recvfrom(2000)
                        is_fabrics = device == "eth0" and socket.inet_aton(host) in (
                            packet[12:16],
                            packet[16:20],
                        )
                        seen |= is_fabrics and packet[OUTER_BYTES : OUTER_BYTES + 1] == bytes([marker])
                return seen

        for place, marker, rule in [
            (FORWARDER, TUNNEL_MARKER, f"src {ingress} dst {far} dir out"),
            (FORWARDER, TUNNEL_MARKER, f"src {far} dst 0.0.0.0/0 proto udp dir in"),
            (HOST, REPLY_MARKER, f"src {host} dst 0.0.0.0/0 proto udp dir out"),
        ]:
            wait_until(lambda marker=marker: has_tunnels(marker), "the kernel tunnels")
            with policies(lab, place, f"{rule} {ENCRYPT}"):
                wait_until(lambda marker=marker: not has_tunnels(marker), "the tunnels stop", patience_s=5)
                assert not has_tunnels(marker)

        for rules in [
            [f"dst 192.0.2.0/24 dir out {ENCRYPT}", f"dst {far} proto udp dport 1701 dir out {ENCRYPT}"],
            [f"dst {far}/8 dir out priority 9 {ENCRYPT}", f"dst {far} dir out priority 1"],
        ]:
            with policies(lab, FORWARDER, *rules):
                wait_until(lambda: has_tunnels(TUNNEL_MARKER), "other policies leave the tunnels alone")
