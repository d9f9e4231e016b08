"""A way to etcd that records the transactions that pass, and can hold up the answers or go dark."""

import contextlib
import re
import socket
import threading
import time
from collections.abc import Callable

from loopback_fabric import DIRECT, Fabric, endpoint

TRANSACTION = re.compile(rb"POST /v3/kv/txn .*?content-length: (\d+).*?\r\n\r\n", re.DOTALL | re.IGNORECASE)


class EtcdLink:
    def __init__(self, fabric: Fabric) -> None:
        self.etcd = fabric.etcd
        self.listener = socket.create_server((f"{fabric.net}.9", 0))
        self.url = "http://{}:{}".format(*self.listener.getsockname())
        self.on_request: Callable[[bytes], None] = lambda _: None
        self.answers = threading.Event()
        self.answers.set()
        self.is_open = True
        self.passes_ends = True
        self.streams: list[bytearray] = []
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            near, _ = self.listener.accept()
            try:
                far = socket.create_connection(endpoint(self.etcd.removeprefix("http://")))
            except OSError:
                near.close()
                continue
            self.streams.append(bytearray())
            for way in ((near, far, self.streams[-1]), (far, near, None)):
                threading.Thread(target=self.carry, args=way, daemon=True).start()

    def carry(self, source: socket.socket, sink: socket.socket, requests: bytearray | None) -> None:
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 20)) and self.is_open:
                if requests is None:
                    self.answers.wait()
                else:
                    requests += data
                    self.on_request(data)
                sink.sendall(data)
        if requests is None and not self.passes_ends:
            return
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
        source.close()

    def close(self) -> None:
        """Lets nothing more through, and waits until etcd has carried out what has passed."""
        self.is_open = False
        time.sleep(1)

    def writes(self) -> list[bytes]:
        bodies = [
            stream[head.end() :][: int(head[1])]
            for stream in map(bytes, self.streams)
            for head in TRANSACTION.finditer(stream)
        ]
        return [body for body in bodies if b"request_put" in body or b"request_delete" in body]

    def deliver_again(self, transaction: bytes) -> None:
        DIRECT.open(f"{self.etcd}/v3/kv/txn", transaction).close()


def behind_a_link(fabric: Fabric, *nodes: str) -> EtcdLink:
    link = EtcdLink(fabric)
    for node in nodes:
        fabric.edit(node, fabric.etcd, link.url)
    return link
