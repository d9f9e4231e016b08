# The real path, at one host's share

## The problem

Drills measure the path through user space. Users run the kernel's, and its benchmarks had only echoes on a few connections, or UDP flows that had been opened slowly.
`bench/run kernel_share` gives one host its share of Kestrel, with a socket at each end of each connection: 125,000 players, 6,100 new ones a second, and 125,000 messages a second. Five forwarders have 25,000 each, as Kestrel's do.
A second load has as many messages, all of 3,000 UDP matches at 30 to 60 a second. One site is then lost. The same players also go through five plain routers, and through five machines with DNAT and masquerade.

## The roofline

The players and the server are the same in all three, so a plain router is the floor. Above it, a lent packet needs only the two programs, and the processes need only see openings and closes.
A connection has about seven packets that pass the agent, and each of the three from the server crosses the TUN device twice. At about 5 µs a crossing, with the receiver's stack, that is 50 µs, or 0.3 of a core for one host. This is computed.

## Measured

One run each, on an EPYC virtual machine of 32 cores. The ends' cores include the kernel's work on the way, which virtual links do in the sender's thread.

| Load, way | Round trip in the calm, ms: median; p99 | Ends' cores | In the loss: connections broken; datagrams lost |
|---|--:|--:|--:|
| Mix, router | 0.61; 7.5 (its host took much of the CPU) | 10.9 | 0; 2,003 |
| Mix, DNAT | 0.15; 1.1 | 12.0 | 44,089; 2,107 |
| Matches, router | 0.12; 0.47 | 8.8 | 0; 4,127 |
| Matches, DNAT | 0.13; 0.72 | 9.8 | 0; 4,077 |
| Matches, the fabric | 0.13; 0.56 | 10.0 | 0; 3,033 |

The router keeps its connections only because there is one host. DNAT loses more than a fifth, since the router hashes all flows anew.

With matches the fabric is level with a router. Every packet stayed in the kernels, the agent took 0.04 cores and a forwarder 0.05. In the loss the p99 was 85 ms.

**The worst gap was the agent's cost for a TCP connection,** which was [cut later](handshakes-in-the-kernel.md). One agent could not carry a host's share of the mix. "Before" is commit 6ed565cc, and each figure is from one run.

| The mix | Before | After |
|---|--:|--:|
| Whole, in the calm: the agent's cores; newcomers refused in 5 s | 1.0; 147,740 | 1.0; 140,331 |
| There: p99 of a round trip, s | 10.9 | 10.0 |
| Whole, in the loss: open connections broken | 109 | 0 |
| At 0.4 of it, 2,400 new connections a second: the agent's cores | 0.72 | 0.68 |
| There: round trip, median and p99; median time to connect, ms | 0.15, 3.8; 3.4 | 0.15, 3.2; 3.4 |
| The same with the agent killed for 950 ms: median round trip over the next 4 s, ms | 574 | 0.2 |
| There: messages over 1 s late; unanswered 3 s after the end; datagrams lost | 50,595; 5,667; 33,389 | 33,689; 2,077; 16,271 |
| There: newcomers refused | 13,392 | 16,934 |

No echo was wrong. A refused player tries again, which multiplies the overload's counts.

A connection costs the agent 280 µs, against the roofline's 50. Its profile is flat, and 81% of it is in the kernel: each write to the TUN device runs the receiver's whole stack in the agent's one thread, and with virtual links the way to the player too.
So a real card will show less, by an unknown amount. Lending fresh connections gave only 6%, probably because these clients speak at once, before the hold is lent. Next: let the kernel pass FINs, and hand the TUN device's packets to other cores.
After a restart every connection passes the new agent once, which overloads it for seconds at this load.

One run ended with "an echo was wrong". The players had taken part of a message for a wrong one. They now join the pieces, of which an overloaded run has about 200, before and after alike.

