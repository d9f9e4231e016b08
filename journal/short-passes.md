# Short passes, and padded runs

## The problem

After a site's loss, moved packets had become slower than in 0.2.0: a `fabric_delay_ms.p999` of 18 to 24 ms against 10 to 14 at 250,000 connections a core,
and 57 to 71 against 5 to 13 at 50,000 with one packet a datagram. In `wire` some packets waited 20 to 84 ms. Profiles were flat, and said nothing.

What did was a line logged for each pass of over 1.5 ms, with the thread's own CPU time for reading, timers and sending, and the counts of inputs and destinations.
That works on a crowded machine too. A moved packet waits out a pass at three forwarders, so its tail is about three times the longest pass.

| In the log | Cause | Cure |
|---|---|---|
| One packet a datagram: nothing long, but a full core for 0.75 s | Probes and their answers came on top of a core that spent two thirds of its time in the kernel | Padding, below |
| Timers of 7 to 8 ms with few inputs, twice at each forwarder, growing with the lost connections | At each change of the view, all copies of lost clients were searched for one with a failed owner | A set of the owners. This cause was found by reading, and the log was not taken again. |
| Timers of 3 to 5 ms | The prober might scan 600,000 votes at once, and 2,000 resets might leave at once | 60,000, and 1,000 |
| Timers of 30 to 50 ms while 2,000 hosts were silent | Each shard's deposit lists all silent hosts, and counted as one unit of work | The list counts |
| `wire`: 1,000 destinations and 10 ms of sending, fourteen times a second | The stand-in hosts never confirmed a deposit, so 4,096 were sent for ever | They do |

The last was the benchmark's fault. With that and padding, `pps_bundled_lane` rose from 1.3 to 1.8 million to 2.2 to 3.4.

## Padding

The kernel takes a run of datagrams through its stack once, but only if all but the last have one length. Players' packets have any length, so a run was seldom over two.
Even full bundles of equal packets differed by a byte or two, in their holds' ids. The header now has a length, and the socket may add zeros.

| Option | Verdict |
|---|---|
| Sort a peer's datagrams by length | It reorders packets, and few lengths are equal. Not built. |
| Always pad to the longest | By our count, half as many bytes again with Kestrel's packets unbundled. Not built. |
| **16 bytes a datagram, and 512 after a pass that left no time to rest** | Chosen. At 50,000 a core it added 2% to the bytes between sites, and at 100,000, with the core 82% busy, 16%. |

Frames to players and servers are not padded, since other programs read them.

## Figures

A shortened `capacity` (the loss after 7.5 s) and `many-hosts` (10 s), in turn on 32 quiet cores, one run each. "After" lacks the set of owners.

| | Before | After |
|---|---|---|
| One packet a datagram, 50,000: p99 and p999, ms | 27, 47 | 4.6, 6.0 |
| The same, 100,000 | | 6.2, 8.1 |
| Bundled, 250,000 | 12, 16.5 | 8.9, 16.5 (with the log on); 7.5, 9.9 |
| Its forwarders' and agents' CPU, s | 36.4, 40.4 | 36.5, 39.7 |
| `many-hosts`, CPU, s | 95.6 | 92.3 with rests of 2 ms; 86.1 with 2.6; 84.9 with 3 |
| Its bystanders' median delay, ms | 5.0 | 5.0; 6.0; 6.7 |

We took rests of 2.5 ms. Confirmations and closes now wait 25 ms for company, since they had been 5% of that drill's datagrams, each alone.
A busy forwarder also sends moved packets on before it reads its players and runs its timers. That and the cures above were not measured apart.

## What gained nothing

**Loading table entries a few messages ahead,** in place of all at once. The stalls only moved to the prefetch instructions. In a virtual machine most of a miss is the walk of the page tables,
a prefetch seems to hold up the instructions behind it until that is done, and so walks overlap only in a tight loop. Nanoseconds for each entry of five lines, beyond the work itself, in batches of 24 and of 192:

| | Small pages | Huge pages |
|---|---|---|
| All lines at once, as before | 66, 62 | 33, 45 |
| Six entries ahead | 139, 147 | 32, 18 |
| **First lines at once, the rest six ahead** | 52, 41 | 19, 12 |

The last is in the code, and the gate now parses a packet once. Neither shows in a drill's CPU beyond its noise. With bundles, a connection costs what it did.

## Not built

- **Huge pages for the agent's table.** A third of an agent's time is the wait for its index and holds. `MADV_COLLAPSE` works on `/run`, and halved a random access (75 to 35 ns). But one page took 8 ms, so it needs a thread that works ahead.
- **Fewer messages for each connection.** Every home handles a proposal, a route, a close and a release for each. That sets the bundled capacity, and any cut changes the rules.

## Second copies could feed an overload

After one lost datagram, each node sent up to 2,000 a second twice, of any size. With datagrams of 8,900 bytes that is 142 Mbit/s a node, and in a fleet of 1,200 it is all of a forwarder's traffic.
If a full link had caused the loss, the copies filled it further. This was found by reading, not in a run: no drill above sent a copy. They are now bounded in bytes, for the fabric as a whole.
