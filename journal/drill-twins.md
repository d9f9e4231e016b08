# Twins of the drills in virtual time

## The problem

CI failed by chance in `drill.lossy-network` and `drill.partition`, each time for one connection among thousands. On six cores of their own, 225 drills in a row passed. So we froze each drill's processes for 150 ms about every three seconds, as a busy hypervisor does. Then 15 of the 46 were void.

## Options

- **Wider limits in the scenario files.** That checks less, and users run those files.
- **Translate a scenario into the simulator's own players and checks.** Those have other TCP ends and another judge, and no report, so nobody could tell whether a twin was as strict.
- **Put the drill's players, game servers and checker around the simulator's machines.** They already had no socket or clock. We chose this. It needed three hooks in the simulator: for the links between sites, for the game servers, and for which sites reach etcd.

All 46 twins passed at once on the files' own seeds, in about 2 s each, and two runs gave identical reports. They are close to the real drills:

| Figure | Four real runs | Twin |
|---|--:|--:|
| `partition`, refused | 487 to 492 | 490 |
| `site-loss`, moved and survived | 2,696 to 2,761 | 2,720 |
| `backend-deaths`, slowest reset | 1,154 to 1,192 ms | 1,196 ms |
| `slow-router`, worst added delay | 925 to 929 ms | 900 ms |
| `all-forwarders-killed`, worst added delay | 785 to 813 ms | 378 ms |

The last row is the widest gap. The likely cause is that a simulated process starts within 10 ms.

[The real runs](test-changes-0.5/drill-twins.md) now allow a few misses, and more in proportion to the longest stall that the drill has measured. With the same freezes all 46 passed. With one freeze of 600 ms, 45 did: in `forwarder-churn` a forwarder took 6.2 s to catch up, which we have not traced.
We had guessed that some floors lay near their means. None came close in those runs, so all are unchanged.

## What the twins found

Ten other seeds for each file gave one failure in 460 runs: `partition-after-lag` with seed 19 refused a newcomer just after the heal. That is the symptom that had failed `drill.partition`, and the fix for that one cures it.

The planted bug `07-silence-is-death` fails two of the four twins that we tried: `short-stalls` with 6 wrong resets, and `udp-passes-a-split` with 748. `07-cut-without-stay` passes the three that we tried. We ran neither in real time, and no planted bug that causes only lateness.

Four real drills now run at once, not two. All 49 tests of the label then took 231 s on six cores, in one run.

## The late player of `lossy-network`

Its handshake had taken 265 ms on a path of 60 ms, so its first timeout was 521 ms where a perfect fabric's would have been 292. It then lost two packets in a row on its own link, and was 135 ms late.
The checker is right not to excuse that, since [the slow handshake is ours](slow-handshakes.md). We changed neither the checker nor the product.
