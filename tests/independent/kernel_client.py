"""Players on the kernel's TCP and UDP. They log what they send and get, and judge nothing.

usage: kernel_client.py LOG PORT VIP VIP6 SEED SECONDS
"""

import asyncio
import itertools
import random
import socket
import sys
import time

FIRST_PORT = 10000  # An attempt's number is its port, so that any packet of it can be told.
STANDING = 120
NEW_PER_S = 40
PATIENCE_S = 15
GREETING_S = 1
BEATS_S = {"match": 0.1, "lobby": 0.8, "silent": None, "voice": 0.1, "upload": 0.5}
SMALL_GROUPS = ["match", "lobby", "silent", "voice"]
UPLOADERS = 12  # Their lines take several segments, which the agent joins and splits.
SO_SNDBUFFORCE = 32


def log(*words):
    print(time.monotonic(), *words, file=LOG)


class Player:
    def __init__(self, conn, dice, group=None):
        self.conn = conn
        self.group = group or dice.choice(SMALL_GROUPS)
        self.most_bytes = 4000 if self.group == "upload" else 100
        self.is_udp = self.group == "voice"
        family, self.vip = dice.choice([(socket.AF_INET, sys.argv[3]), (socket.AF_INET6, sys.argv[4])])
        self.socket = socket.socket(family, socket.SOCK_DGRAM if self.is_udp else socket.SOCK_STREAM)
        self.socket.setblocking(False)
        self.socket.bind(("", conn))
        if not self.is_udp:
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.socket.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 20)  # No write waits in a stall.
        self.dice = dice
        self.sent = 0
        self.echoed = -1
        self.is_established = False

    def send(self):
        line = f"{self.conn} {self.sent} {self.dice.randbytes(self.dice.randint(1, self.most_bytes)).hex()}"
        log("sent", line)
        self.socket.sendall(f"{line}\n".encode())
        self.sent += 1

    def establish(self):
        if not self.is_established:
            log("established", self.conn)
        self.is_established = True

    async def listen(self):
        pending = b""
        while data := await asyncio.get_running_loop().sock_recv(self.socket, 65536):
            self.establish()
            *lines, pending = (pending + data).split(b"\n")
            for line in lines:
                log("got", line.decode())
                self.echoed = int(line.split()[1])

    async def wait_for_echo(self):
        """TCP sends one line. UDP sends until one is echoed."""
        first, again = self.sent, 0
        while self.echoed < first:
            if time.monotonic() >= again and (self.is_udp or self.sent == first):
                self.send()
                again = time.monotonic() + (BEATS_S["voice"] if self.is_established else GREETING_S)
            await asyncio.sleep(0.02)

    async def talk(self, until):
        await self.wait_for_echo()
        while (left_s := until - time.monotonic()) > 0:
            await asyncio.sleep(min(BEATS_S[self.group] or left_s, left_s))
            self.send()
        await self.wait_for_echo()

    async def converse(self, until):
        await asyncio.get_running_loop().sock_connect(self.socket, (self.vip, PORT))
        if not self.is_udp:
            self.establish()
        async with asyncio.TaskGroup() as tasks:
            listener = tasks.create_task(self.listen())
            await self.talk(until)
            listener.cancel()

    async def play(self, until):
        log("began", self.conn, self.group)
        end = "closed"
        try:
            await asyncio.wait_for(self.converse(until), until - time.monotonic() + PATIENCE_S)
        except* ConnectionError:
            end = "reset" if self.is_established else "refused"
        except* OSError:
            end = "hung"
        log("ended", self.conn, end)
        self.socket.close()


async def upload_in_turn(ports, dice, over):
    while (now := time.monotonic()) < over:
        await Player(next(ports), dice, "upload").play(min(over, now + dice.uniform(2, 8)))
        await asyncio.sleep(0.1)


async def main(seed, length_s):
    dice = random.Random(seed)
    over = time.monotonic() + length_s
    ports = itertools.count(FIRST_PORT)
    async with asyncio.TaskGroup() as tasks:
        for _ in range(STANDING):
            tasks.create_task(Player(next(ports), dice).play(over))
            await asyncio.sleep(0.004)
        for number in range(UPLOADERS):
            tasks.create_task(upload_in_turn(ports, random.Random(f"upload {seed} {number}"), over))
        while (now := time.monotonic()) < over:
            tasks.create_task(Player(next(ports), dice).play(min(over, now + dice.expovariate(1 / 3))))
            await asyncio.sleep(dice.expovariate(NEW_PER_S))


if __name__ == "__main__":
    PORT = int(sys.argv[2])
    with open(sys.argv[1], "w") as LOG:  # noqa: PTH123
        asyncio.run(main(int(sys.argv[5]), float(sys.argv[6])))
