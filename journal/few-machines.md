# Large runs on few machines

## The problem

The test network carries about 25,000 datagrams a second and 0.7 Gbit/s for each machine, so 30 million connections need some 170 of them. We could get 50, a few at a time, and most requests for more were refused.
To stay under the datagram limit, nodes had to wake only every 3 to 8 ms, and a moved packet pays that at each of its hops.

## Options

Each ran Kestrel at a tenth (3 million) for 30 s on 18 machines of 6 or 8 cores, with `loss_probe = false`, at commit f334856. One run each.

| | Thousands of datagrams a second, median machine | Gbit/s | Cores: product, lab | `fabric_delay_ms` p50, p99, p999 | Late |
|---|--:|--:|---|---|--:|
| Nodes send to each other, batch 1 ms | 38 | 0.71 | 14.1, 13.9 | 12, 346, 399 | 578 |
| **The lab bundles their datagrams for each machine (the trunk),** batch 1 ms | 11 | 0.72 | 13.3, 17.8 | 13, 75, 125 | 2 |
| The trunk, and a part of every site on each machine, batch 3 ms | 19 | 0.35 | 24.1, 22.8 | 24, 1,794, 5,603 | 80,417; void |

We kept the trunk. It costs the lab four cores, and lets the nodes wake three times as often as before.

The third layout keeps a whole lane on one machine, and we expected it to need a third of the machines. It halved the bytes. But it takes one forwarder and one agent of every site on each machine, and
108 small forwarders cost far more than 36 busy ones. Its tail is one slow machine's, which every site then depends on. It is `experiments/lanes/lane_on_one_machine.patch`.

## What went wrong

- **Two runs of the third layout were kinder than we knew.** Announcements left from the nodes' loopback addresses, so each router heard only its own machine, and displaced players stayed in their lane.
  We saw it when the trunk met the first layout and nobody moved at all. Those runs are discarded. A drill now refuses to start unless its router hears every forwarder.
- **We ran 9 million on top of other drills,** by mistake, which made it a test of starvation. It was void, with 1.6 million late and 2.2 million refused in a calm. Nothing was misrouted, but 15 connections hung or were reset,
  and the forwarders counted 3 resets for a cut that no fault had made.
- **One machine passed the vetting and stalled in most runs.** We left it out of the runs on 48 machines beforehand. Fresh pages are dear on these machines, and the vetting touches none; that is our guess at the cause.
- **Clean links still lose packets.** In one run at 3 million, 1,361 vanished in a second with no fault. A young connection across 343 ms has a timeout of over a second, so 344 were late.

## What the many cores found

They ran 100,000 simulator seeds in three minutes, and each campaign found what smaller ones had not.

| Seeds | Fault | Cause | Fix |
|---|---|---|---|
| 2 of 40,000 `overlap` | A node crashed | Two sites were each other's way round, and two full batches were relayed through each other without end | A batch that takes an envelope goes straight |
| 6 of 98,600 | A TCP client hung | A late copy of its SYN had reopened the server's socket, and that day's stricter gate stopped the packet that would have drawn the RST | The gate knows a copy by its ISN |
| 4 of 210,000 never ended; one was traced | A storm | Startup forwarders returned a packet that had gone to every site, and each returned copy went to every site again | They return none of those, as homes do not. All 105,350 seeds then ended. |

We first took the runs that never ended for slow machines.

## The soak

`scenarios/long/soak.toml`, on one machine of 6 cores: 30 minutes, 1.6 million connections and 1,321 events, and then no load.

| Commit, seed | Wrong answers | Late: bytes, resets, answers | A forwarder's MB at 5 and 28 minutes; an agent's |
|---|--:|---|---|
| f334856, 7024 | 0 | 10, 1, 13 | 37 to 38, 38; 25 to 26, 26 |
| 3ac0f2e, 881025 | 0 | 3,573, 0, 6 | 39, 37; 27, 26 |

The second ended with no vote and no hold left. Its late bytes, of up to 1.64 s, were not traced, and its logs are lost. A third run, beside the first, was stopped after 22 minutes to free its machine.
