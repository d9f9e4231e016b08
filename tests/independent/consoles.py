"""UDP clients that keep their ports, and name now one server, now another, and now none.

They ignore errors, and log as crowd.py does, until the standard input ends.
A line's text is the id that it names.

usage: consoles.py LOG VIP PORT CROWD_NUMBER ID...
"""

import itertools
import random
import select
import socket
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import TextIO

from crowd_server import NO_SERVER

CONSOLES = 60
ADDRESS = "203.0.113.210"
FIRST_PORT = 3074
BEAT_S = 0.1
BEATS_OF_A_MATCH = 25
NOBODY = NO_SERVER[2:].hex()


def play(log: TextIO, to: tuple[str, int], crowd: int, ids: list[str]) -> None:
    dice = random.Random(0)
    consoles = {}
    for number in range(CONSOLES):
        conn = 10 * number + crowd
        consoles[conn] = console = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        console.setblocking(False)
        console.bind((ADDRESS, FIRST_PORT + number))
        console.connect(to)
        print(time.monotonic(), "began", conn, "voice", file=log)
        print(time.monotonic(), "bound", conn, *console.getsockname(), file=log)
    named = {conn: dice.choice([*ids, NOBODY]) for conn in consoles}
    for beat in itertools.count():
        for conn, console in consoles.items():
            if dice.randrange(BEATS_OF_A_MATCH) == 0:
                named[conn] = dice.choice([*ids, NOBODY])
            line = f"{conn} {beat} {named[conn]}"
            with suppress(BlockingIOError, ConnectionError):
                while answer := console.recv(2048):
                    print(time.monotonic(), "got", answer[len(NO_SERVER) :].decode().strip(), file=log)
            with suppress(ConnectionError):
                print(time.monotonic(), "sent", line, file=log)
                console.send(NO_SERVER[:2] + bytes.fromhex(named[conn]) + f"{line}\n".encode())
        if select.select([sys.stdin], [], [], BEAT_S)[0]:
            return


if __name__ == "__main__":
    with Path(sys.argv[1]).open("w") as file:
        play(file, (sys.argv[2], int(sys.argv[3])), int(sys.argv[4]), sys.argv[5:])
