# The waits for memory

The first `engine` run gave 317 ns a packet at a million flows and 1,055 ns at 30 million, against aims of 45 and 65. The figures
here are from a shared Xeon virtual machine with other work on it. Those in one row ran side by side or in turn; compare no others.
[docs/performance.md](../docs/reference/performance.md) has the current ones.

## The prefetch that was not there

The ingress already parsed 16 packets ahead and prefetched their entries, yet `perf` put 40% of all samples in `Ingress::steer`.
The object file had no prefetch of ours. GCC 12 had found that `Slots::prefetch` changes nothing, and removed its calls.
An empty `asm volatile` keeps them. No test could have shown this.

## Page walks

With the prefetch back, the samples moved onto the prefetch instruction itself. It does not wait for the data, but it does wait for
the page walk, which is doubly deep in a virtual machine. `experiments/memory_floor.cc` measures that alone:

| ns | Small pages | Huge pages |
|---|---|---|
| A bare prefetched read, 36 MB | 26 to 28 | 12 |
| The same, 1,100 MB | 72 | 27 to 30 |
| `engine`, 1 million flows | 180 | 78 to 111 |
| `engine`, 30 million flows | 563 | 236 to 275 |

The 4,096 shards are separate small arrays from `malloc`, so none is large enough to ask for a huge page. An arena of our own would
have needed a free list, and would have hidden the tables from the sanitizers. glibc does the job with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`,
which the systemd units set. A guess that the larger shards escaped it through `mmap` was wrong: 95% of the memory was on huge pages,
and raising `mmap_threshold` changed nothing. [An arena has since replaced the variable](huge-pages.md).

## A pipeline, which lost

Prefetching packet n + 12 while steering packet n should hide the wait behind useful work, and at a million flows it did a little.
But at 30 million it cost eight times the bare read. A prefetch that misses the TLB cannot retire, and with a packet's work between
two of them the processor's window holds too few to overlap their walks. That is inferred from the profile: this machine has no counters.

| ns a packet | 1 million | 30 million |
|---|---|---|
| Pipeline (`experiments/pipelined_ingress.patch`) | 82 to 104 | 203 to 252 |
| Groups of 64, with the prefetches in a loop of their own | 91 to 140 | 118 to 133 |

Groups were kept. The homes and the gate work the same way: a first pass over a few datagrams collects their tuples. It decodes every
message twice, about 5% of a home's time in `admit`. Before it, `Votes::set_route` and `Votes::vote` took 30%; after it, 8% with their prefetch.

## The MAC

Sealing a datagram of about eight packets took 300 to 450 ns, and the profile showed `strcmp`: OpenSSL 3 looks parameters up by name at each
call. Its GCM mode, called directly, gives the same tags in 165 to 200 ns.

## Bytes for a flow

An entry is 32 bytes. Growing a shard by a third allocates 46.0 bytes a flow on average, and by a fifth 43.9. Resident memory is higher,
54 against 50 to 52, since all shards grow in step and leave holes that are too small for their successors. The first measurement said 50 for the former:
the large table had been reusing memory that the small one had freed.

## Mistakes in the benchmarks

- `engine` let the forwarder's clock run as long as the work took. A slow warm-up of 30 million flows outlasted the route cache's 15 s,
  so a slow build was also given more misses (714 ns, against about 250). The clock now runs at a set rate.
- `admit` expected every vote to be gone 40 s after the last close, and one run in three kept 0.14%. The rules allow that: a SYN that is sent twice
  holds its tuple for minutes. It now caps only the votes that no hold explains, reports the rest, and charges their bytes to the other connections.
- `engine` gave a home its routes with no tick between them. Once other sites' table messages waited in an inbox, they were never read, and the check
  that the home keeps every flow failed. It now ticks after each datagram.

## Measuring threads

The kernel picks a shared socket by the sender's address and port, so the rig's three senders could have reached only three threads. Each flow now has a
source port of its own. Eight threads gave 4.1 to 5.1 times one thread's rate, against an aim of 6.5. Bare relays on the same rig gave 4.4 to 4.7,
so the figure says more about one veth pair than about the threads. Both were measured on the EPYC machine.

## A queue that starved its oldest

Timed in turn with `baseline`, commit d97be6a failed `admit` three times of three: 0.53% to 0.89% of connections never closed, against a limit of 0.1%. With a
window of 256 instead of 1,024 it lost none. A forwarder that is behind made new connections wait and started the newest first, so under
a steady load the oldest waited until they were refused. Commit cca4414 serves a short queue in order. With the check unchanged, three runs then left 0.01% to 0.03%.
