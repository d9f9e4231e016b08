"""Matches in containers, and their players. No name is used twice, so it shows who has reached whom."""

import contextlib
import itertools
import os
import select
import socket
import struct
import threading

from containers import add_container
from harness import Lab, readable, wait_until
from strict_host import HOST, TCP, UDP, V4, shell

INNER_PORT = 7199
NAME_BYTES = 8
names = (b"%08d" % number for number in itertools.count())


class Match(threading.Thread):
    """It sends each player's name back, and notes it."""

    def __init__(self, lab: Lab, box: int, follows: "Match | None" = None) -> None:
        """One that follows another has its container, and must be told to listen."""
        super().__init__(name=f"match-{next(names).decode()}", daemon=True)
        self.lab, self.box, self.target = lab, box, f"172.17.0.{box}:{INNER_PORT}"
        self.heard: set[bytes] = set()
        self.runs = True
        self.place: str = follows.place if follows else self.name
        if not follows:
            add_container(lab, HOST, self.place, box)
            self.listen()

    def listen(self) -> None:
        self.sockets: list[socket.socket] = [self.lab.open(V4, kind, place=self.place) for kind in (UDP, TCP)]
        self.sockets[1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        for one in self.sockets:
            one.bind(("", INNER_PORT))
        self.sockets[1].listen()
        self.start()

    def run(self) -> None:
        while self.runs:
            for one in select.select(self.sockets, [], [], 0.05)[0]:
                with contextlib.suppress(OSError):
                    self.serve(one)

    def serve(self, ready: socket.socket) -> None:
        if ready is self.sockets[1]:
            self.sockets.append(ready.accept()[0])
            return
        name, player = ready.recvfrom(NAME_BYTES)
        self.heard.add(name)
        if ready.type == UDP:
            ready.sendto(name, player)
        elif name:
            ready.send(name)
        else:
            self.sockets.remove(ready)
            ready.close()

    def kill(self) -> None:
        """With no word to its players."""
        shell(self.lab, f"ip link delete box{self.box}")
        self.crash()
        os.close(self.lab.namespaces.pop(self.place))

    def crash(self) -> None:
        """Its container lives on, and resets its TCP players."""
        self.runs = False
        self.join()
        for one in self.sockets:
            one.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            one.close()


class Player:
    def __init__(self, lab: Lab, kind: int, port: int) -> None:
        self.name, self.port, self.is_udp = next(names), port, kind == UDP
        self.socket: socket.socket = lab.connect(V4, kind, port=port)

    def is_answered(self) -> bool:
        """It tries for a moment, and raises what it is told."""
        while select.select([self.socket], [], [], 0)[0]:
            assert self.socket.recv(999), "the connection was closed"
        self.socket.send(self.name)
        return bool(readable([self.socket], 0.1) and self.socket.recv(999))

    def assert_goes_on(self) -> None:
        wait_until(self.is_answered, f"a player of port {self.port} is answered")

    def assert_is_told(self) -> None:
        def is_told() -> bool:
            with contextlib.suppress(ConnectionError):
                self.is_answered()
                return False
            return True

        wait_until(is_told, f"a player of port {self.port} is told of its end")
