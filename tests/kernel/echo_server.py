"""An ordinary echo server on the wildcard address, which knows nothing of the fabric.

TCP: one line of JSON, then the echo, then "bye" once the client has closed its half.
UDP: the echo, except that "who" is answered with the JSON. Any error on the UDP socket ends the process.
"""

import contextlib
import json
import os
import socket
import sys
import threading

SITE, NUMBER, PORT = map(int, sys.argv[1:])
SO_RCVBUFFORCE = 33


def describe(peer, **more):
    return json.dumps({"site": SITE, "number": NUMBER, "address": peer[0], "port": peer[1], **more}).encode()


def echo(connection, peer):
    with connection, contextlib.suppress(OSError):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(describe(peer) + b"\n")
        while data := connection.recv(65536):
            connection.sendall(data)
        connection.sendall(b"bye")


def serve_tcp(listener):
    while True:
        threading.Thread(target=echo, args=listener.accept()).start()


def serve_udp(server):
    while True:
        data, ancillary, _, peer = server.recvmsg(65536, 64)
        server.sendto(describe(peer, tos=ancillary[0][2][0]) if data == b"who" else data, peer)


def open_udp(family):
    server = socket.socket(family, socket.SOCK_DGRAM)
    # The usual buffer holds 256 datagrams, and what overflows it would pass for the fabric's loss.
    server.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
    if family == socket.AF_INET:
        server.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
    else:
        server.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
        server.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVTCLASS, 1)
    server.bind(("", PORT))
    return server


def die(failure):
    print(failure.exc_value, file=sys.stderr)
    os._exit(1)


threading.excepthook = die
for each in (socket.AF_INET, socket.AF_INET6):
    tcp = socket.create_server(("", PORT), family=each, backlog=1024)
    tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_FASTOPEN, 16)
    threading.Thread(target=serve_tcp, args=(tcp,)).start()
    threading.Thread(target=serve_udp, args=(open_udp(each),)).start()
print("ready", flush=True)
threading.Event().wait()
