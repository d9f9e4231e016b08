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
        self.own_answer: Callable[[bytes], bytes | None] = lambda _: None  # In place of etcd's.
        self.answers = threading.Event()
        self.answers.set()
        self.delay_s = 0.0  # Of each request.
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
                elif answer := self.own_answer(data):
                    source.sendall(answer)
                    continue
                else:
                    requests += data
                    self.on_request(data)
                    time.sleep(self.delay_s)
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

    def transactions(self) -> list[bytes]:
        return [
            stream[head.end() :][: int(head[1])]
            for stream in map(bytes, self.streams)
            for head in TRANSACTION.finditer(stream)
        ]

    def writes(self) -> list[bytes]:
        return [body for body in self.transactions() if b"request_put" in body or b"request_delete" in body]

    def deliver_again(self, transaction: bytes) -> None:
        DIRECT.open(f"{self.etcd}/v3/kv/txn", transaction).close()


def behind_a_link(fabric: Fabric, *nodes: str) -> EtcdLink:
    link = EtcdLink(fabric)
    for node in nodes:
        fabric.edit(node, fabric.etcd, link.url)
    return link
