# The merged code's cost, a late flush, and 1,200 forwarders

## The problem

Each saving of 0.6.0 had been timed apart, and the merged code never. Nobody had run 1,200 forwarders since [the grid](grid.md).
Unless marked, the figures are from real time, on otherwise idle EPYC virtual machines of 32 cores.

## At a tenth, before this entry's changes

Twelve forwarders and twelve agents carried 3 million connections through a site's loss, with `batch_ms = 3`, in turn with 0.5.1. In the first run of
27e18c35 the host kept the cores waiting for 264 s. It refused 484,000 in the calm, and had 92 unanswered and one hung. No run had a wrong answer.

| | 0.5.1 | 27e18c35: starved; the other two |
|---|---|---|
| CPU for a connection-second, µs | 3.99, 3.67, 3.75 | 3.55; 2.91, 2.94 |
| Refused | 31,680, 16,139, 19,872 | 521,331; 6,443, 6,319 |
| `fabric_delay_ms.p999` | 63, 71, 60 | 258; **236, 230** |
| Bytes for a connection | 1,450, 1,481, 1,455 | 1,477; 1,262, 1,267 |

## Where the time goes

One calm profile of 27e18c35 at half of that load, in slow motion, sorted by the functions' names. The tables of tombstones were still growing.

| Share, % | Forwarder | Agent |
|---|--:|--:|
| The kernel: sockets, copies and sleeping | 25 | 33 |
| The loops that prefetch votes, routes and holds | 14 | 18 |
| Votes, tombstones and audits; the ledger | 19; 6 | |
| Packets' own code, and copies | 9 | 21 |
| Openings and expiry | 10 | 5 |
| Codec and transport; the MAC | 6; 2 | 8; 3 |
| Other | 9 | 12 |

In the prefetching loops over half of the samples fall on the prefetch instructions themselves, so they most likely wait for page tables.

These are counted from the code, for a large fabric with six copies and a host in another site. A hop is one node's wait for its next pass.

| | Messages | Hops between siblings | To or from the host | Between sites' forwarders |
|---|---|--:|--:|--:|
| A packet on a known route | `Data`, about 7 bytes more | 0 | 1 | 0 |
| An opening | `Open`, `Proposed`, `Chosen`, `Offer`, `Admit`, `Admitted`, `Confirmed`, six `Propose`, six `Routed`, and a share of nine grants | 6 | 4 | 11, and the grants |
| A close | Six `Finished` | 1 | 1 | 5 |
| A moved packet | `Moved` twice, `Query`, `Mine`, `Data`, `Verified` | 3 | 3 | 2 |

