"""Real TCP and UDP players, who keep talking to their servers and note who answers."""

import contextlib
import itertools
import socket
import threading
import time
from collections.abc import Iterator, Mapping

from machines import Machine, until
from newcomers import Tries, connect_stream


class Player(threading.Thread):
    def __init__(self, client: Machine, kind: int, address: str) -> None:
        super().__init__(daemon=True)
        host, port = address.split(":")
        self.socket = client.socket(kind)
        self.socket.settimeout(30 if kind == socket.SOCK_STREAM else 0.2)
        connect_stream(self.socket, (host, int(port)))
        self.servers: set[str] = set()
        self.answers = 0
        self.errors: list[OSError] = []
        self.plays = True
        self.start()

    def run(self) -> None:
        """A UDP player goes on after an error, as most games do."""
        tries = Tries()
        for number in itertools.takewhile(lambda _: self.plays, itertools.count()):
            try:
                self.exchange(str(number))
            except OSError as error:
                if self.socket.type == socket.SOCK_STREAM:
                    self.plays = False
                elif isinstance(error, ConnectionRefusedError) and not self.answers and tries.allow_another():
                    continue
                if not (self.plays and isinstance(error, TimeoutError)):
                    self.errors.append(error)
            time.sleep(0.05)
        self.socket.close()

    def exchange(self, move: str) -> None:
        self.socket.send(move.encode())
        server, _, heard = self.socket.recv(200).decode().partition(" ")
        if self.socket.type == socket.SOCK_STREAM and heard != move:
            raise ConnectionError(f"sent {move!r}, and heard {heard!r}")
        self.servers.add(server)
        self.answers += 1


Crowd = dict[str, list[Player]]


@contextlib.contextmanager
def playing(client: Machine, addresses: Mapping[str, str]) -> Iterator[Crowd]:
    """By the name of their match: enough players for some to come through each site."""
    kinds = [socket.SOCK_STREAM, socket.SOCK_DGRAM] * 6
    crowd = {name: [Player(client, kind, address) for kind in kinds] for name, address in addresses.items()}
    try:
        assert_go_on(crowd)
        yield crowd
    finally:
        for player in itertools.chain(*crowd.values()):
            player.plays = False


def assert_go_on(crowd: Crowd) -> None:
    """Each gets new answers, has only ever heard its own match's server, and has had no error."""
    wanted = {player: player.answers + 2 for player in itertools.chain(*crowd.values())}
    until(lambda: all(one.answers >= count or one.errors for one, count in wanted.items()), "new answers")
    for name, players in crowd.items():
        assert [(one.servers, one.errors) for one in players] == [({name}, [])] * len(players)
