# The soak

## Some nodes must live throughout

The ten-minute random drill kills a random site every 45 s, so a process lives for a few minutes and a leak dies with it. The soak kills only in sites 0 to 3, and we
read every node's memory and tables every 10 s. That also gave site 0 a steady rhythm: it dies every 135 s.

## Dead hosts' votes were never freed

In the first run the holds stayed near 28,000, but the votes grew by 1,200 a second. We first suspected lost releases. But etcd had 110 tombstones after 16 minutes.
Only the lowest live site forgot retired hosts, after 160 s by its own clock, and that site never lived so long. Any leader in a crash loop would do the same. The other
sites already kept the same timers, so they now stand in, 5 s apart. Storing the start of the wait in etcd would have needed a common clock, which the product does without.

| | 8757464, before | f1e9eac, after | d97be6a |
|---|---|---|---|
| A forwarder's votes at 5, 15 and 25 minutes | 26,070; 60,322; 95,094 | 20,804; 20,816; 19,766 | 20,832; 21,165; 20,327 |
| Its memory at the end, MiB | 38.7 | 33.3 | 33.0 |
| Attempts refused; in calm | 70,935; 8,923 | 7,621; 1 | 7,686; 0 |
| Late, blackholed, unanswered | 1, 3, 2 | 1, 0, 3 | 0, 0, 1 |
| Stray packets | 7 | 5 | 7 |
| Holds left | 3 | 0 | 3 |

So the leak also refused players: 64,793 refusals were for a dead host's vote, against 1,244 after the fix. No run broke or misrouted anything, and none held.

## What is left

- The strays, the three holds and the memory are traced in [What the soak left behind](soak-traced.md).
- Our first test put the dead host in the restarting site, whose only forwarder restarted every 60 s. That host was never *retired*, with the fix too. Each restart
  took back the verdict and began the 120 s again, since a new monitor has heard nobody yet. The steward now keeps its count through a suspicion of up to 4.6 s,
  and ends it at any sign of life. The test has both cases.

## 0.4.0

One run at 8d06967, on six cores of a machine whose other cores were building and testing. Its verdict is `void`: the lab itself was up to 1.3 s late.

| | |
|---|---|
| Connections | 1.64 million, of which 264,454 moved and survived |
| Wrong resets, second servers, strays; holds and votes left | 0 |
| Late deliveries | 6,098. Of those 5,868 fall in two half minutes near the end. The rest were not traced. |
| Late resets; late answers | 1, after 2.2 s; 20 |
| Calm refusals | 30. Those that the report shows came 2 s after a site's loss, in the worse of those half minutes. |
| Two forwarders that lived throughout, every five minutes | 38 to 49 MiB, with no trend; two agents 32 to 33 |

So it does not show that the deadlines hold, and needs a quiet machine. A run at half the load on two cores starved, and got live hosts declared dead.

A run at b7d8a69 (seed 440002) had eight cores of a machine that was as busy. Its verdict is `broken`. Of 1.63 million connections none was wrongly reset, misrouted or refused in a calm,
no vote or hold was left, and memory was flat. But 13,352 deliveries and 415 resets were late, the latter by up to 0.53 s, and 2,017 attempts had no answer. The lab itself was up to 2.5 s late. These were not traced.

## 0.5.0

The soak now also adds and removes a seventh site, and changes the copies. One run of 3ee47cd0 had five cores of a busy machine. **They did not carry it, and its verdict is `void`:**
it took 4.3 cores in the mean, and in its second half the lab was up to 10 s late. So it says nothing about deadlines.

| | |
|---|---|
| Connections | 1.63 million, of which 264,252 moved and survived |
| Second servers, doubled datagrams, strays | 0 |
| Late deliveries, resets and answers; calm refusals | 269,747, 20,834 and 117,198; 12,632 |
| Resets of players whose server lived | 1,527 |
| Holds and votes left | 108 and 756, which were not traced |

Of those resets, 1,154 followed four restarts in which a starved agent took 1.1 to 1.4 s to come back. A drill's host has no kernel to answer for it, so it was taken for dead.
The other 373 came 4 to 10 s after the start of three isolations of a site. We read them as resets of the split that the late lab took in after its end, and did not prove that.

| Mean memory of the nodes that lived throughout, MiB | 10 min | 15 | 20 | 25 | 30 | With no load |
|---|--:|--:|--:|--:|--:|--:|
| Six forwarders | 57.5 | 57.4 | 57.1 | 60.4 | 64.6 | 56.1 |
| Six agents | 38.2 | 39.1 | 39.9 | 41.2 | 41.5 | 40.5 |

The forwarders' peaks reached 76 MiB in the first half and 72 in the second, and they gave their growth back. The agents gained about 3 MiB while the fleet grew by nine nodes. This run cannot tell that from a slow leak.

**The soak's twin in virtual time gave no verdict.** After 17 minutes it stopped, because a host of the removed site gave up its connections. That is the twin's own fault, and one `site_remove` with 200 s after it shows the same:
it retires the site's empty hosts without stopping them. Its `site_add` also leaves the site drained. Two runs at a tenth of the load were stopped unfinished after about six minutes.
