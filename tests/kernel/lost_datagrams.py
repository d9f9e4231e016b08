"""The fabric rightly drops a datagram that has waited in it through a long stall. A player then sends again.

So a wait that would fail its test after a hitch first repeats what has not arrived. On a calm machine, and
with STRICT=1, a lost datagram stays lost.
"""

import collections
import dataclasses
import socket
import weakref

from running_clock import Stopwatch
from stalls import STRICT

LONGEST_BURST = 32
OVERDUE_AFTER_S = 1  # One that is twice as old may have been meant to be lost.


@dataclasses.dataclass
class Sent:
    data: bytes
    address: tuple[str, int] | None  # None from a connected socket.
    since: Stopwatch = dataclasses.field(default_factory=Stopwatch)


on_their_way: weakref.WeakKeyDictionary[socket.socket, collections.deque[Sent]] = weakref.WeakKeyDictionary()


def note_sent(sender: socket.socket, data: bytes, address: tuple[str, int] | None = None) -> None:
    if not STRICT and sender.type == socket.SOCK_DGRAM:
        on_their_way.setdefault(sender, collections.deque(maxlen=LONGEST_BURST)).append(Sent(data, address))


def note_received(receiver: socket.socket, data: bytes) -> None:
    """It is an echo, another socket's datagram, or else the answer to all that the receiver has sent."""
    for sender in (receiver, *on_their_way.keys()):
        queue = on_their_way.get(sender, collections.deque())
        if sent := next((sent for sent in queue if sent.data == data), None):
            queue.remove(sent)
            if not queue:
                on_their_way.pop(sender, None)
            return
    on_their_way.pop(receiver, None)


def those_that_met_a_hitch() -> list[tuple[socket.socket, Sent]]:
    """To be asked when they are overdue, so that no later hitch counts."""
    return [
        (sender, sent)
        for sender, queue in list(on_their_way.items())
        for sent in queue
        if sender.fileno() >= 0 and sent.since.running_s < 2 * OVERDUE_AFTER_S and sent.since.met_hitch
    ]


def send_again(lost: list[tuple[socket.socket, Sent]]) -> None:
    for sender, sent in lost:
        print("a datagram is sent again after a hitch")
        socket.socket.sendto(sender, sent.data, sent.address or sender.getpeername())
