"""A game server on the kernel's TCP and UDP. It echoes each line, and logs what it gets.

usage: kernel_server.py LOG PORT VIP VIP6
"""

import asyncio
import socket
import sys
import time

IP_FREEBIND = 15


def log(*words):
    print(time.monotonic(), *words, file=LOG, flush=True)  # The process may be killed at any time.


def answer(line):
    log("got", line.decode().strip())
    return line


async def serve_stream(reader, writer):
    try:
        while line := await reader.readline():
            writer.write(answer(line))
    except ConnectionError:
        pass
    writer.close()


def serve_datagram(udp):
    line, client = udp.recvfrom(2048)
    udp.sendto(answer(line), client)


async def start_capture() -> asyncio.StreamReader:
    """Netfilter sees a player's packet whether the agent or the kernel has unwrapped it."""
    rule = f"meta l4proto {{ tcp, udp }} th dport {PORT} log group 1 snaplen 128 queue-threshold 1"
    chain = f"type filter hook prerouting priority raw; {rule};"
    nft = await asyncio.create_subprocess_exec("nft", f"table inet capture {{ chain in {{ {chain} }}; }}")
    await nft.wait()
    options = ["-i", "nflog:1", "-s", "512", "-Z", "root", "--immediate-mode", "-lnnqt"]
    pipe = asyncio.subprocess.PIPE
    tcpdump = await asyncio.create_subprocess_exec("tcpdump", *options, stdout=pipe, stderr=pipe)
    while b"listening" not in (line := await tcpdump.stderr.readline()):
        if not line:
            sys.exit("tcpdump did not start")
    return tcpdump.stdout


async def note_packets(capture: asyncio.StreamReader) -> None:
    """Sockets show no SYN or stray segment, so the packets that the host is handed are watched too."""
    seen = set()
    async for line in capture:
        if (client := line.split()[1]) not in seen:
            seen.add(client)
            log("packet", *client.decode().rsplit(".", 1))


async def main():
    loop = asyncio.get_running_loop()
    watcher = loop.create_task(note_packets(await start_capture()))
    for family, address in zip((socket.AF_INET, socket.AF_INET6), sys.argv[3:], strict=True):
        udp = socket.socket(family, socket.SOCK_DGRAM)
        udp.setsockopt(socket.IPPROTO_IP, IP_FREEBIND, 1)  # The agent may not have added the address yet.
        udp.bind((address, PORT))  # So that replies come from the anycast address.
        loop.add_reader(udp, serve_datagram, udp)
    await asyncio.start_server(serve_stream, port=PORT, backlog=1024)
    while not watcher.done():
        log("alive")
        await asyncio.sleep(0.02)


if __name__ == "__main__":
    PORT = int(sys.argv[2])
    with open(sys.argv[1], "w") as LOG:  # noqa: PTH123
        asyncio.run(main())
