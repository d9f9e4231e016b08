# A reset on a reused tuple

**The problem.** In one drill a connection on a reused tuple was reset 52 ms after it opened, with its server alive.

**The hunt.** We kept that drill's faults, and gave it 2,200 new connections a second, four in five on a tuple that had ended
under 500 ms before. The gate logged every packet. With 3% loss, 5% duplicates and 30 ms of jitter, one connection in 67,000 broke in the same way.

| The gate saw | Sequence number |
|---|---|
| The old connection ends. Its server's FIN was resent, and the closed client answers with RSTs. | 1,064,070,072 |
| The new SYN, and the server's SYN-ACK | 1,063,643,902 |
| One more of the old RSTs, delayed by jitter | 1,064,070,072 |
| The new client's ACK. The server answers with a RST. | |

The old RST lay 426,169 above the new connection's first byte. An open socket takes only an exact RST, but a half-open one takes any
in its window. So the server dropped the socket while its client was opening. Plain TCP has the same flaw. Linux's ISNs rise with the clock,
which makes it very rare there; the emulated clients' are random. We cannot prove that the first drill's reset was this, since it left no trace.

## The fix

The gate knows both connections' numbers, so it stops a RST that is inside the attempt's window and not exact.

That alone would break something else. If the server still has the old socket, it answers the new SYN with an ACK, and the client's RST to
that is the only way to clear it. So an attempt has a new state, *turned down*: the server has spoken for the old connection since the SYN.
Then one old RST passes. The state is a new value in an existing byte, so the table's format is the same.

We first thought of simply forgetting an attempt that was turned down. But a client that resends every 60 ms would renew it before each RST arrived, and never connect.

After the fix, 24 such drills with some 800,000 connections broke none. They do miss a few deadlines, mostly of SYNs that an old socket turned away under loss.

## Two ISNs that are close

The gate took a SYN-ACK as the answer to the attempt that it followed if the two were within 65,536, to allow for data in a SYN. If it was
really another SYN's, a straggler of the first could then pass for the end of the handshake. Narrowing that distance had only made it rarer.
Now the attempt takes its number from the SYN-ACK. That is exact at any distance, and for a SYN with data too.