[The tombstones' entry](tombstones.md#what-one-life-took) has their bytes. **The ingress already keeps the route,** so no open connection's packet goes to a home. What crosses a
site is the opening, and an ingress that ran the round itself would need the same sibling as its relay.

## What was changed

| Change | Its own gain |
|---|---|
| **A node sends what is due before it rests.** With `batch_us` it sent only if seven eighths of that time had passed since it last did. So a pass that was 0.4 ms shorter than the last kept all of its messages for one more rest. | A moved packet's median delay was 14.7, 13.9 and 14.5 ms, against 16.1, 15.2 and 16.0 with that one call taken out. Bystanders and handshakes showed no sure gain. Three pairs ran side by side at a fiftieth, in slow motion, unoptimised and on crowded cores. |
| **The grid is used only while passes outlast their rests by half,** and for a second more. | A calm fleet gives back [the grid's 4 to 6 ms and its 15% of the CPU](grid.md#what-it-gains). Those figures are the grid's own, and the new rule was not timed apart. |
| The parser copies a blank packet again. Since folders are compiled as one unit, GCC had seen through the old trick, and cleared it with `rep stos`. | That instruction had 0.4% of a forwarder's samples, and 1.1% of an agent's. |
| Frames are copied by `memmove`. `std::ranges::copy` had become a loop of 16 bytes. | The loop had 2.7% of an agent's samples, of which the copy still takes a part. |
| The search for a second copy no longer hashes each packet again. | It had 1.7 to 3.7% of a forwarder's samples after any slow handshake. |

The last three are below what a pair of drills can tell.

**intel-ipsec-mb stays.** Drills could not show its gain, but profiles do. With one program linked both ways and run side by side in slow motion, it had 1.6% of a forwarder's
samples and 1.2% of an agent's, where OpenSSL had 4.5 and 4.4%. Three points are as much as any other saving that is left, and the library is optional. That was with jumbo datagrams and AVX-512.

## At a tenth, afterwards

As above, for bf1b10fc, which has much other work too. No run had a wrong answer or a refusal in a calm. The host kept the first pair's cores waiting for 18 and 28 s.

| | 0.5.1 | bf1b10fc | Target | Roofline |
|---|---|---|--:|--:|
| CPU for a connection-second, µs | 3.81, 3.81, 3.53 | 3.39, 2.98, 2.92 | 1.9 | 0.5 |
| Refused | 20,320, 75,043, 13,401 | 12,573, 6,994, 6,532 | 10,000 | |
| `fabric_delay_ms`: median | 20.4, 25.7, 18.6 | 20.1, 18.7, 18.4 | | |
| Its p999 | 62, 187, 42 | **153, 123, 135** | 20 | |
| The forwarders' worst second, over a calm one | 1.54, 1.50, 1.63 | 1.57, 1.75, 1.79 | 1.3 | 1.1 |
| Bytes for a connection | 1,456, 1,462, 1,453 | 1,274, 1,265, 1,263 | 1,000 | |
| Late connections | 24, 80, 43 | 11, 8, 18 | | |

**Every target is missed,** that for refusals only in the first run. The calm has become cheaper and the worst second hardly, so their ratio has risen. This entry's savings of CPU do not show in the total.
The p999 is worse than 0.5.1's, while the p99 is 38 to 59 ms. The segments that a gate keeps back are the likely cause, as below, but that was not traced on this build.

Two more runs of that build were starved: the host kept their cores waiting for 114 s together. Neither was repeated.

- **Three copies** took 886 bytes for a connection, against a target of 700, and 3.2 µs. That run refused 73,674 in the calm, had three late resets, and **2,817 `wrong_refusals`, which were not traced.**
  An overloaded drill of 27e18c35 with six copies had 309.
- **Five million connections** on 18 forwarders collapsed. They refused 7.8 million in the calm, and 150,000 resets were late. The product and the lab need about 28 of the 32 cores for that calm, so no loss fits.

## A wrong guess

We blamed the tail of 230 ms on tombstones: a moved packet whose vote is one takes a wide lookup. Letting it follow the tombstone changed neither a twin's delays nor its count of lookups, and was taken out.
The cause was [the shut window](one-shut-window.md), whose gate kept a moved segment back. A twin with that shortcut off had a worst delay of 11 ms in place of 155, and 23 late connections in place of one.

## Not built

| Option | Why not |
|---|---|
| Send a moved packet to its host with the question, which saves two hops | A stale vote would bring a packet to a wrong host, which [the fabric promises not to do](moved-packets.md). |
| Send an `Admit` straight from the collector, which saves one | By count 5 to 10% more CPU, for 2 ms. That is the grid's price, the other way round. |
| Knocks with `batch_us` | That setting promises the least time between wake-ups. |
| A vote's tags and entry on one page | Five walks of the page tables for a connection at each home, in place of nine. By the profile 3% of the product, for a new table with chains of overflow. |
| The hold's record number in the route, so that a packet needs no index | The reply would then miss the index instead. With a cache for replies, under 3%. |
| [A slot of one line](gate-lines.md), and a small sealed hold | 5% and 100 bytes, for a new format of the table, while the kernel's part of a hold was being rebuilt. |

All of these together would leave about 2.5 µs. The target of 1.9 needs fewer copies of a vote, or players' packets that do not pass through user space.

By count, a connection's 1,265 bytes are 260 of votes, 115 of tombstones, 290 of ledgers, 80 of routes and 225 of holds. The rest is the nodes' fixed memory and spare room.
**The ledger repeats every vote,** so 1,000 bytes need the table itself to lie in the ledger's file.

## 1,200 forwarders

**All of these are from slow motion,** with `--slow auto`, and one run each. `scenarios/large/kestrel.toml` ran for 6 s, and lost a site after 3 s.

| Cores | 0.5.1 | 0.6.0 | Target |
|---|--:|--:|--:|
| A tenth of the load: forwarders in a calm | 147 | 156 | 50 |
| In the first second of the loss; in the next | 390; 180 | 320; 225 | 100 |
| Thin traffic (0.3%): forwarders and agents in a calm | 71 | 78 | 25 |
| Late connections: at a tenth; thin | 726; 26 | 86; 1 | |

No run had a wrong answer, a late reset or a refusal in a calm. The 0.6.0 was 57bd126c with this entry's changes, and its lab drove both. The two ran on different machines,
and 0.6.0's ran under `perf`. So the 6 to 9% that it takes more in a calm may be noise, **but it shows no gain.**

In the thin run the kernel had 56% of a forwarder, and 32 of those points were falling asleep and waking others. At a tenth it had 59%. No function of ours had over 1.5%.
Slow motion adds sleeps of its own, and 1,440 processes on 32 cores find every cache cold, so real machines would take less.

The targets of 50 and 25 cores allow a forwarder about 100 and 60 µs for each pass, where the floor is 75. So the run showed nothing to mend: [such a fleet pays for being awake](grid.md#what-the-datagrams-are-for).

## The release

[The manual](../docs/reference/performance.md#the-largest-load) has four alternating pairs of 018ee705 and 0.5.1 at a tenth. The later commits change no path that this load takes.
None of the eight collapsed, so the earlier collapses stay untraced. The cores waited for their host for 28, 1, 0 and 1 s in 0.6.0's runs, and for 72, 8, 0 and 2 s in 0.5.1's.

| | 0.5.1 | 0.6.0 | Target |
|---|---|---|--:|
| CPU for a connection-second, µs | 3.89, 3.66, 3.53, 3.72 | 3.19, 2.89, 2.82, 3.08 | 1.9 |
| Refused | 71,451, 26,525, 21,332, 31,320 | 14,787, 6,503, 6,547, 6,965 | 10,000 |
| `fabric_delay_ms.p999` | 99, 50, 39, 40 | 217, 167, 174, 186 | 20 |
| Its worst | 597, 534, 576, 672 | 3,679, 5,173, 2,642, 718 | |
| The forwarders' worst second, over a calm one | 1.52, 1.58, 1.62, 1.54 | 1.66, 1.73, 1.74, 1.62 | 1.3 |
| Bytes for a connection | 1,467, 1,451, 1,453, 1,452 | 1,269, 1,260, 1,258, 1,264 | 1,000 |

### Beside the baseline

The same scenario without `batch_ms`, at the sizes that [the baseline](baseline.md) can carry, three times each and in turn. Each build ran under its own lab, since today's could not start the old nodes.
The old lab's TCP lacks some of Linux's delays, so **the late counts do not compare.** No run had a wrong answer. The cores waited for 63, 68 and 10 s in the baseline's pairs of runs, and for under 3 s in the others.

| | 300,000: 1ab2fb97 | c89e1c98 | 1.2 million: 1ab2fb97 | c89e1c98 |
|---|--:|--:|--:|--:|
| CPU seconds of forwarders and agents, in 40 s | 420, 423, 409 | 207, 214, 207 | 556, 555, 560 | 218, 223, 205 |
| Refused | 886, 922, 933 | 588, 617, 676 | 3,399, 3,730, 3,891 | 2,589, 2,551, 2,602 |
| `fabric_delay_ms.p50` | 1, 1, 1 | 4, 4, 4 | 3, 2, 2 | 4, 4, 4 |
| Its p99 | 3, 3, 2 | 7, 8, 7 | 47, 64, 42 | 6, 8, 6 |
| Its p999 | 24, 19, 10 | 19, 19, 26 | 86, 99, 94 | 34, 29, 24 |
| Late | 0, 0, 0 | 0, 1, 0 | 0, 0, 0 | 0, 1, 0 |
| Runs that held | 3 | 2 | 0, for a missed expectation | 2 |

At the lighter load today's rests add 3 ms to the median, and halve the CPU.
