# The slowest packets, and who gets a full core

Figures are from a virtual machine with 32 EPYC cores, one run each unless more are shown.

## A moved packet with no local home

In `scenarios/large/slowest-packets.toml` a forwarder crashes as a site is lost. Half of its site's routes die with it. For up to 2 s each
moved flow of those shards cost a 40 ms round trip to another site, and 30 ms more until the crash was noticed. `fabric_delay_ms.p999` was 74.

| Option | Outcome |
|---|---|
| The successor fetches hints before etcd has seated it | It starts 500 ms after the crash, and the flows move after 100 to 200 ms. Not built. |
| A second copy of each route in the site | Twice the memory and local messages, always, for a rare second. Not built. |
| Send the packet to Maglev's choice | Wrong for the flows that a change of weights has passed by, and the scenario changes one every 500 ms. Not built. |
| **Scatter the packet** | Chosen. |

The home in the host's site lies on the packet's way, and has the route. The ingress does not know which site that is, so it sends the
packet to every site's home, and only that one tunnels it. For hosts in its own site it asks them all, which is one local hop. The lookup goes on as before.

- **One backend.** A copy could be delayed until the tuple belongs to a new connection. So it quotes a stamp of the home's own clock, and lapses as an
  offer does. The model got that step only after the code. It is safe, and gives a second backend if the packet never lapses. A fabric that has opened nothing for 3 s has no stamps, and takes the round trip.
- **Only TCP,** since the server gets the packet again when the lookup ends.
- **A silent home.** Suspicion takes 200 ms. A home that has answered no hint for 2 ms is passed by at once. A timer for each lookup would have fired whenever a home was busy.
- **Floods.** An ingress has credit for 8,192 packets. One that finds a live host earns two back. A flood earns nothing, and is left with 100 a second.

| `p999`, ms | Moved | Bystanders |
|---|---|---|
| Before (three runs) | 74 | 56 to 107 |
| Scattering, and pages decoded once; huge pages for `malloc` | 16.5 | 17.3 |
| Also while the inbox is behind; the lab's pages taken first; no huge pages for `malloc` | 4.2 | 5.6 |

The last row changed three things at once. Our first version did not scatter while the forwarder was behind, which is just when one that catches up needs it.
A few packets at the restarted forwarder still take 46 ms; we have not traced them.

## Stalls of 9 ms

Every site showed single stalls of about 9 ms once the storm began. We suspected our hash tables. We sampled the whole machine
(`perf record -a -F 4000`) and listed the times at which one thread ran for 3.5 ms without a break:

| Thread | Where | Length on an 8-core machine |
|---|---|---|
| The lab's clients and servers | The kernel, clearing a new huge page | 3.5 to 30 ms |
| Nodes, with `glibc.malloc.hugetlb=1` | The same | 3.5 to 7 ms |

Nearly every one was such a page. The likely reason is that the host backs a guest's memory only at its first touch. The lab now takes its connections' pages before the drill.
A node's pages are now [filled by another thread](huge-pages.md). `storm-under-load` went from 8.6 to 4.1 ms with the lab's change and no huge pages for `malloc`.

What is left for bystanders is mostly there with no fault at all: the median is 2.7 ms and the 99th percentile 4.0, in a lab that is itself 1.4 ms late at its 99th, and its relay 1.0.

## Packets before the inbox

An inbox that had waited 64 ms took 128 KB a turn, and the packets then got 1 ms. So in the second after a site loss, work that had 2 s pushed aside work that had 10 ms.
Now, while packets queue, they keep the core for up to 8 ms before the timers and the inbox have a turn, and an inbox's turn grows an eighth as fast with its age.
One build ran both ways in turn, at 300,000 connections a core:

| | `fabric_delay_ms.p999` | `reset_ms.max` | Refused as busy |
|---|---|---|---|
| Before | 48.4, 36.4 | 1,685, 1,692 | 10,046, 2,411 |
| After | 8.9, 7.9 | 1,685, 1,645 | 0, 5,210 |

A slightly earlier build gave 15.5 ms when the virtual cores waited 21 s for their host. When they waited 240 s it broke promises.

## Why not a million

No order helps once the work does not fit. This is one forwarder at 400,000 connections, as a share of its core (`perf record -F 4000 -p PID`, cut by time).
The second column covers 0.8 s from the first probe. That drill broke promises.

| | Before the loss | After |
|---|---|---|
| Busy | 89% | 100% |
| The kernel, mostly sockets | 33% | 18% |
| Parsing packets and finding routes | 7% | 12% |
| `Home::on_read` and `on_closed`, the two largest of the homes' work | 0 | 8% |
| Opening cases, and keeping their packets | 0 | 6% |
| Each other function | under 5% | under 3% |

The profile is flat. At 75,000 a core the loss added 0.18 s outside the kernel for 15,000 lost connections a forwarder, or 12 µs each. At a million that is 2.4 s of
a core, and the resets are due in 2 s. Besides, every home records every new connection: 300,000 a second at about 2.3 µs are 0.7 of its core. The lab takes 8 cores at 300,000.
Without bundles, 75,000 gave 13.0, 21.2 and 36.1 ms, with the lab up to 3 ms late.

## Wide-area bytes

We guessed that `admit`'s datagrams were half empty, and let a busy link send a partial one only every 2 ms. They then averaged 1,326 bytes of a possible 1,480, and a connection cost
297 bytes in a run of 10 s and 301 in one of 20 s. But ids and holds take a fourth byte from 2 million on, which by our count adds 11 bytes over a minute: about the 312 that we had.
The rest also delayed packets in a handover. It was dropped.

| Message | Bytes, counted from its layout with 3-byte ids | For a connection |
|---|---|---|
| Propose | 20 | 100 |
| Routed | 13 | 65 |
| Release | 11 | 55 |
| Vouch | 5 | 21 |
| Grant | 4 | 20 |
| Headers, if every datagram is full | | 15 |
| Proposals sent again: 5 to 8% were, on links with no delay | | 6 to 10 |

[Short forms](short-forms.md) met the aim instead.

## An ACK flood while a local home is down

Such packets still cause up to 200,000 wide lookups a second for each forwarder, until the seats have moved. Nothing but a resend tells them from moved flows.
A lower limit would make every moved flow wait for its resend in such a flood, which puts the promise of 1 s at risk. It was left as it is.
