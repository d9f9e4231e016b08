"""A game server for thousands of players. It echoes each line, and logs it as kernel_server.py does.

A datagram begins like QUIC's short header, and the answer has this server's id there.

usage: crowd_server.py LOG ID VIP VIP6 PORT...
"""

import asyncio
import socket
import struct
import sys
import time
from pathlib import Path
from typing import BinaryIO, cast

IP_FREEBIND = 15
SO_RCVBUFFORCE = 33
NO_SERVER = b"\x40\x00" + bytes(8)
FIN, BYE, ABORT = "fin", "bye", "abort"  # The client's FIN, and the lines that ask for a FIN and for an RST.


class Stream(asyncio.Protocol):
    def __init__(self, log: BinaryIO) -> None:
        self.log = log
        self.pending = b""
        self.last = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        *lines, self.pending = (self.pending + data).split(b"\n")
        for line in lines:
            self.log.write(b"%f got %s\n" % (time.monotonic(), line))
            self.last = line
            if line.endswith(ABORT.encode()):
                stream = self.transport.get_extra_info("socket")
                stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                self.transport.abort()
            elif line.endswith(BYE.encode()):
                self.transport.close()
            else:
                self.transport.write(line + b"\n")

    def eof_received(self) -> None:
        if self.last:
            conn, number, _ = self.last.split()
            self.log.write(b"%f fin %s %d\n" % (time.monotonic(), conn, int(number) + 1))


def serve_datagram(udp: socket.socket, header: bytes, log: BinaryIO) -> None:
    datagram, client = udp.recvfrom(2048)
    if not datagram.startswith(NO_SERVER[:2]):  # As a game does, it ignores what is not its protocol.
        return
    line = datagram[len(header) :]
    log.write(b"%f got %s" % (time.monotonic(), line))
    udp.sendto(header + line, client)


async def main(log: BinaryIO, server_id: str, vips: list[str], ports: list[int]) -> None:
    loop = asyncio.get_running_loop()
    for port in ports:
        for family, address in zip((socket.AF_INET, socket.AF_INET6), vips, strict=True):
            udp = socket.socket(family, socket.SOCK_DGRAM)
            udp.setsockopt(socket.IPPROTO_IP, IP_FREEBIND, 1)
            udp.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 23)
            udp.bind((address, port))
            loop.add_reader(udp, serve_datagram, udp, NO_SERVER[:2] + bytes.fromhex(server_id), log)
        await loop.create_server(lambda: Stream(log), port=port, backlog=4096)
    while True:
        log.write(b"%f alive\n" % time.monotonic())
        await asyncio.sleep(0.02)


if __name__ == "__main__":
    with Path(sys.argv[1]).open("wb", buffering=0) as file:  # The process may be killed at any time.
        asyncio.run(main(file, sys.argv[2], sys.argv[3:5], list(map(int, sys.argv[5:]))))
