# Where a packet's time goes on the wire

`bench/run wire` missed three aims: bundles to 2,000 hosts, one packet a datagram, and eight threads. All figures here are from
a shared EPYC virtual machine whose rates drift by 20% and more. Compare only those in one row or table.
[docs/performance.md](../docs/reference/performance.md) has the current ones.

## The profile

    perf record -F 2000 -g -C 23 -- taskset -c 16-23 bench/run wire --only pps_single    # the contestant gets the last core

These are shares of the core's busy time in the late trials, sorted by call stack. The first three columns have the changes below;
the last two had turns of up to 8 ms too, but were taken earlier.

| % | One packet, 64 hosts | Its relay | Bundled, 2,000 hosts | One packet, 2,000 hosts | Its relay |
|---|---|---|---|---|---|
| Taking interrupts | 35 | 34 | 22 | 30 | 29 |
| The kernel's receive path | 31 | 35 | 5 | 14 | 17 |
| `recvmmsg` | 14 | 11 | 3 | 7 | 14 |
| `sendmmsg`, down to the link | 10 | 11 | 28 | 23 | 25 |
| Delivery to the sink's socket | 6 | 9 | 14 | 13 | 12 |
| Outside the kernel | 4 | 1 | 29 | 13 | 3 |

The windows include trials that overloaded the core, which inflates the first two rows. Another run had 8% outside the kernel in the first column.

## Young packets were dropped as too old

With 2,000 hosts, a trial at 200,000 packets a second lost up to 70%, and the forwarder's counters showed 160,000 drops as `too_old`.
`ArrivalBound` knew only the queue's capacity. If a queue never quite emptied, it took it for full, so a packet could seem a second old
behind a short backlog. From 40 ms the forwarder also counts itself as behind, and puts off new connections. The link now asks the kernel how
much is left after a batch that did not empty it. That is one more system call for 64 messages, and none at low load. A TUN device cannot be asked.

## Longer turns for more destinations

A datagram costs about 4 µs in the kernel, and a packet in a bundle about 0.3. A turn of 1 ms read too few packets to give any of 2,000 hosts two.
So the forwarder spent its core on nearly empty datagrams, and never caught up. A turn ends when its queue is empty, so a longer limit
adds no wait at low load. Under a backlog, passes grow only until the bundles are full enough to keep up.

| A turn's limit, one run each; thousands a second | Bundled, 2,000 hosts | One packet, 64 hosts |
|---|---|---|
| 1 ms | 115 | 163 |
| Twice the last pass's tick and flush, up to 20 ms | 616 | |
| 64 µs a destination, up to 16 ms | 679 | 195 |
| **64 µs a destination, up to 8 ms** | 642 | the same limit, 4 ms |
| 250 µs a destination, up to 16 ms | | 213 |

The first rule lost on an argument, not on a figure. Where nothing can be joined, a longer turn makes a longer flush, and the two would drive each other
to the limit. Timers and the home's inbox get one go a pass, so they would starve. The count of destinations has no such loop, and leaves a small fleet
as it was. For the same reason we took the shortest limits that got most of the gain. The socket now queues 4,096 datagrams, not 1,024, and so does the bare relay.

Later, in turn with the code from before, and with the engine's gains of the same day:

| Thousands a second, three runs | Before | After | The peer, beside "after" |
|---|---|---|---|
| Bundled, 2,000 hosts | 189, 127, 107 | 349, 291, 406 | conntrack: 194, 198, 208 |
| Bundled, 64 hosts | 1,979, 1,657, 1,388 | 1,254, 1,928, 1,461 | the same |
| One packet, 64 hosts | 205, 233, 184 | 239, 278, 206 | relay: 349, 307, 297; nginx: 61, 69, 89 |
| One packet, 2,000 hosts | 96, 79, 102 | 100, 130, 102 | relay: 136, 139, 140 |
| AF_XDP, 64 hosts | | 332, 323, 323 | AF_XDP relay: 214, 203, 197 |
| AF_XDP, 2,000 hosts | | 129, 131, 139 | the same |

Why 642 did not come again is not known; two benchmarks and several compilers shared the machine. **The price is a wait.** At its best rate a datagram held 4 to 7 packets.
It takes 2,000 hosts 20 to 30 ms to be sent that many, and a pass lasts as long. Five times conntrack needs full bundles, so no design reaches it with a short wait.

## Sending through AF_XDP was not built

It could save only part of the row "down to the link", 23 to 28%: in copy mode the kernel still builds a buffer and runs the driver. That is
1.4x at the very most. The bare AF_XDP relay shows the ceiling, since it sends frame by frame, does no work, and only matches conntrack. For that gain the forwarder
would need its own routes, neighbours and path MTUs, and would bypass the host's firewall and IPsec. With a card that has zero-copy the sum may differ.

## Eight threads: the rig was the limit

A loop with no I/O gained 8.2x on these cores, so they were real. On eight, the forwarder spent 42% of its time taking interrupts, 26% in the receive path and 4% in its own code.
Each sender's burst was scattered over eight cores, so nearly every packet interrupted one. With one core, the same burst shares an interrupt.

| Tried; millions a second on 8 cores | Bare relays | Forwarder |
|---|---|---|
| One veth pair | 1.66 | 0.98 |
| Threads pinned, each reading its own core's packets | 1.22, held back by the senders | 1.06 |
| Eight queues, polled with a delay of 50 µs as a card would | 1.08 | 0.68 |
| **A pair and three senders for each core** | 2.16, which is 6.7x | 1.56 to 1.95 |

Polling ran on the senders' cores, and made them the limit. In the last rig six runs of the forwarder gained 6.4, 5.3, 6.8, 7.0, 6.0 and 5.3 times, with the 24 senders
crowded on eight cores. Most of that spread is in the figure for one core, 236,000 to 336,000.

One heap for all threads, which gives their tables huge pages, changed nothing that we could see.
An option to pin the threads gained 7, 10, 8 and 16% in the first four pairs of runs, and -14, 6 and -3% in three later ones. So its gain is not established, and it was taken out again.

## Fewer system calls at low load gained nothing

In `reconnect-storm` a node wakes about 1,000 times a second, and each time costs 30 to 80 µs. Half of that is our own code, with no function over 2%, which suggests cold caches.
Sending is 19%, sleeping and waking 15%, and all of `recvmmsg` 7%. We tried reading only the sockets that the poll had named. On two cores the nodes then used
1.02, 1.13, 1.04 and 0.99 cores, against 0.95, 1.05, 1.08 and 0.92. It also loosens the bound on a packet's age, so it was dropped. Only fewer wake-ups would help, and `node.batch_us` buys those with a wait.

## Restarting an AF_XDP forwarder

This was tried once, in the kernel lab with BIRD and all eight forwarders on generic XDP. 120 TCP connections and 120 UDP flows each sent about 30 packets a second.
Three forwarders were stopped and started: no packet was lost, and no echo took over 49 ms. Two more were killed and started: 28 datagrams were lost, and the slowest
echo took 279 ms. No connection was reset.
