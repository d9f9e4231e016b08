# Comparing with `baseline` and with Katran

[Another page](performance-0.2.0.md) has the figures. This page has the methods that lost, and older results that were not measured again.

## An old build under today's benchmarks

The benchmarks have been corrected since `baseline` (commit 1ab2fb97), so its own would measure something else.

| Benchmark | How the old build runs |
|---|---|
| Drills, `capacity`, `bulk` | They see a node only from outside, and run the old program as their nodes. A drill takes it as `--node-program`. |
| `admit` | Today's `flowfabric-bench` is copied beside the old `flowfabric`, and starts that. |
| `engine` | It links the forwarder. The old tree gets today's `bench/memory_fabric.cc`, with one header renamed, and `engine.cc`'s fixed tick and `malloc_trim`. |
| `wire` | Its stand-in hosts speak the fabric's messages, whose numbers have changed. So today's `bench/` is compiled against the old sources, with a few headers renamed and without what serves `--threads`. |

Earlier tables mixed builds and machines. One showed a loss of 20% that could not be told from drift. Now each figure comes from one build, in turn with what it is compared with.

## Katran on veth

- Katran wraps in IP-in-IP by default, which a UDP sink cannot receive. Its other format, GUE, is UDP. The port was made to follow the backend, so that it feeds the same four sinks.
- Native XDP on veth runs on the sender's core, so it would get three cores for nothing. Generic XDP runs after RPS, on the one core, as for the other two XDP contestants.
- Katran hashes a packet that its table misses, and that gives the right answer too. So the ring is changed once the flows are open, and only the table's answers pass the check.
- The first comparison had 64 hosts only, and flowfabric won by a third. That was the kernel carrying a run of datagrams as one message. With 2,000 hosts there are few runs,
  and Katran won by two to one. Both are now reported.

## Older results that still warn

- **A contended host ruins a tail.** One build's `fabric_delay_ms.p999` in `kestrel-one-machine` was 17 and 24 ms while its virtual cores waited 41 to 189 s for their host.
  On a shared Xeon, with under 13 free cores, the same drill collapsed. Read `steal` in `/proc/stat` beside any tail.
- **Capacity has little margin.** At 300,000 connections a core, commit 21e562a also broke a promise in one run of three, with 54 attempts unanswered. At 200,000, commit 9baceb9 had 8.0, 9.0 and 11.5 ms with glibc's huge pages.
- **Uneven sites.** In `kestrel-uneven` at commit 7ab5840, p999 was 4.0 ms against `baseline`'s 7.5 and 11.4. The slowest resets came at 1,645 ms against 1,400, for a reason that was not traced.
- **A stall at capacity.** `stall-under-load` was run with a pause of 300 ms in place of its 500, at 200,000 connections a core. In three runs nothing was reset or refused, and the slowest setup
  took 1.4 s; commit d7e36bf left 146, 109 and 0 attempts unanswered. With either build, 164 to 237 of 1.8 million connections were over 1 s late. The cause was not traced.