**A void run.** The first run of the fabric had a median of 811 ms and lost 40% of the matches' datagrams, and we took it for an overload that feeds itself. It was the benchmark's fault.
Its rule that leads tunnels round the lab's relay turned their absent UDP checksum into a wrong one, so no empty tunnel was heard, and the forwarders' kernels carried nothing. `kernel_loss` had the same rule. The benchmark now prints each node's share of packets in the kernel.
The run does show what a network that drops tunnels costs: an agent that must take every client's packet is full at about 75,000 a second.

## The cliffs

| Cliff | What was done | Shown by |
|---|---|---|
| A fresh connection's first messages passed the agent | It is lent at the end of its handshake. Until the server has sent something, the kernel passes only the first segment, which a server with SYN cookies accepts. | `OnlyTheFirstSegmentPassesUntilTheServerHasShownASocket` |
| An agent's own start | [Narrowed](restart-without-a-pause.md). | |
| Notes for only 131,072 flows | The agent adds a map of four times the room when its table reaches three quarters, twice at most. The older maps stay, so nothing is copied. The largest program verifies in 23,050 instructions, from 20,256. Linux 6.1 was not tried. | `AFlowsNoteIsFoundAndErasedWhileTheNotesGrow` |
| Replies to an exit had one 5-tuple | They have four. Sixteen would need as many empty tunnels at each beat, which the exit's process reads. A path that loses only long packets goes unnoticed on the three new ports. | `test_replies_leave_from_several_ports…` |
| Datagrams over 1,308 bytes left the kernel | Tunnels have their own limit, which leaves 1,400. | `test_datagrams_stay_in_the_kernel…` |
| A restart listed all tracked NAT flows | Listing them only for a table of format 1 lost a masqueraded flow whose only datagram had waited for ARP, so it was taken back. Linux now filters the list by anycast address. Beside 200,000 other flows, three restarts took 0.35 to 0.39 s of CPU, from 0.67 to 1.19. IPv6 is not filtered. | `test_a_masqueraded_flow_with_no_target_outlives_a_restart` |
| A new listener made the agent list the port's sockets | It asks only for the unconnected ones. Linux still walks them all, in the packet thread. | With 19,000 sockets and 20 joins a second, 0.19 cores. 0.5.1 took 0.77 on another machine, and 0.19 with no new listeners. |
| tcx makes a device slow to delete | Kept, and stated in the manual. Ten devices took 0.6 s in 0.5.1. A tc filter would take the place of the qdisc that a container's bandwidth limit needs. | |
| Each `block add` reads the whole list | `--file` reads it once for 60 blocks. | `test_a_file_of_blocks_is_added_whole_or_not_at_all` |

## The known issues beside them

| Issue | Where it stands |
|---|---|
| A lost site's UDP flows are ended after almost 2 s | That is by design: such a site may be only cut off, so the error of a silent flow leaves at 1.75 s less the longest trip. On real sockets, 39 busy flows had theirs 1.62 to 1.64 s after the lab was told to cut the power, and 33 silent ones after 1.84 to 1.89 s. The command itself took 0.22 s. The 1,993 ms were of [a drill in slow motion](kestrel-whole.md), with a storm's queues on top. |
| `resting-second-redirect` | [Gone](two-redirects-from-one-port.md). |
| `resets-in-an-agents-absence` | Narrowed to the connections that the kernel does not have. |
| `agents-own-start` | Narrowed: closes, and handshakes that have been answered, go on. A start takes 0.33 s of CPU, and the two large programs take 0.13 to 0.16 s each to verify. No start can be quick enough after 950 ms; only maps that outlive the agent would cure it, and those are not built. |
| `large-agent-restart` | No new attempt. [Indexing](bugs/large-table-restarts.md) cannot be skipped unless the index is kept too, and a host's share is 125,000 holds. |
| `udp-bursts` | No new attempt after [those that failed](bugs/udp-bursts.md). |
| `new-devices-lose-packets` | No new attempt. The only hook without a qdisc is tcx, which [costs 37 ms](first-at-every-hook.md) at each removal. |
