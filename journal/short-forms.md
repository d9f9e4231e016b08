# Fewer bytes for a connection

`bench/run admit` took over 300 wide-area bytes for a connection. Counting from the layouts showed that a round's id crosses between sites about 14 times:
in five proposals, five grants and four vouches. It takes four bytes from 2 million on, though the ids in one datagram are nearly consecutive.

| Option | Bytes saved | Outcome |
|---|---|---|
| The ingress tells its own home the route | 11, by count | Not built. That home would lose the route with the ingress, or with a lost `Mine`. Version 0.1.0's ingress would not tell it at all. |
| No resend to a home that still answers older rounds | 6 to 10 at most, by count | Not built. A proposal that was really lost would wait longer. |
| Ids that wrap | 14 | Not built. A late grant could count for another round. |
| **Write each id against the last of its kind in the datagram** | 37 to 40, measured | Chosen. It changes no rule and no timer. |

The short forms are new messages, which version 0.1.0 would drop with the rest of their datagram. So each datagram says whether its sender reads them,
in a bit that 0.1.0 ignores, and a peer gets them only while its last datagram said so. The bit costs no byte, and needs no message, timer or saved state.
A drill of `site-loss` held with three of its six sites on 0.1.0.

**The gain needs full datagrams.** A message that travels alone saves nothing, and its id can take one byte more. With many forwarders in a site, fewer messages share a datagram.

## Measured

`bench/run admit`, old and new in turn, on two EPYC virtual machines of 8 cores. The players and agents share the two cores that the homes leave.

| | Machine | Before | After |
|---|---|---|---|
| Wide-area bytes for a connection | First | 304.5, 304.0, 304.6 | 264.5, 264.4, 264.4 |
| | Second | 303.1, 303.1, 303.3 | 265.6, 265.1, 265.2 |
| Thousands of connections a second | First | 754, 660, 770 | 690, 681, 724 |
| | Second | 496, 515, 516 | 526, 521, 538 |
| Times conntrackd | First | 5.5, 5.1, 5.8 | 5.2, 5.5, 5.6 |
| | Second | 4.5, 4.8, 4.7 | 5.2, 4.9, 5.0 |

The rate did not clearly change. Both builds pass three times conntrackd here, so that is the machines' doing. An earlier machine gave 2.8 to 3.6 times, and 317 to 319 bytes.

## Link-time optimisation lost

Every layer was built with `INTERPROCEDURAL_OPTIMIZATION` (GCC 12), and run in turn with the plain build on machines of 8 cores. Linking `flowfabric` then took 13 s.

| | Plain | Optimised at link time |
|---|---|---|
| `engine`, ns a packet at 1 million flows, 14 runs | 38 to 53, median 45.7 | 42 to 53, median 49.4 |
| `admit --alone --seconds 15`, thousands a second | 705, 765, 754 | 741, 687, 740 |
| `wire`, `pps_bundled`, thousands a second | 3,360, 3,598, 3,185 | 3,364, 3,240, 3,139 |
| `wire`, `pps_xdp_2000_hosts` | 270, 252, 255 | 262, 226, 237 |

Why `engine` got slower was not traced.

## Connected sockets were not built

With 2,000 hosts AF_XDP reached 252, 262 and 283 thousand packets a second, and the bare AF_XDP relay 346, 392 and 373.

    perf record -F 1500 -g -C 7 -- bench/run wire --only pps_xdp_2000_hosts

Over the whole run `sendmmsg` had 49% of the core, and our own code 9%. Within the former, finding the route was 3.6% of the core and choosing the IP id 2.5%.
That is all that a connected socket for each host could save, and it would cost a system call for each datagram. Only
[sending through AF_XDP](wire-speed.md#sending-through-af_xdp-was-not-built) could close the gap.
