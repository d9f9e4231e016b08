# The independent check of 0.6.0

Somebody who had written none of the product recorded what clients sent and got, and what servers were handed, while nodes failed under load. The
faults were aimed at the places where two of 0.6.0's features meet, or one meets a restart.

    tests/independent/run-meetings FOLDER --seed 9

That is seven trials on Linux's sockets and six drills in slow motion, and takes 11 minutes on three cores. It exits with 1 today, for the late connections below.
The loads are small: 500 to 1,100 open connections, and 50 to 250 new ones a second. A capture at each host sees the first packet of every 5-tuple, SYNs too.

**The last whole run** was on c89e1c98: 55,593 attempts, 18,364 of them on real sockets, where servers got 420,726 lines.
All runs together, from 54476949 on, were 82, with 371,198 attempts.

One change of the product followed, d552daea, to the wait of `reset_after_ms`. Only four runs were repeated on it, with seed 11: `patience`, `patient`,
`move_and_loss` and `studios`. All held, with 14,216 attempts.

## The four promises, in the last whole run

| Promise | Result | Evidence |
|---|---|---|
| 1. Connections survive | **Broken in its second of delay.** None was reset or hung. | 47,494 had a live server, and 17,569 of those met a fault or a move. No byte was wrong. 91 were late, by up to 2.1 s. |
| 2. One server | **Held** | No packet at a second server, and no datagram twice. |
| 3. A reset within 2 s | **Held** | 2,052 lost their server, silent clients among them. The last reset took 1.81 s. With `reset_after_ms` of 5 and 6 s, it took 5.17 and 6.15 s. |
| 4. An answer within 2 s | **Held through one fault,** and broken beyond | The slowest took 1.84 s. With `reset_after_ms`, outages of 3 to 4.5 s held some for 3.4 s, as the guarantees allow. After every forwarder had rebooted without etcd, 85 new UDP flows waited for etcd, up to 11.7 s. |

| Late | Worst | When | Listed as |
|--:|--:|---|---|
| 59 | 2.1 s | Far clients lost their site, and their host's agent was killed 0.3 s later. | Overlapping faults, and `agents-own-start` |
| 31 | 1.5 s | With etcd down, their agent restarted, and later every forwarder did. | `host-unknown-after-reboots` |
| 1 | About 1.05 s | A site was lost while etcd was down. Untraced. | `untraced-misses` |

The script leaves 89 of these unjudged, since the machine's lock on changes of the network was taken near them. Those waits were of 0.2 s at most, and the
first two kinds also came with no such wait, so all count here. One run earlier, on c859cba2, a far TCP client was 1.15 s late through a site's loss alone
(`young-far-connections`). Another 380 waited out outages of 3 to 4.5 s under `reset_after_ms`, and went on. No core stalled for over 33 ms.

## The other promises

The subjects are those of [the list](../docs/internals/promises.md).

| Subject | Result | Evidence |
|---|---|---|
| Regions: `networks apply` | Held | Moves met a site's loss, a killed command, restarts, a forwarder with no ledger, and etcd's death. No calm move reset or refused anybody. In one drill of 350 s, a move waited out a site's loss and return, and ended. |
| `networks learn` | Held | It found just the players' networks, kept the file's others, and refused beside a dark site. `--trust-udp` was not tried. |
| `changes` | Held | Each map is listed once. A dry run, a bad file and a repeat are not. Authors were not checked. |
| A longer wait | Held | A cut with an agent's restart inside it, a pause and an agent's absence reset nobody. After a pause, one or two quiet TCP clients of about 50 waited 3 s more, in two runs. |
| Handshakes and FINs in the kernel | Held | 3,890 attempts through three agents' restarts and six runs of `flowfabric handover`. TCP ended by either side's FIN or the server's RST, and reused its 5-tuples. |
| The shut window | Held | No client hung at the agent that was killed, or at the one that handed over. The counter does not tell a shut window from a question, so how many were shut is unknown. |
| etcd: resuming | Held, bar the 31 above | New players got in after every forwarder's restart, and a site's loss was then handled in time. |
| Claims, and a service's token | Held | All 11,784 lines to a claimed port reached its owner. Another service's token could not claim or release, also after a restart and a rename. |
| Consoles that name other servers | Held | 60 consoles sent 15,720 datagrams through restarts, a cut and a loss, and none reached a second server. On 54476949, which let them change matches, the same check flagged 58. |
| `why` | Held | It named the dead host for 50 of 50 reset players, and had nothing on 50 unharmed ones. Other causes and the flow log were not checked. |
| B5, B6, returns | Held | New and young connections are in every run. A site came back with an empty disk, and another was lost. |
| Services, phones, `top` | Held, on an earlier build | `run-crowds` with 700 players, once. Two connections were 1.01 and 1.07 s late, while BIRD was stalling; nothing watched the lock there. |
| B7, splits, drains, clocks | Only in passing | They are among the random faults of 13 drills, which are judged for wrong answers and hangs. |
| B8, B9, overload, floods, limits, lossy links, slow routers, changes of sites, replies by forwarder, containers, pods, security, upgrades, files | **Not checked** here | |

