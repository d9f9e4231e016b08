# Keeping hosts running while forwarders wait for etcd

A host stops for good after 90 s with no word from a monitor that most sites hear, unless it can take a lease in etcd. A forwarder that restarts without etcd was no monitor. So if most sites' forwarders restarted in an outage of etcd, every host stopped, although every player was being served. In the simulator, with etcd stopped and two of three sites' forwarders restarted, all 21 players were served after a minute and all were reset by 107 s.

## Options

| Option | Result |
|---|---|
| The forwarder keeps its id and membership on disk, and resumes as a monitor. | It helps only if the disk is kept. `forwarder.state_dir` is in `/run`, so a reboot is the common case, and it would still reset everybody. It is also unsafe with an older disk: a steward remembers that a site has read of a retirement, and the site may then forget it. |
| The startup forwarder sends reports, with what it has learnt from the agents. | Others would take the id that it borrows for a live home. They would send it rounds, and would never move its seats. |
| **Reprieves.** The host gathers words from a majority of the sites, each saying "a monitor here hears you" or "there is no monitor here". | Chosen. It keeps nothing, so the disk does not matter, and it changes nothing until a host has been out of touch for 10 s. |

The fence exists only because a steward may retire the host. A steward needs a majority in sight, and a site with no monitor is in nobody's sight. So any majority that a steward sees meets the host's in a site whose reports say that the host lives.

## What the model and the reading of it added

`spec/reprieve.pml` is safe with three and four sites. Each of these is a planted bug there, with a counter-example.

- **The words must hold at one time.** Otherwise sites could take turns at having no monitor. A word needs grounds that have held for 5 s, and counts for 2 s.
- **A forwarder that hears no monitor proves nothing,** since monitors send nothing to one that has been removed. A host of its site must say that it has no monitor either. The price is that a site with no hosts gives no reprieve.
- **The wait after an operator's retirement ran on with no quorum in sight,** once every site had been seen to know of it. It now begins again.

- **A removed forwarder that resumes is a monitor whose reports nobody reads.** So it grants only while a host of its own site pleads. That guard came before its model, which then showed that it is
  [not enough](bugs/past-quorum.md): the retired host's own plea satisfies it in that host's site.

The first draft asked for the witnesses, as a touch does. Two of four sites meet every majority of four, but not of five. A monitor would tell the host of the fifth, but a startup forwarder may have forgotten it. So it takes a majority.

A wrong guess: the first model let only one site change in each tick, and so found the rule on time needless.

## Bugs that longer outages brought out

A startup forwarder [resets a stuck client](bugs/stuck-clients.md) for whom it has had no route for 5.5 s. Two random runs showed that it may simply never have got a live host's list. In one its table was full, so fetched routes now pass the limit, as a rebuild's votes do. In the other it was never told the route, as happens if the sibling that fetches that shard is dead. It now asks every host for that tuple, 30 times, before it gives up.

In the third reboot of a test, a startup forwarder found all its paths broken for 13 s at a time. Its wall clock had been behind twice, and it had [skipped](bugs/outdated-numbers.md) to the very numbers that the second process had used. Those were not too old, so its peers dropped them as repeats and said nothing. Any dropped datagram of a startup forwarder now draws `Outdated`, with its channel. The sender skips only if that names a number which it has not used itself, so a copy made by the network moves nothing.

## Tests

`Reprieves.*` in the simulator, and `scenarios/long/restarts-without-etcd.toml` with real processes. In that drill etcd is killed, and then every forwarder, with its disk. With 0.5.1, all 300 connections were reset after 90 s. Now all 300 survive.

The random runs of the kinds `mixed`, `race` and `storm` now stop etcd and restart most forwarders in a fifth of the runs, and those of `long` in half. Their judge used to excuse a host that stopped while its site's forwarders were unregistered. It no longer does, if the host has a link to every site and a majority could speak for it.

## The guards are gone

Two guards asked a host of the forwarder's own site to plead too, so that a removed forwarder would give no reprieve. They were not enough, and they reset players: in seeds 300008064 and 300008338 the other sites' hosts
had died, so the last host got no majority and stopped. A fabric whose hosts are all in one site would have met that at every reboot without etcd. [Vouchers](bugs/past-quorum.md) replace both, and the judge no longer
excuses a site with no live host.

## A host that has missed the forwarders' ids

In `--seed 4064 --kind long` a host was cut off while the other sites' forwarders registered anew. Then etcd failed, and they all became startup forwarders. The host pleaded with the ids that it knew, which they
dropped, and they never heard of the host, so it stopped after 90 s.

| Option | Outcome |
|---|---|
| Read a plea that is addressed to a predecessor. | Not built. The host numbers its datagrams for each id, so they would have had to skip the check for replays. |
| **Drop it, and greet its sender.** | Chosen. The host learns the new id as it learns any, and no rule changes. It now tries three such forwarders in each site, where it tried three in all. |
