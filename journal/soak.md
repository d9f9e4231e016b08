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
