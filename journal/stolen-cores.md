# Kernel tests on a machine that loses half of its cores' time

**Problem.** Seven kernel tests failed within a few minutes of one run of CI, while the runner's host took over half of its CPU. Only the output of `kernel.neighbours` was kept.
In it the tests' clock stood for about half of the time. [The earlier cures](kernel-tests-by-chance.md) had left stalls of over 200 ms alone.

## Playing the stalls

| Tool | Outcome |
|---|---|
| A real-time spinner on each core, which is `scripts/steal` | It found the labs that do not start. But it also stops whoever holds the kernel's lock on network changes: a probe waited for that lock for 12.9 of 14 s, and every lab on the machine crawled. |
| A freezer cgroup that stops a quarter of a test's threads, or all | Stalls of 20 ms to 1 s, on average 0.2 to 0.6 s apart, in which the clock ran for 5 to 40% of the time. It burns no CPU, so six labs fitted on seven cores. It was not kept. |

Both are harsher than that runner was. The freezer restarts system calls, and a blocking `sendto` with TCP Fast Open then sends its data twice. That looked like a corrupted stream until we saw it on loopback, with no fabric.

## In the product

**A forwarder could exit when `ff-announce0` was taken down.** The routes' keeper looked at its device, and then added a route. A change in between gave an error that ended the keeper, and so the forwarder.
A stall widens that gap. With the keeper held up there by `strace`, all three cases showed CI's symptoms. The keeper now tries again at its next turn, and gives up after 20 in a row.
By reading, a device that was deleted one step earlier had the index 0, which makes a blackhole route that outlives the forwarder. That is now an error too.
The other watchers of the network already make a second attempt. Two changes that spoil both attempts would still end a forwarder; we did not see that.

**A silent UDP client can stay untold.** `kernel.grace` met this in 4 of 58 runs. A home that looks the flow up briefs the others, which then leave it alone, and nobody resumes a lookup that has run out of its 3.5 s.
In the simulator one pause of up to 2 s never did it, and sixteen short stalls of the two survivors did in 13 of 80 seeds. It is [a known issue](../docs/known-issues.md), since the cure changes the core. The kernel tests' silent players send after a standstill of over 3 s.

## In the lab and the tests

A *hitch* is a stall of 100 ms, with the 1.5 s after it. Without one, each test below demands what it did before. After one, most are looser.

| Cause | Seen in | Cure |
|---|---|---|
| BFD had 150 ms until the lab was up | 2 of 2 starts with BGP, under the spinners | It is slowed as each BIRD starts. |
| An IPv6 address was still tentative as a BGP session came up, which then never had a next hop | 2 of 8 starts on a crowded machine | The lab's addresses are valid at once. |
| Nodes that doubt each other refuse a newcomer | Many files | It asks again after a hitch (`newcomers.py`). |
| A datagram is dropped as too old | `gateways`, `operation` | It is sent again, once, if a hitch came in its first second (`lost_datagrams.py`). |
| The clock's watcher missed a hitch while it waited for the kernel's lock | `grace`, once, by inference | A second watcher takes no lock. |
| The clock never ran, so a rest of 1 s took 160 | Under the spinners | Aftermaths add at most 1.5 s and twice the rest's length. |
| Other routes flapped during a fault of 2 s | `operation` | A fault that a hitch has hidden is played again for longer, twice at most. |
| A stall changes a flow's path, or loses segments that would have been joined | `order`, `packets` | The same demand, in up to five attempts. |
| TCP doubles its timer throughout the hitches | `kernel_path` | Its 1 s gains the time for which the clock stood. |
| A home that has stalled judges by a table that lacks some flows | `limits` | The noisy address may then get more than five sixths. |
| A stall puts a flow's end off | `closed_ports` | The test waits for it. After a standstill of 10 s the count is only a lower bound. |
| The hosts slept through a split, or took a long handshake for a far client | `nudge` | Four checks of the probes' counts are excused. |
| A keeper that gets no core for 500 ms is rightly killed | `neighbours`, by reading | That is excused after a standstill of 0.4 s. |
| A suspect host is passed over, and a server of `sleep 60` ended | `placement` | A misplaced player is excused only if it met a hitch. |
| New hosts took longer to start than the clients ran | `programs` | An undrain changes the placement. |
| A stall takes routes away and makes datagrams too old | `upgrade`, and `start` by reading | A loss is excused only around a hitch (`hitches.py`). |

