# A forwarder resumes without etcd

[Reprieves](reprieves.md) keep the hosts running while forwarders wait for etcd. But those forwarders still cast no votes and give no verdicts. If all of them restarted in an outage, every new player was refused until etcd was back, and a dead host's silent and UDP players were never told.

## Options

| Option | Result |
|---|---|
| Resume as a monitor only. | A dead host's silent clients are found by the homes' votes, so it would have had to load the ledger and answer lookups anyway. Granting adds only the deposits. |
| Resume at every restart, as the agent does. | It would also spare the ordinary restart its two writes and its catch-up. Not tried: a changed file would be found wrong only after the forwarder had begun to serve, and every drill of a crash would take a new path. |
| Resume with a blank ledger, and catch up in the same seats. | Unsafe. The last process's grants may still win a round that the copy has missed (`RESUMES_BY_CATCHING_UP` in the model). |
| Resume, and register anew when etcd is back. | Every forwarder would change its id at one moment, so etcd's return would cost a rebuild. |
| **Wait 1 s for etcd, then resume with the same id and seats, and keep them.** | Chosen. To the others it is a pause, which the rules already allow for. A restart with etcd is as it was. |

The second is also the longest that a bar lasts, so none need be saved.

## What a pause keeps and a crash loses

| State | Why it matters | Now |
|---|---|---|
| The newest epoch, also from a peer | A home that has been copied must not grant in the older seats (`RESUMES_AT_OLDER_EPOCH`). | The bookmark has it. An older membership allows no resumption. |
| Deposits | A deposit that misses a vote misleads the next rebuild (`RESUMES_WITHOUT_DEPOSIT`). An orderly stop deposits everything, so refusing to resume after one would have missed the usual restart. | The bookmark names up to two keepers for each shard. |
| Ids of rounds and lookups | A late grant would count for another round. | Each life begins 2^40 higher. |
| Replay windows | A relayed datagram could be played again. | The bookmark has the agent's kind of marks, for 2,000 forwarders. |
| The tenure of a home that had succeeded itself | Its ledger seemed to have given no vote in the new tenure. | It is noted at once, and the chain is dated anew in its turn. |

Writing the whole membership ahead of each use would have put megabytes between a reseating and its forwarder. So the copy lags, and only two numbers are written ahead. A crash within 100 ms of a change, together with etcd's, falls back on the startup forwarder.

## What stays

The startup forwarder, and its resets of stuck clients, are still all that a rebooted forwarder has. So nothing of it could go, and the known issues `host-fails-without-etcd` and `restarts-without-etcd` are narrowed to that case.

A forwarder that has sent its registration does not resume, since the write may yet be applied. That is so for about a second after the death of etcd's leader.

## Results

`scenarios/long/resume-without-etcd.toml` kills etcd, restarts every forwarder, and 6 s later kills a host. Each column is one run with real processes, on a crowded machine. The second was in slow motion.

| | 0.5.1 | Resuming |
|---|--:|--:|
| New connections refused | 691 | 12 |
| Of those, in a calm | 357 | 0 |
| Clients that were blackholed | 80 | 0 |
| Slowest reset | 12.1 s | 1.15 s |

The simulator's runs that restart forwarders without etcd now let them resume, lose their ledgers, or find an older copy of etcd. About 1,700 such runs and others of the kinds `mixed`, `race` and `long` had no second server. None of their three wrong resets involved a resumed forwarder.

## What failed

- The first draft let a resumed forwarder meet etcd as a new node does. It then only waited beside a restored etcd, and never marked it, so `etcd rebuild` had nothing to go by. It now follows etcd from its saved copy, as if its watch had broken.
- A forwarder that was removed while it was dead resumes too, since nobody tells it. To demand that somebody speaks to it first would have left a fabric whose nodes all restart at once with no cure. At first its route stayed a last resort, so beside rebooted forwarders it drew players and reset them. Withdrawing until it had heard any node was not enough: its reports drew the startup forwarders' answers. It now sends views to hosts alone, and has no route, until a beat, report or view has come.
- Two such forwarders gave a retired host reprieves. A monitor now gives one only while a host of its own site pleads too, at the price of a site whose hosts are all dead. Removed forwarders that know each other and make a quorum still keep a retired host in touch, as they do if they never stopped. They look like a fabric that has lost etcd and its other sites, so that is a known issue.
