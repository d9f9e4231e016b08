"""The fabric rightly refuses a newcomer while its nodes doubt each other, as they do after a hitch.

A player then asks again, and so do these sockets. A refusal that no hitch explains is final.
"""

import contextlib
import errno
import os
import select
import socket
import time
import weakref

from running_clock import Stopwatch

BETWEEN_TRIES_S = 0.25
GIVES_UP_AFTER_S = 6  # In real time, since the hitches may never end.


class Tries:
    def __init__(self) -> None:
        self.first_at = time.monotonic()
        self.last = Stopwatch()

    def allow_another(self) -> bool:
        """After a refusal. If so, it waits until that is due."""
        if not self.last.met_hitch or time.monotonic() > self.first_at + GIVES_UP_AFTER_S:
            return False
        print("a newcomer asks again after a hitch")
        time.sleep(BETWEEN_TRIES_S)
        self.last = Stopwatch()
        return True


def connect_stream(stream: socket.socket, address: tuple[str, int]) -> None:
    tries = Tries()
    while True:
        try:
            with contextlib.suppress(ConnectionAbortedError):  # Linux only forgets the last try at first.
                return stream.connect(address)
        except ConnectionRefusedError:
            if not tries.allow_another():
                raise


def events_of(sockets: list[socket.socket], wait_ms: int = 0) -> dict[socket.socket, int]:
    poll = select.poll()
    for one in sockets:
        poll.register(one, select.POLLIN)
    events = dict(poll.poll(wait_ms))
    return {one: events[one.fileno()] for one in sockets if one.fileno() in events}


class Greeting(Tries):
    """What a UDP socket has sent, while nobody is known to have got any of it."""

    def __init__(self) -> None:
        super().__init__()
        self.datagrams: list[bytes] = []


greetings: weakref.WeakKeyDictionary[socket.socket, Greeting] = weakref.WeakKeyDictionary()


def note_arrival(datagram: bytes) -> None:
    for sender, greeting in list(greetings.items()):
        if datagram in greeting.datagrams:
            greetings.pop(sender, None)


def repeat_refused_greetings() -> bool:
    """Returns whether there was one. A final refusal stays in its socket, for the test to read."""
    for sender, events in events_of([one for one in list(greetings) if one.fileno() >= 0]).items():
        greeting = greetings.pop(sender, None)
        if greeting and events == select.POLLERR and greeting.allow_another():
            if (error := sender.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)) != errno.ECONNREFUSED:
                raise OSError(error, os.strerror(error))
            socket.socket.send(sender, greeting.datagrams[-1])
            greetings[sender] = greeting
            return True
    return False
