"""No two different datagrams are signed with one key and nonce, by real processes that restart."""

import socket
import threading
from collections import Counter

from loopback_fabric import SITES, Fabric, endpoint, eventually

NONCE = slice(16, 28)
LENGTH = slice(30, 32)  # Padding may follow, and is not signed.
SALT = slice(32, 44)


class Tap(threading.Thread):
    """Stands at a node's wide-area address, and passes each datagram on."""

    def __init__(self, node_address, seen):
        super().__init__(daemon=True)
        self.node_address = node_address
        self.seen = seen
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((node_address[0], 0))

    def run(self):
        while True:
            datagram = self.socket.recv(65536)
            self.seen.append(datagram)
            self.socket.sendto(datagram, self.node_address)


def test_no_nonce_is_used_twice_with_one_key(tmp_path):
    fabric = Fabric(tmp_path / "fabric")
    seen = []
    for node in fabric.nodes:
        tap = Tap(endpoint(fabric.config(node)["node"]["address"]), seen)
        tap.start()
        address, port = tap.socket.getsockname()
        text = fabric.file(node).read_text()
        fabric.file(node).write_text(
            text.replace("[node]\n", f'[node]\nwan_address = "{address}:{port}"\n', 1)
        )
    forwarders = [f"{site}-forwarder" for site in SITES]
    try:
        fabric.start_all()
        for port, nodes in enumerate([forwarders, [f"{site}-agent" for site in SITES], forwarders], 5000):
            fabric.kill(*nodes)
            for node in nodes:
                fabric.start(node)
            for each in range(12):
                fabric.play(port + 100 * each)
            eventually(lambda: fabric.ask("status")["can_lose_a_site"])
    finally:
        fabric.close()

    # After a loss, one sealed datagram is sent twice.
    different = {datagram[: int.from_bytes(datagram[LENGTH], "big")] for datagram in seen}
    # Nonces do repeat, so it is the keys that keep them apart.
    assert max(Counter(datagram[NONCE] for datagram in different).values()) > 1
    assert max(Counter(datagram[SALT] + datagram[NONCE] for datagram in different).values()) == 1
