# Doubting a stale route

## The problem

A home that misses a release, and then the tuple's next opening, [sends packets to the old host](soak-traced.md#strays-a-stale-route-that-never-died).
To provoke it, `long/reuse-after-release` ran for 70 s with one site cut off for 4 s in every 6.5, a link that loses 30%, and constant route shifts.

## The options

| Option | Why not, or why |
|---|---|
| A home that has been absent doubts all its routes until it is refreshed | A lossy link gives no sign, and every moved client would wait a round trip. |
| Releases are sent again | It costs every connection, and no number of copies outlasts a cut. |
| **The home compares the packet's sequence number with the voted SYN's** | Chosen. It covers every way of missing messages, and needs no new one: the number rides in the `Read`'s id. |

A route is doubted if its vote is over 15 s old and the packet is further from the SYN than 64 kB for each second since, or if the home knows no SYN.
The ingress then scatters the packet, as when its home is down. The home in the host's site lies on the way, and that host's releases pass through it.
So a game's client is never doubted, and a heavy sender takes no detour while the credit for scattering lasts.

| | Strays in each run |
|---|---|
| Before | 24, 41 |
| With the comparison | 9, 4 |
| A copied vote also ends a stale route, and brings none back | 2, 0 |
| A route with no SYN is doubted too | 0 in all of 8, with the first two seeds among them |

At first a route to a suspect host was not doubted, since we took its client's reset to rest on it. The vote alone does as well. The independent check found the gap:
three of its drills, which move clients to a site during a short cut, had 2 to 37 strays in 12 runs of 12. They now have none in 12.

These drills miss a few deadlines through the lossy link, before and after.

## What is left

- The next ISN can fall near the old one: for a random one, about once in 2,000 at 30 s, and once in 250 at 4 minutes.
- UDP has no numbers. A flow that reuses a tuple within about 2 minutes of a missed release loses a packet to the old host.

Three cures for UDP were weighed, and none was built. A stray costs one packet and a lookup, and the agent stops it.

| Option | Why not |
|---|---|
| Doubt a route that is older than the idle time | Every long match that moves would wait a round trip, since a UDP packet cannot be scattered: the server might get it twice. |
| Doubt routes after a cut, or a gap in a sender's numbers | The same wait, just when a moved flow has least of its second left. On a lossy link there is always a gap. |
| Audit them all after such a sign | That is a question for each flow whenever a home is paused or loses a datagram, as it does under overload. It does not help while a cut lasts, and the refresh follows one already. |
