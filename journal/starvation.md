# A starved fleet

## The problem

1,200 forwarders on too few cores collapsed and stayed so. We made it smaller: `scenarios/large/kestrel.toml` with 40 forwarders and 8 hosts a site, at `--scale 0.0006` with a batch of 8 ms. That needs 5.4 cores.
The nodes were then confined to fewer for 12 to 25 s, and released. A private build counted every message by type. Other work kept the machine's load average between 50 and 350, and each figure is from one run.

After 15 s on one core and a return to six, the old code had not recovered a minute later. It broke 12,755 of 18,000 connections.

| Thousands a second | Calm | 30 s after the release | Why |
|---|--:|--:|---|
| `Query` | 0 | 2,000 | Homes were late, so lookups asked every host |
| `Read` | 0 | 400 | Resends |
| `Config` | 0 | 320 | Seats of late forwarders moved |
| `Deposit` | 0 | 85 | Each change in the silent hosts, for every shard |
| Probes | 0 | 65 | Late hosts were doubted |
| `Report` | 8 | 20, later 76 | More monitors |

**The wrong guess** was that the monitors were the loop. They were the smallest and the last. Every repair had a bound, but one made for a forwarder with a whole core, and these had 2% of one.
The existing test of overload did not fire either: a process that waits for its core empties its socket each time that it runs.

## The rules

| Option | Outcome |
|---|---|
| Divide each pace by the number of forwarders | Not built. It would slow a healthy large fabric, and the false suspicions would stay. |
| Read the wait from the kernel's scheduler | Not built. It misses a hypervisor's share, and the simulator could not test it. |
| **A node times its own heartbeat. If that is 20 ms late on average, its silence clock runs at an eighth, and it repairs once a second** | Chosen. One pause counts for at most 60 ms of an average over eight, so faults are handled as before. |

- **Monitors.** A cap on candidates would leave a site without monitors if its first rack failed. So a forwarder declines while it hears three ahead of it that the asker knows too. More appear only as far as the
  first are really silent, and they step down when those are heard again.
- **Routes.** With the first rule, a milder squeeze still slid: moved packets grew from 0 to 25,000 a second. A few forwarders a second lowered their routes because their homes were slow, and each change rehashed a site.
  Now a site counts as late only if it answers on the tunnel channel in time.
- **Deposits.** A host that had registered and not yet beaten was silent, so a new fabric sent 24,576 deposits, resent them every 70 ms while they queued, and withheld grants until they were withdrawn.
  On two cores that was about 600,000 messages, and 2 of 8 drills refused their first clients. With no deposit for a starting host, and resends that back off, 0 of 10 did.

| Squeeze | Code | Reset | Late | Unanswered | Normal after |
|---|---|--:|--:|--:|---|
| 1 core for 15 s, half the traffic | Before | 0 | 7,628 | 1,401 | 10 s |
| | Clock and monitors | 0 | 1,199 | 132 | 6 s |
| 3 cores for 25 s | Clock and monitors | **7** | 16,739 | 313 | 10 s |
| 3 cores for 12 s | With routes | 0 | 136 | 0 | 4 s |
| 2 cores for 12 s | With routes | 0 | 46 | 7 | 6 s |
| 3 cores for 22 s | All | 0 | 50 | 0 | 4 s |
| 1 core for 22 s | All | 0 | 2,136 | 222 | 6 s |

The last column is known to within 4 s. No run had a stray packet. In the milder squeezes, 116 to 212 refusals were not counted as `busy`, which breaks a drill's verdict. The seven resets came in the first seconds of their squeeze, and were not traced.

## What an idle node costs

With no traffic, 288 nodes used 4.2 cores: 50,000 passes and 49,000 datagrams a second, or 84 µs a pass. No function of ours had over 1.7% of a profile, and the kernel 44%. The cost is waking with cold caches.
Of a forwarder's 24 MB, 6 are its own, and the rest is the program and its libraries, which all share.

| Datagrams a second, thousands | Before | Now | |
|---|--:|--:|---|
| Heartbeats and views | 34 | 34 | Three of each for a node, 20 times a second |
| Reports | 7.7 | 6.1 | Monitors no longer try further forwarders of a site that has three |
| Pings and relays for those tries | 7 | 0 | Nobody answered them, so the paths looked broken |
| Empty pongs and pings, with thin traffic | 33 | 10 | Beyond 20 a second, a ping goes with every eighth datagram |

Rests also grow, up to 10 ms, with the time for which a node waits for its core. A fixed long rest would cost every large fabric that latency. With no batch, and the lab on the same 8 cores, the fleet
collapsed while it opened its connections at 1,500 a second. With the last two changes it used 5.6 cores and went through the site's loss with 12 late connections, in a run that was void for the lab's lateness.

## Not done

- The whole fleet has not been run on one machine. Five times this one would need about 40 such cores.
- If the links are congested and the nodes have time, each may still resend 5,000 proposals and reads a second. With the lab's relay starved, 240 forwarders sent 480,000 proposals a second and opened nothing.
  With no other site in sight their patience falls to 20 ms. Resends should be earned by first sends.
- Only a node's own lateness slows its clock. Light nodes get their core sooner than agents and monitors, and may still judge those.
- Only one monitor's view is used, so the other two could send fewer.
