# The two usual designs, built and drilled beside ours

A round before the first packet is an unusual price for a load balancer to pay. To learn what it buys, we built the two designs that
are in common use, and put all three through the same drills and the same checker.

- **A, a local table only**, as in Maglev and Katran. A forwarder follows its own table, and hashes on a miss.
- **B, entries copied after forwarding**, as with IPVS sync or conntrackd. A miss is still hashed.

```sh
experiments/compare.py usual_designs ~/usual --jobs 2    # 54 drills: 7 minutes on 4 cores
```

## A fair shake

Both are real nodes, in `experiments/usual_designs/`. They replace only the classes `Forwarder` and `Agent`, so sockets, authentication,
etcd, heartbeats and hashing are the product's. Their agent has no gate. Where there was a choice, they got the kinder one:

- An unusable host's share is drawn again, and no other slot moves. So a site loss alone disturbs no flow whose server lives.
- A packet whose entry names a dead host draws a RST from the forwarder, and is not hashed to a wrong server.
- A resent SYN is hashed again as soon as its host is suspect. The first version waited for the verdict, and left 13 (A) and 18 (B)
  clients unanswered in one drill. That was our choice and not the designs' fault.
- In B every forwarder holds every entry, a new one gets a neighbour's whole table, and a guess never overwrites a copy. Kestrel's 1,200
  forwarders could not afford that.

They handle TCP only, and no copy is lost in these drills.

## Results

Each drill has 6 sites, 12 forwarders, 5,000 open connections (2,000 of them silent) and 520 new ones a second, for 10 s. A site loss
moves about 1,600 connections (900 on Kestrel's links, where the shares are equal). *Broken* counts the orphans: connections that were
reset though their server lives. *Young* ones were under 500 ms old. No run was void. Measured at commit 88e1b49, on a busy machine.

| Drill, 3 seeds summed | Design | Misrouted packets | Broken (of them young) | Not reset in 2 s |
|---|---|--:|--:|--:|
| A site loses power | A: local table | 825 | 0 | 1,374 |
| | B: copied afterwards | 1 | 0 | 1,543 |
| | flowfabric | 0 | 0 | 0 |
| ... with its copies 300 ms late | A | 798 | 0 | 1,440 |
| | B | 30 | 0 | 1,494 |
| | flowfabric | 0 | 0 | 0 |
| ... while servers join, and a site hears 3 s late | A | 2,413 | 555 (16) | 1,394 |
| | B | 2 | 0 | 1,510 |
| | flowfabric | 0 | 0 | 0 |
| ... with both | A | 2,466 | 594 (26) | 1,385 |
| | B | 45 | 3 (3) | 1,492 |
| | flowfabric | 0 | 0 | 0 |
| A forwarder crashes after servers change | A | 1,219 | 387 (0) | 0 |
| | B | 0 | 0 | 0 |
| | flowfabric | 0 | 0 | 0 |
| Kestrel's links: weights change, a site dies | A | 1,297 | 305 (6) | 1,744 |
| | B | 0 | 0 | 1,906 |
| | flowfabric | 0 | 0 | 0 |

| Cost, median (range) of 3 seeds | A | B | flowfabric |
|---|--:|--:|--:|
| Median setup time, 40 ms links, ms | 64 | 64 | 86 (86-89) |
| Median setup time, Kestrel's links, ms | 181 (176-182) | 182 (181-182) | 264 (262-266) |
| Wide-area flow-table bytes for each new connection | 0 | 473 (466-475) | 934 (871-936) |
| Forwarders' CPU, s in 10 s | 5.2 (4.9-6.1) | 7.4 (7.4-8.5) | 7.7 (7.6-8.8) |
| Agents' CPU, s in 10 s | 6.7 (6.0-7.5) | 6.1 (6.1-7.2) | 6.3 (6.1-7.3) |
| New connections refused in a site loss, of 10,000 | 0 | 0 | 19 (12-20) |

All rows but the second are of the first drill. Without any wait, setup would take 60 ms on the even links; the lab's own hops add 4.
At this load a datagram seldom carries two records, so the bytes are mostly envelopes and the CPU is mostly wake-ups. These are not
capacity figures.

## What it showed

- **A fails whenever the table has changed.** Three new servers beside twelve broke about 11% of the moved connections, and one
  forwarder's crash broke 130 a run. With no change it breaks none, but it still hands the dead site's connections to other servers.
- **B is much better than its reputation.** The usual fear is that late copies orphan connections. Alone they do not, since the hash finds the
  same server again. It takes late copies *and* a changed table, and then B broke 3 connections in three runs, all younger than the 500 ms
  that the first promise allows. If survival were the only promise, B would nearly do, with no wait at connect.
- **B cannot keep "one backend".** When a young connection's entry and server die together, its next packet goes to another server. That
  happened once even with no lag, in the 20 ms that a copy is on its way, and 30 times with 300 ms of lag. The count follows arrivals times lag:
  at Kestrel's 1.5 million a second, 2,900 times our rate, those 10 a run would be about 29,000.
- **Neither resets in time.** About two thirds of the misses on the even links are silent clients, who wait until they next send. The rest
  talk, but their next try comes too late. This is the lack of probes rather than of rounds: B could probe from its copies, and would then miss only
  the clients whose entry never left. We did not build that. The product's slowest reset in the first drill took 1,364 ms.
- **Ours pays three ways.** It adds 22 ms to the median setup on 40 ms links and 82 ms on Kestrel's (see [the wait at connect](wait-at-connect.md)).
  It sends twice B's bytes. And it refuses a SYN that was voted to a host in the moments before that host was suspected, where the others
  hash the client's next SYN to a live one. Its CPU cannot be told from B's at this load.

We keep the round, because the second promise says *no* packet, and only an entry that is recorded before forwarding can give that.
