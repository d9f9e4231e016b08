# When every forwarder is killed, again

## The problem

[The census](census.md) missed in 14 of 16 drills that killed every forwarder. [The recall](recovery.md) had been tuned on even links,
and with one restart time. So 32 drills were run: four kinds of topology, two seeds, and restarts after 0, 100, 300 and 500 ms.
Each had about 2,400 open connections and 220 new a second. Ten missed.

A log of each forwarder's steps gave this timeline, in ms from the process's first line. It is one run for each kind of link.

| Step | 40 ms links | Kestrel's links: etcd's leader | ... the farthest sites |
|---|--:|--:|--:|
| Registered, with a membership | 50 to 175 | 100 | 330 and 450 |
| First route announced | 100 to 180 | 170 | 330 and 450 |
| Routes recalled | 190 to 270 | 410 | 690 and 800 |
| The last seating seen | 280 to 330 | 610 | 710 and 660 |
| Rebuilt | 470 to 520 | 1,210 | 1,410 and 1,380 |

The router takes its own time after the announcement. Every resend that fell into those first 100 to 170 ms cost a back-off, and every second SYN its deadline.

## What changed

| Cause | Change |
|---|---|
| No route until two sites had registered | **The waiting room.** A forwarder announces a last resort from its start. It keeps what comes, and refuses a SYN at its deadline. If etcd has not answered in 4 s, it withdraws. |
| The recall took a round trip after the registration | **The reminder.** Agents see the registrations too, and list the routes unasked. The forwarder still asks, for what is lost and for older agents. |
| Only a seated forwarder was asked for a route, and each new epoch began a lookup again | A replaced holder's successor is asked, and answers from its recalled routes. That answer is only a hint. |
| A new home asked the three nearest homes, then the other two, then the hosts | The view says who is behind, so all are asked at once. |
| A site was seated twice, since one forwarder wrote before its sibling had registered | It waits for its siblings, 150 ms at most. |
| A write that was bound to fail held up the next one for 320 ms | A steward sends one urgent write for each seating. |
| A new UDP flow whose lookup had waited for the rebuild was left to its next try, which was its third | Such a wait counts as trouble, so it is refused. |

## Results

One run each, three at a time on eight cores. Between the columns the checker also grew stricter: it now excuses the first 30 ms after a restart, and not 100.

| | Before | After |
|---|--:|--:|
| Drills that held, of 32 | 22 | 29 |
| Late connections in them | 65 | 11 |
| Late answers | 36 | 3 |
| Refused attempts in a drill on Kestrel's links | 132 to 371 | 63 to 113 |

The "after" column lacks the successor's answer to other sites, which came last. In eight drills on Kestrel's links,
with restarts of 300 and 500 ms, it took the late connections from 31 to 11. With everything in, the same 32 drills ran once more:
27 held, with 6 late connections and 4 late answers, and Kestrel's links refused 68 to 107. No drill missed more than four.

## Options not taken

- *Run as the predecessor until etcd answers.* Open connections would then outlast an election. But that forwarder must never vote or catch up under the
  old id, and must hand its routes and waiting packets to the new one while its siblings do the same. It was not built.
- *Read the membership in the registering write.* It saves a round trip, but only at a site with no etcd member. Most of the late connections that are left on Kestrel's links
  enter at that site, so this is the next step.
- *Prefer the route as soon as the recall begins,* so that ready sites draw the players from the waiting rooms. In 12 drills on Kestrel's links, late connections went
  from 12 to 7, late answers from 7 to 14, and drills that held from 7 to 4. Where one site's membership lagged, late connections went from 7 to 1. One run each, and no clear gain.
- *Load faster.* The program takes about 20 ms of processor time to start, nine tenths of it in the dynamic loader and the kernel.
- *Let a cut-off pair of sites probe the others' clients.* That would reset the silent clients of a site that dies in the first 200 ms of an even split.
  But in a real 2|4 split it would probe two thirds of all clients for 12 s, and load the side that still works.

## Wrong guesses

- "Announcing sooner only narrows the hole", said [the first entry](recovery.md). It does, and that was most of the misses on even links.
- "The early route can only help." Alone, it made Kestrel's links worse: 3 and 4 late with a restart of 100 ms, where there had been 0 and 1. Players now reached
  the far sites, which were the last to be ready, and not the near ones. The reminder made up for it.
- Independent drill 60251001 seemed to have got worse since the release. It kills etcd's leader 590 ms before the forwarders, so it measures an election, whose length is random.
  Two runs of one program had 5 and 259 late answers. With the waiting room, three runs had 0, 2 and 0, and 0 to 165 late connections.

## What is left

- **No forwarder serves until etcd has a leader.** If the leader dies with them, as in a drill that darkens a site at that moment, 16 to 1,300 of 2,400 connections are late.
  TCP attempts are refused in time. The dark site's silent clients are never reset, since nobody is left who knows them.
- On Kestrel's links a restart of 500 ms still leaves a few connections late, and a few new UDP flows refused up to 250 ms late.
- A site whose membership lags keeps its players in the waiting room until another site has its first view: 7 and 14 late connections in two runs.
- Five such drills that restarted at once on eight cores had up to 245 late connections each.
- With three sites, a crash close to a site's death still refuses new connections until its hosts are forgotten. See [one witness](one-witness.md).
