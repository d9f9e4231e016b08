# A probe that harms nobody

## The problem

A home makes a silent client speak by sending it a SYN-ACK. In 0.2.0 its sequence number was 0. Healthy clients get probes too, in any stall of
their host of over 200 ms, and only Linux had been tried. A model read the input code of other stacks for this; none of them was run.

| Stack, and what was read | A SYN-ACK behind the window | ...with the server's ISN | ...beyond the window |
|---|---|---|---|
| FreeBSD 9.3, `tcp_input.c` | **Ends the connection.** Half of all numbers are behind. | ACK; its ack is believed | ACK |
| XNU, OpenBSD, `tcp_input.c` | ACK; **its ack is believed** | The same | ACK |
| lwIP, `tcp_in.c` | ACK | ACK | ACK |
| Linux and current FreeBSD (RACK), their SYN challenge only | ACK | ACK | ACK |
| conntrack | Passes, and changes no state | Passes | Passes |
| pf, as in FreeBSD 9.3 | Dropped | Passes until about 64 kB have gone either way | Dropped |

Only excerpts of NetBSD and gVisor were found, and they did not cover a SYN on an open connection.

The second row was not expected. An ingress that probed a cut-off client acknowledged the byte before that client's latest packet. If the cut had
swallowed earlier bytes and then healed, an Apple client would have discarded them, and the connection would have hung.

## Options

| Option | Outcome |
|---|---|
| A keepalive: no SYN, an old number | Harmless, and with a byte of data Linux answers every one. But it must lie inside a NAT's window, and no home knows where that is. |
| Probe only after the verdict, when harm is the right answer | No ISN to store. But the verdict comes 1.2 to 1.4 s into the 2 s, and a client answers one probe in 500 ms: one lost packet makes a late reset. |
| **The server's ISN, and an ack that is older than any byte** | Chosen. A vote grows from 32 to 36 bytes. |

Three cases lack the ISN, and each has a form that needs none:

- The ingress has a packet of an unknown connection, in a flood of those. Its ack plus 1.5 GB is beyond any window. This was also used for a client
  that is cut off, until a simulated run sent it after a straggler, to the tuple's next connection. That client now gets the homes' ISNs.
- The host died between its server's SYN-ACK and the news of it. The client gets a bare ACK, which a NAT may drop. A SYN-ACK with any number, sent once
  the connection was proved dead, seemed safe, since ending it is the right answer. It was built and taken out: a refused client came back from the same port, and
  opened on another host while the probe was on its way.
- The client may still be connecting. It gets nothing for 850 ms, since its RST would close its NAT's mapping.

## What it cost

- No message. The gate holds a new route back until the server answers, 2 ms at most, and sends both ISNs with it. The first try waited for the server
  with no limit, which left a tuple with a mute server without a route for 3 s.
- No change to the agent's table: the handshake's record already kept the server's ISN, so 0.2.0's connections have it too.
- An orderly close is now announced, and such a client is never probed.

## How it is checked

The simulator counts as a reset any SYN of the fabric's that FreeBSD 9 would not survive, or whose ack a BSD would believe. With the homes' probes
mended it still failed 13 of the quick seeds: the challenge against SYN floods also reached open clients, through a late copy of their SYN.

## What is left

- A home that has missed both the close of a connection and the opening of the next on its tuple probes with the old ISN. That was seen in 1 of 1,500
  runs, whose clients reuse a tuple within 130 ms. No sender can rule it out, since the tuple may be reused while the probe travels, and the network may deliver the
  same old SYN-ACK by itself. The check allows an ISN that a server really used on the tuple.
- After 4 GB in one direction, an ISN can lie inside the window or among the unacknowledged bytes again. The odds are their size in 2^32.
- The nudge is an ICMP error, which is sent only to open connections. Stacks without RFC 6069 gain nothing from it.
