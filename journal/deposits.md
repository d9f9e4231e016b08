# Leaving a dead host's votes with an agent

## The problem

A rebuild takes each host's tuples from that host. A dead one cannot list them, and a resent SYN looks like a first one, so the rebuild waited until the
host was forgotten. In version 0.2.0, one host's death and a crash of all forwarders 3 s later refused every new connection for minutes. With three sites,
a site's loss and one forwarder's restart did the same: the drill that demanded this had 1,441 needless refusals in 12 s.

[An earlier look](one-witness.md#why-a-rebuild-still-waits-for-dead-hosts) found that lodging the votes elsewhere needs a bar in etcd, a new epoch for every shard and a copy from all witnesses.
That was a wrong guess. It tried to make one list of all the dead host's tuples, and a new home needs only **what its own seat gave**. A home has that already, and can make it final by itself: it stops granting that host.

## The design

1. When a host is suspect, each home sends its votes for the silent hosts to one agent of its own site, shard by shard. Nothing crosses the wide area, and etcd is not written.
2. That agent adds them to its list in a rebuild. The seat's next holder then skips those hosts.
3. When the host is heard again, the home withdraws the deposit, and grants that host nothing until the agent confirms.
4. The agent confirms only at an epoch that has reached the shard's minimum. The rebuild raised that, so a replaced holder stays bound.

The model has it as `DEPOSIT=1`. Without step 3 or 4, or with a holder in between, or from a home that has not all its votes, it finds a second backend.

| Option | Why not |
|---|---|
| Votes in a mapped file | It does not survive a reboot, and [costs every packet](planned-restart.md). |
| Two seats a site with three sites | It doubles a three-site fabric's table, and does nothing when all forwarders crash. |
| Hosts copy their holds to a partner all the time | The last round trip's SYNs are missing, and those are the ones that get resent. |
| A filter of 4 bytes a vote | A ninth of the bytes, but the new home could not probe the dead host's silent clients, and they would hang. |
| Only as many homes deposit as there are witnesses | Two fifths less work with six sites, but one of them that does not return leaves the others with too few sources. |
| Deposit at the verdict | That is 1.15 s after the death. At the suspicion it is done within 500 ms even on links of 350 ms. |
| Drop the emptying of seats, which deposits mostly replace | A site that returns while another's only forwarder is down has no deposit for its seat, and needs the whole home. |

None of these was built. The last column is reasoning.

## Cost

`scenarios/large/lost-connections.toml`, with the time taken inside the depositing function, on a busy machine. Each home had 300,000 votes, and 50,000 of them were the lost site's.

| | For each home | For each vote |
|---|--:|--:|
| With the catch-up's pages, which are hashed, sorted and measured | 16 ms | 0.33 µs |
| With pages that are only numbered, and a bit set to sift the hosts | 6.5 ms | 0.13 µs |

It is paced at a million votes a second, so it took about 60 ms, and at a sixteenth of that while the forwarder is behind. At 30 million connections and 200 forwarders a site,
a home has 25,000 such votes: about 3 ms and 1 MB, by extrapolation. The first version also went over all shards at every beat; it now does so only when something is due.

## What went wrong on the way

- **A round for a suspect host now gets no grants,** so it ran to its deadline where it used to be refused at the verdict. It now turns to another host at the verdict.
- **A late page could bring back a withdrawn deposit** after the agent's restart. An agent now takes no deposit that was sent before it started, by the fabric's clock.
- **A second crash broke the chain of holders.** A rebuild ends only at the dark site's verdict, and began only a second after the restart, in the hope that the dark site's seats would be filled.
  It now begins at once if that site's hosts are silent too, and a home passes a deposit on as soon as it has read it. Two crashes a second apart are survived.
- **Silent clients of shards that moved late were never probed,** since a home planned its probes once, for the seats that it had then. In one drill 17 of 50 waited for the end. A rebuilt shard now gets passes of its own.
- **A restarted forwarder may first read etcd after its own seating,** and then does not know who sat before it. Each seating names the one before, and the agent notes until which seating the depositor kept its seat.

## Emptied seats

With three sites, a site that was only cut off lost its votes when its seats were emptied and filled again. If another site died meanwhile, every shard had to rebuild. An empty seat gives no votes,
so the former holder is still a sole witness, also for itself. It now keeps its votes while the seat is empty.

## Results

New connections that were refused more than 3 s after the last fault, one run a seed:

| Scenario | Seeds | Refused |
|---|--:|--:|
| A host dies, and 3 s later all forwarders crash | 6 | 0 |
| Of three sites one dies, and 800 ms later another's forwarder restarts | 6 | 0 |
| A host dies, or a site of six or of three, and 500 ms later all forwarders crash | 1 each | 0 |
| A site's seats are emptied, and another site dies 100 ms later | 1 | 0 |
| A site with etcd's leader dies, all forwarders crash 500 ms later, and round trips take 250 ms | 1 | 59 |

In the last, etcd's election and the registration took 3 s of the 3.8. With all forwarders down half a second after a death, the dead host's clients were also reset late: after 2.1 to 3.3 s, and 5.2 s in the last run.

## What is forced

If the homes die with the host, before any deposit, nothing knows its tuples. A rebuild that skips it gives a resent SYN to a second server: `MUTANT=REBUILD_NO_WAIT DEPOSIT=1` shows that.
The same holds for a holder that dies between taking its seat and depositing, since nobody can tell whether it granted anything (`ANY_DEPOSITOR`).

Copying every home that is left does not help (`SURVIVORS_WILL_DO`).

One more case is left, though not forced: an agent that restarts unnoticed has no deposits until they are renewed, up to 5 s later. A keeper's death [was cured later](dark-site-and-a-second-fault.md#a-dead-keeper).
