# Replies through a forwarder

**The problem.** Most clouds drop what a machine sends from the anycast address. Such a host could only find that out, and refuse its players.

**The roofline** is one more hop: a router's work at the exit, 52 bytes, and a check that costs less than a cache miss.

## Which forwarder, and what it checks

| Option | Verdict |
|---|---|
| The flow's ingress, by the token in its table of routes | No new program. But every site's loss would then lose replies too, and a route ends after 15 s of a client's silence. |
| Any forwarder, with a table of the flows that it has checked | After an exit's death, every flow of a host would pass the next one's thread at once. |
| Any forwarder, with no table | Chosen. Both kernels work out SipHash for each packet, in about 600 instructions, so a change of exit is one write. |

The token covers the flow and not the contents. Linux copies one header to every segment of a long write, so a token over the contents would have sent all downloads through user space.
A flow's token alone would have let one recorded tunnel serve for ever, so it also covers a reading of the exit's clock. That reading also keeps a paused exit from sending an old error to a later flow.

The agent's own replies go as tunnels too, through its TUN device. As sealed datagrams they would wait for the exit's thread, and the flow's next reply would overtake them. Through the agent's socket they would have a checksum, and the exit's card could join them.

## Leaving a dead exit

The monitors' view would have needed no new message. But a host's monitors are the forwarders of its own site, and may die with its exits. So the host asks its exits itself, and one more in the next site.

The worst added delay in ten simulated runs each, with 48 connections, in ms:

| Fault | As built | With a nudge to both ends | Leaving after 55 ms, not 200 |
|---|--:|--:|--:|
| One exit of three dies | 408 | | |
| All forwarders of the host's site die | 445 | | |
| The exits' site dies, 40 ms away | 468 | 468 | |
| 100 ms away | 783 | 783 | |
| 140 ms away | 1,001 | 1,001 | 1,001 |
| 200 ms away | 1,417 | 1,417 | |

The last four rows count the detour itself, which is half of that distance.

**A wrong guess:** that the server would need a nudge. It was built, changed no figure, and was removed. The gap is a round trip and 200 ms, which is never much longer than TCP's first timeout, so there is no back-off to undo.

With exits on every host, 400 seeds each of `one-fault`, `overlap`, `mixed` and `cut` found the same kinds of miss as the same seeds without, and about as many. The simulator does not draw this setting by itself.

## What it costs

Three cores of a busy machine, over veth, with the ways in turn:

| | Direct | In the kernel | In user space |
|---|--:|--:|--:|
| `bench/replies`: µs in the sender's thread, which does every kernel's work | 13.2 | 20.8 | 8.8 |
| µs in the agent and the exit, idle work included | 1.7 | 2.4 | 18.4 |
| Median round trip of 2,000 UDP flows at 20,000 a second, µs, two runs | 170, 187 | 290, 274 | |
| Four TCP downloads over links that carry single segments, Gbit/s | 4.2, 3.8 | 2.8, 2.7 | |

So the hop adds about half. That includes a second trip through the lab's bridge, and was not split further. With IPv6 between the nodes, XDP and two threads, the round trip was 288 µs.

With every host behind a source check, DDNet, an HTTP/3 download and a WebSocket went on through the loss of their players' site. The WebSocket's worst round trip was 513 ms.

## What did not work

- **A long UDP packet in a tunnel.** Over veth it reaches the exit uncut. Unwrapping leaves Linux's note that it is a tunnel's, and the player got nothing. So such a packet goes to the agent, whose TUN device cuts it. TCP's pass.
- **An exit with no program.** Its socket would get uncut TCP packets. So the exit's kernel marks each empty tunnel, and a host sends tunnels only where those are answered.
