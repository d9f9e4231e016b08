# Changing the copies and the sites of a running fabric

The list of sites and the copies were fixed at founding. A fourth site could not join. With one of four closed for good, the next loss refused 60 of 60 new players.
[The model](../spec/panels/README.md) had the rules already. This entry is about building them, and [the manual](../docs/operate/sites.md) says how to use them. None of it is on a packet's path, so it is kept simple.

## Who does the steps

| Option | Why, or why not |
|---|---|
| The command drives each step | It must be resumed after a crash, and cannot see which homes are whole. |
| **The command writes the goal, and the stewards step toward it** | Chosen. They plan panels already. A crash needs no recovery, and an undo is another goal. |

One record, `common/sites`, has the names, the members, the roll and the copies. A fabric that has never changed has none, so 0.4.0's etcd needs no conversion.
That a roll is in force is written there too. Otherwise a steward that starts after a further loss could never learn it, and would retire no host again.

A site's id is its place in a list that only grows, since a restarted node needs its id before etcd answers. Other nodes learn of a longer list from reports, and so carry a new site's players without etcd.

## Where the code departs from the plan

| The plan | What was built | Why |
|---|---|---|
| A strike begins every voter's tenure anew. | The seating has the strike's date, and an earlier deposit does not count. | A home that hears of a new tenure from a peer, before etcd, takes itself for a new home. Under load most of a panel would do so at once. The model uses tenures only for deposits. |
| A vote moves in one write. | In a panel of three, a live site's vote moves by grow, empty and strike. | After a direct move only two witnesses are left, and one loss closed the shard for 190 to 290 s. Now a loss at any step refuses nobody 3 s later. A move costs five copies of the shard in place of two. |
| A dark site's seats are struck after 10 s if no site can take them. | They stay until it leaves the roll. | The roll's majority would not fall, so nothing is gained, and every home would copy two tables just after the storm. |
| The whole home as a sole witness is deleted. | It stays. | It keeps a three-site fabric open through a restart beside a dark site, with one write to etcd fewer. |
| A site rejoins the roll after a minute. | It joins once it is heard and seated. | It cannot flap, since leaving takes ten minutes or a retirement. Until it joins, its routes are a last resort. |

## What the simulator found

Its scripts all passed at the first run. Random changes amid faults did not, and the first four rows show only in a panel of one or two, or beside a site off the roll.

| Find | Cause | Fix |
|---|---|---|
| 3 of about 300 runs never ended. | A home with votes for two hosts denies each for the other. The round switched between them at the pace of a round trip, which is nil to its own home. | It switches on its own home's word alone once a ballot. |
| 4 of about 1,000 rough runs never recovered. | A panel of two with one seat emptied has no quorum to adopt a rebuild. | The leaving site takes its vote back until the other has caught up. |
| A leaving site's forwarder could not restart, though the roll still needed it. | Reading, after the last find | Its nodes may register until it is off the roll. |
| A UDP flow was reset 1.1 s into a cut. | Counts of sites had been narrowed to the roll, also the count of lost sites. A host off the roll then looked like one that died alone. | That count is of all sites. |
| Resets took 2.3 s if a site was added 0.9 s after a loss. | The verdict then needed the new site, which had yet to listen for a second. | The roll waits 2 s after a failure, and for that second. |

A planted bug, a strike before any home is whole, gave no wrong answer in 400 random races, so it is not among the simulator's mutants. A script fails with it, and others fail if a deposit outlives a strike or a site off the roll gives touch.

## Three sites that lag etcd

With three copies, a drill had a reset at 2.3 s and refusals in the calm. My first guess was that a lagging heir may not grant. That is true, and costs nothing while the other two voters answer.

- The late reset: both live voters knew the dead host only from its votes, and the prober looked only at the membership. It now looks at such peers too.
- Refused UDP flows: the heir's source had an older epoch, and dropped the request. The heir asks again only when all of a source's pages have stopped, and other shards' kept coming for over a second. It now asks again when the source says so.
- Refused reuses of a rebooted host's tuples: only etcd proves that the host has stopped. That is a known issue.

## Sixteen sites

The aim was 1.3 times the CPU of six sites. Three pairs of runs gave 1.30, 1.38 and 1.63, so it is missed; the manual has the figures.
By count, five copies need 37 messages for a connection where six need 43. The likely cost is datagrams: a forwarder spreads the same messages over 15 peers in place of 5. That was not profiled.
