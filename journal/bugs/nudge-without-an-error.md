# Two failed attempts at a nudge that sets no error

**Found by** the project's own trial of an upgrade, whose sockets polled `SO_ERROR`.

**Cause.** Linux undoes a back-off only for an ICMP error, and reports every such error to a socket that asks for them.

Both attempts were built and run as in `bench/nudge`: a gap of 700 ms, 48 connections, one run each on a very busy machine. A cell has the late connections and the worst delay in ms.

| | RTT 20 ms | 80 ms | 150 ms |
|---|---|---|---|
| The nudge | 0; 886 | | 18; 1,196 |
| Four duplicate ACKs in its place | 12; 1,136 | | |
| A quiet client is probed, and nudged only if it has lost bytes | 0; 946 | 0; 934 | 23; 1,199 |

**Duplicate ACKs** set no error, and gain nothing: 1.15 s is the delay with no nudge at all.

**Probing first** spares only clients that have written nothing. The known issue's test still failed, since its client counts as busy, and a game's client does write. It also costs a round trip, and makes every quiet connection of a lost site send a packet while the busy ones recover.

Neither was kept. Turning the nudge off would break the promised second for every program, to spare the few that ask for errors.