## What it found

**A wrong reset, since fixed.** With etcd down, an agent restarted. Any time later every forwarder rebooted, and 8.6 s after that the host's TCP players
were reset: 256 in one drill. 0.5.1 does the same. The known issue had said that the two restarts must overlap. A startup forwarder left a host that had
not read etcd out of its roster. Since 67eda667 the same drill has reset nobody, in six runs. Players who come in at other sites now hang until etcd is back.

**`slowed-etcd-elects-nobody`,** a bug of the drill's. All five members stood for election at the same instants, for 19 terms. That they seed their time-outs
from one slowed clock is inferred.

**Four sentences of the manual** were too flat, and were changed: on the 403 for another service's token, on how soon players go on after an outage, on
TCP during an agent's restart, and on the names of a move's stages.

## The check's own mistakes

- The first runs behind BGP had resets of 5.6 and 7.8 s with no stall of any core. BIRD was not answering, while other labs held the network's lock for seconds.
  The script has watched that lock since. The same trials were in time behind the simulated router, and behind BGP later.
- That watcher is too lenient: any wait of 0.1 s near a miss leaves it unjudged. It hid the pause of 1.2 s without etcd on real sockets, which a drill then showed.
- At a fixed half speed, one drill on shared cores had 262 late and 512 refused as busy. With `--slow auto` the same seed held, so the drills use that.
- A client that asked for an RST with echoes still on their way lost them, which looked like wrong bytes. It now waits for them.
- In the last whole run, `without_etcd` failed its check that every newcomer ends in order. One was still playing 2 s later, when its server's site was lost. That check is still too strict.

## The promises that are new in 0.6.0

This list is model-labelled, from the manual. Paths are relative to `docs/`.

| Source | Promise | Check |
|---|---|---|
| operate/regions.md | With a map, P1 to P6 hold and a wrong entry costs only time. A player waits at connect only for its region. | Drill with `mapped_wrongly` |
| operate/regions.md | `networks apply` resets and refuses nobody. The move outlives its command. If etcd, a site or a node fails, it waits at its stage, and all promises hold. It refuses a bad file, and a table over half full. | Fail in each stage |
| operate/regions.md | `networks learn` changes nothing, counts only finished TCP handshakes unless `--trust-udp`, keeps the file's other networks, and refuses while a site is dark, drained or takes no players. | Learn under load |
| operate/studios.md | `changes` lists each command that changed the fabric in etcd, with its author; the last 1,000. | Apply, repeat, dry run |
| concepts/failures.md | With `reset_after_ms` (to 30 s), players outlast an outage of their host or site of that length. A dead host's are reset within a second more. New players avoid a silent host after 0.2 s. | Cut, pause, lose |
| internals/kernel-path.md | Handshakes' last ACKs, FINs and servers' RSTs pass a host's kernel, and are right across its agent's restart or handover. Most open TCP connections go on while the agent is away. | Churn and restart |
| internals/tcp.md | A far client's window is shut once, for up to 850 ms. The next agent opens it after a restart or a handover. | Kill the agent in a loss |
| operate/studios.md | A service's claim token claims, releases and gets ids for that service alone, also after a rename. `service apply --only` leaves the others, and `--dry-run` writes nothing. | Each token and path |
| operate/runbook.md, operate/monitor.md | `why` gives the time, cause and host of resets, refusals, crashed servers, releases and limits, also with the read token alone. The flow log has a line for each, and delays no packet. | Compare with clients |
| games/claims.md | A target has one claimant, unless all say `shared`. A draining backend answers new claims with 503, and renews the others. | Lab |
| concepts/guarantees.md | `flowfabric_can_lose_site{site}` is 1 if `status` would say that the site can be lost. | Cut a site |
| reference/drill.md | `--slow` slows nodes, etcd and players alike, and gives no node more than one core. | Overload in slow motion |
| internals/recovery.md | A forwarder resumes only with a whole, current ledger, bookmark and copy. It exits when etcd shows that it was replaced. | Damage each |
