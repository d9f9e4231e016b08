# Twenty thousand fresh seeds for 0.6.0

**None had a second server, a wrong byte, a doubled or stray packet, or a hung connection.** 56 had a wrong reset, and each of those has a known cause.

    flowfabric simulate --seed 500000001 --runs 50

That was the first of 400 batches, which covered seeds 500000001 to 500020000: 2,698,380 connections and 209 hours of virtual time. A seed draws its own maps, moves,
`reset_after_ms` and server ids, but turns no shortcut off. So every fifth batch, 4,000 seeds in all, also had `--without drawn`.

Fixes landed while they ran, and the batches moved to each new build. So **only 850 seeds ran on the last one.**

| Build | What it added | Seeds |
|---|---|--:|
| 018ee705 | The change of matches is out, and the judge is strict again. | 4,700 |
| baf02cb9 | Each cause in the log of endings, which changes no run | 2,200 |
| 08822f89 | [The roster has hosts that restarted without etcd.](bugs/unheard-hosts.md) | 8,650 |
| c859cba2 | No early error in a split; a grace outlasts lost votes. | 3,600 |
| c89e1c98 | It does so too if the homes name only a dead host. | 850 |

## By outcome

Each run is counted once, on the build that it ran on.

| Outcome | Runs |
|---|--:|
| No finding | 19,660 |
| Only deadlines that fail no run: under overlapping faults, or without a shortcut that they need | 258 |
| A wrong UDP reset that the judge knows: one site alone is cut off | 46 |
| A wrong TCP reset that it knows: two visits to a cut-off site | 3 |
| A late reset that it knows: a sparse client across a split | 15 |
| Another wrong reset | 7 |
| A refusal in a calm | 8 |
| A late answer under one fault | 2 |
| No recovery within 10 s | 1 |

We read the traces of the last 18 runs. For the 64 before them we took the judge's word. The 258 were not traced.

## The seven other wrong resets

| Seed | Cause | Now |
|---|---|---|
| 500011190, 500012660 | With `reset_after_ms`, homes that had lost their votes rebuilt without a silent host, and named nobody. Its clients were reset within the grace. | Fixed in c859cba2. Both pass. |
| 500013613 | The same, but a home still named a retired host of the tuple. | Fixed in c89e1c98. It passes. |
| 500001123 | Two sites were cut off together, and a late datagram of one of their flows came to the majority. | The error no longer comes early. The rest is the known issue `udp-visit-across-a-split`. |
| 500016153 | One site alone was cut off, and its UDP flow got an error after 1.8 s. | A stated limit. The judge did not recognise it, probably since that site had been removed. |
| 500007693 | A site was cut off for 2.1 s, and a connection opened there 1.1 s into that. The router moved it, and it was reset with the site's others. | A stated limit: its host was cut off for over 1 s. The judge counts from the opening. |
| 500012965 | A site was cut off for 2.9 s, with a `reset_after_ms` of 1.9 s, and the split had become even. A client was reset 1.1 s after it came to the other side. | The same limit. The judge counts from the client's move. |

The judge was left as it is, so the last four of these seeds still fail.

## The rest

| Seed | Cause |
|---|---|
| 500000917, 500001801, 500007413, 500012118, 500016115 | A client with a server id was refused within 0.6 s of its site's return. We infer that it named the new host, as the trace shows for 500001801. This is the new known issue `id-of-a-returning-site`. |
| 500002771, 500009139 | The same, but that host's agent had not yet started. The simulator's matchmaker reads ids from etcd, where a real one has them from the agent. |
| 500011560 | A new UDP flow was refused as `busy` 2.3 s after a flood of datagrams at its site. We infer `udp-strangers-in-a-flood`. |
| 500007567 | After many brief cuts a site was preferred again only after 11.4 s. We infer `lossy-site-returns-late`. |
| 500014852 | A site's table messages lagged by 1.1 s, and two rounds for one SYN collided. Its refusal came after 2,017 ms. |
| 500017172 | A UDP flow with an id waited out an even split, and opened 0.14 s after its end. The guarantees allow that wait. We did not find why the judge counts it. |

Before these, 1,225 seeds from 510000001 up had one wrong reset that the judge did not know. Seed 510001733, with `--without drawn`, met the roster's bug, and passes since its fix.

## Twenty thousand more, on the final code

Seeds 520000001 to 520020000 ran on d552daea, the last change of the product, with every shortcut on. **None had a second server or a hung connection.**

| Outcome | Runs |
|---|--:|
| No finding | 19,656 |
| Only deadlines that fail no run, not traced | 252 |
| A wrong reset that the judge knows: UDP at a cut-off site; TCP that visits one twice | 51; 2 |
| A late reset, late answer or refusal that it knows | 17; 2; 2 |
| Another wrong reset | 4 |
| A storm of messages | 1 |
| A late answer, calm refusal or late datagram that it does not know, not traced | 8; 4; 1 |

| Seed | Cause |
|---|---|
| 520010352 | The host's site had been cut off for 1.25 s, which is a stated limit. |
| 520005054, 520007570, 520019525 | A forwarder that did not hear the server's site refused a port's last session, and the error met its next. In the third that site was giving up its seats; why it stayed unheard was not traced. This is the new known issue `last-sessions-error`. No fix was tried. |
| 520017461 | A forwarder without etcd sent 1.5 million `Admit`s, each at once after the last one's `Rejected`. Why its ballot never rose was not traced. This is the new known issue `admits-without-a-pause`. |

The thirteen that were not traced are 520003426, 520003848, 520004040, 520008273, 520008610, 520011756, 520014493 and 520016915 (late answers, of up to 3.2 s),
520001051, 520003692, 520017294 and 520018555 (refusals), and 520017314.
