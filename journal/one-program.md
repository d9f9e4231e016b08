# One program for all threads, and its speed

**Problem.** Each thread added a tc filter and a table, and a packet tried them in turn. And the XDP program was no faster than Katran, where the aim is twice its speed.

## One program

| Option | Outcome |
|---|---|
| One table that all threads write | Not built. Adding, growing and taking back would each need agreement between threads. |
| A dispatcher with a tail call to each thread's program | Not built. Sixteen copies of the code would share the instruction cache, and each growth would still load them again. |
| Follow the TUN device's own hash | BPF cannot compute it. |
| **One program chooses the table, and a second the queue, by the same hash** | Chosen |

Linux renumbers a device's queues as they come and go. So each thread notes which queue it finds itself reading, and a wrong note only sends packets to the thread that corrects it.
The programs are now loaded once, so `kind = "xdp"` can have threads.

| 100,000 flows at the TUN device, ns a packet | One thread | 16 threads | Times | Share in the kernel with 16 |
|---|--:|--:|--:|--:|
| Before | 3,239 | 7,666 | 2.37 | 100% |
| Now, at 60,000 packets a second | 2,354 | 2,741 | 1.16 | 98% |
| Now, at 150,000, as before | 2,456 | 3,353 | 1.37 | 85% |

**The aim of 1.1 is missed narrowly.** The program does the same work for any number of threads, but 16 tables have 64 MB of pages where one has 16, and the 16 threads shared one busy core.
At 150,000 the rig drops most tunnels to spare its host, and that share fell as low as 49% in other runs, and to 58% with the old code.

## Speed

Each figure is `BPF_PROG_TEST_RUN`, a packet a call, as the median of nine alternating blocks of 100,000. A fifth of the flows send four fifths, to 2,000 hosts. Katran is commit d84f5706, in IP-in-IP, with its limit on new flows lifted.
The machine was a busy EPYC virtual machine, so compare only within a row.

| ns a packet | Empty program | Katran | Before | Now | Only find the slot |
|---|--:|--:|--:|--:|--:|
| A million UDP flows | 100 | 973 | 1,034 | 657 | 470 |
| A million TCP flows | 69 | 735 | 825 | 598 | 421 |
| A million UDP flows, IPv6 | 82 | 971 | 1,014 | 682 | 505 |
| 25,000 TCP flows | 82 | 565 | 717 | 365 | 236 |

**Twice Katran is missed.** We have 1.2 to 1.5 times its speed, up from 0.8 to 1.0, and take 1.4 times the roofline. The last column is a program that parses, hashes, finds the flow's slot and does nothing else.
It has 1.7 to 2.1 times Katran's speed with a million flows. Over half of our time is the wait for that one line. BPF maps lie in small pages, so most likely the read misses the TLB too, which is costly under a hypervisor.
The rest is the host's line, the next hop's line, one helper and the writing.

| Step, in the order in which they were made | A million flows | 25,000 flows | An unknown flow, beside a million |
|---|--:|--:|--:|
| Before | 696 | 809 | 528 |
| Words in place of bytes, a remembered next hop, and a clock that is read once a jiffy | 503 | 503 | 519 |
| No call for the table's lookup or the IP id | 472 | 450 | 484 |
| A slot says how far its flows may lie | 471 | 448 | 364 |

The first three changes were made together here. In an earlier prototype on another machine they saved 70, 110 and 37 ns of 490.

- **Calls are dear.** Linux inlines an inner map's lookup only if all such maps have one size, so a table is now a run of 4 MB maps.
- **A line of tags** was not built. It would put a second miss before every hit. One spare byte in the slot does the same for an unknown flow.
- **The coarse clock** stands still in a suspend, so each core reads the true clock once a jiffy. Leases and routes end 10 ms early to allow for that; two rows of `TunnellingTest` failed without it.
- **A next hop for each source port** would be 32,000 entries, of which most would be stale when used. A host now has one, so a forwarder with several uplinks spreads hosts over them, and no longer flows.
- **No gain** came from counting without a lock, or from not counting the ports.
- **Linux 6.1** refused the first version twice: for a length that it could not prove positive, and for 608 bytes of stack. The packet's headers are now copied to a map of each core's.