The first two rows fit six of CI's seven failures, but for those we have no output to prove it.

**Wrong turns.** Our first limit on rests also shortened those that serve as deadlines, which failed `host_firewall` and `ways_to_players`. A bound on each table in `limits` failed, since a home catches up later.
The newcomers' cure took any socket error for a refusal, and swallowed the "too long" that `long_datagrams` waits for.

## Counts

Each is of runs of a file. The settings and the machine's load differed, so these are no controlled comparison, and the cures were not measured apart.

| Files | Tool | Failed before | Failed after |
|---|---|---|---|
| `neighbours`, `operation`, `order` and `packets` | Freezer | 3 of 12, with the keeper's, BFD's and the newcomers' cures in place | 0 of 9 in their last forms |
| The other files up to `other_filters` | Freezer | 9 of 47 | Those that had failed: `grace` 0 of 15, `closed_ports` 0 of 7, `limits` 0 of 2, `kernel_path` 0 of 2, `host_firewall`, `next_match` and `long_datagrams` none of 1 or 2 |
| `nudge` | Freezer | 2 of 4 | 0 of 2 |
| `placement` | Spinners | 1 of 1 | 0 of 3, in milder runs |
| `programs` | Spinners | 2 of 3 | 0 of 4, in milder runs |
| `replies_by_forwarder` | Spinners | 2 of 2, at the lab's start | 0 of 5, in milder runs |
| `upgrade` | Stalls of up to 1.1 s | 1 of 1 | 0 of 8 |
| 28 other files from `phones` on | Spinners | Not run | 0 of 28 |

**What is left.** A site that stands for over 1.15 s is rightly dead, and its players are reset: `services` failed so once. `host_firewall` once had a served UDP player refused, which we did not trace.
In `gateways` one player of a host that had lost its carrier was never told. By reading, a silent UDP player's one notice can be lost in a stall, so those now send after a long standstill too.
A test that waits on a clock that hardly runs is slow: `gateways` took 480 s of its 600, and once over 900 before the last cures.

## The far clients' test

`kernel.far_clients` once had 260 ms between its sites and a router of 280 ms. It now has 130 ms, with the same whole round trip, and a router of 150. Only a strict run judges the delay.
The first form [had never held](one-shut-window.md), and the guards are [timed for routers of up to 200 ms](guards-from-silence.md). We ran three forms side by side with `STRICT=1`, on a crowded machine.

| Between the sites, and the router, in ms | Added delay in s | Early SACKs, of 8 | Held |
|---|---|---|---|
| 130, 150 | 0.96, 0.92, 1.17 | 8, 8, 8 | 2 of 3 |
| 130, 280 | 0.90, 1.14, 1.19 | 8, 8, 8 | 1 of 3 |
| 260, 280 | 2.03, 2.03, 0.95 | 7, 4, 2 | 0 of 3 |

So the first form was not restored. It shows a miss of the product, which the known issues of long links and slow routers describe.

## One more, on a calm machine

The first whole run after these changes failed `kernel.nudge`, with a second ICMP error just after the test had read its first. A client that was heard lately is nudged every 500 ms until it sends.
A socket saw errors at 0.75, 1.0, 1.25, 1.5, 2.0, 2.51 and 3.02 s, and the test rests for 2.5. So the test was wrong, and failed 13 of 30 runs.
Its socket now stops asking for errors after the first, and must carry data both ways. It then asks again, and must carry with no error unless a hitch has come. That failed none of 30.
