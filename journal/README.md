<!-- scripts/write-journal-index makes this page from topics.toml. Edit that. -->
# The journal

An entry records a decision: the problem, the options and their figures, wrong guesses, and the choice.
Entries are not kept up to date, so read the manual for what the product does today.
The number after an entry is the project's version when it was written.

Start with [the key decisions](#the-key-decisions). [The entries by topic](#entries-by-topic) and
[the reports of bugs](#reports-of-bugs) are for look-up.
The [changed tests](test-changes-0.5/) and [reviews](reviews-0.5/) of 0.5.0 have folders of their own.

## The key decisions

1. [Record the flow in a majority before the server sees it](protocol.md) (0.1.0). A quorum of sites records each connection's host before any server sees a packet, which costs a wait at connect and leaves nothing to guess when a site dies.
2. [The two usual designs, built and drilled beside ours](usual-designs.md) (0.1.0). Hashing on a miss, and copying entries after forwarding, were both built and drilled, and both misrouted packets where the quorum misrouted none.
3. [Panels: a few sites vote on each shard](panels.md) (0.5.0). A few sites may vote on each shard in place of all, which shortens the wait at connect, and a dark site's votes move to another.
4. [Choosing the server](choosing-the-server.md) (0.3.0). Votes make any choice of host safe, so nearest placement, address affinity and claimed ports are only policy.
5. [A moved packet is checked next to its host](moved-packets.md) (0.3.0). A packet that comes to a new forwarder is checked in its host's own site, so it crosses the wide area once and is never delivered on a guess.
6. [When to nudge](nudge.md) (0.1.0). ICMP errors that start late make a stalled TCP sender resend in time, where early ones missed the deadline on long links.
7. [Who is alive, without etcd](liveness.md) (0.1.0). Three monitors in each site report who is alive, since an election in etcd can outlast the 2 s in which a reset is due.
8. [Resetting the right clients, in time](resets.md) (0.1.0). A failing host's silent clients are probed at the first doubt, and their resets are held until the verdict.
9. [Ending a connection only on a proof](ending-on-proof.md) (0.3.0). One function decides whether to end a connection, and it waits unless it has a named proof.
10. [A UDP flow that is cut off gets no error](no-guess-in-a-split.md) (0.5.0). A UDP flow that a split cuts off waits, since an ICMP error names only the tuple and could end a flow that the other side serves.
11. [A UDP flow ends after 300 s, whatever its client does](udp-flows-end.md) (0.6.0). A flow ends once its server has neither heard nor answered it for 300 s, which replaced five mechanisms that kept flows for ever.
12. [A ledger that outlives the forwarder](ledger.md) (0.4.0). A forwarder writes each vote to a mapped file before sending it, so a dead host's connections are still known after every forwarder has crashed ([the file's layout has changed since](ledger-ring-and-buckets.md)).
13. [Membership in etcd](membership-in-etcd.md) (0.1.0). etcd gives one order to who is registered, seated and retired, with revisions as ids and no leases.
14. [A forwarder resumes without etcd](resumption.md) (0.6.0). A forwarder that restarts with its ledger and finds no etcd keeps its id and seats, so that to the others it has only paused.
15. [Planned restarts](planned-restart.md) (0.1.0). A second process gets ready beside the first and takes its sockets, state and id, so a planned restart is only a short pause.
16. [A flood defence that no middlebox can misread](syn-floods.md) (0.3.0). In a flood a first SYN may get no answer, and its repeat is the proof of a real client, because SYN cookies reset clients that they had told were connected.
17. [Lanes](lanes.md) (0.3.0). Each forwarder gives new connections to its own slice of the hosts, so that datagrams do not grow as forwarders times hosts.
18. [Open connections in the kernel](open-connections-in-the-kernel.md) (0.3.0). The kernel carries only calm open connections, from a cache that user space fills and may empty at any time.
19. [A simulator that can find something](simulator.md) (0.1.0). The product's own state machines run in virtual time from a seed, and planted bugs showed which faults the random runs lacked.
20. [Rules and shortcuts](rules-and-shortcuts.md) (0.6.0). Each mechanism that only saves time or refusals has a switch for tests, which shows what it gains and that no answer rests on it.

Entries from before 0.5.0 use these names:

| Then | Now |
|---|---|
| `Post` | `Transport` |
| `Bookkeeper` | `VoteLog` |
| `Allowance` | `TokenBucket` |
| `Sounding` | `MtuProbe` |
| `carry` | `serialize` |
| caretaker | startup forwarder |

## Entries by topic

### Opening a connection

- [Record the flow in a majority before the server sees it](protocol.md) (0.1.0)
- [Answering every SYN in time](answers-in-time.md) (0.1.0)
- [Clients that keep their port](fixed-ports.md) (0.3.0)
- [Making the Spin model small enough to run on every commit](model.md) (0.1.0)
- [Panels: a few sites vote on each shard](panels.md) (0.5.0)
- [Thirty-two sites](thirty-two-sites.md) (0.6.0)
- [A map of networks](network-map.md) (0.6.0)
- [Moving networks in a running fabric](moving-networks.md) (0.6.0)
- [The two usual designs, built and drilled beside ours](usual-designs.md) (0.1.0)
- [The wait at connect](wait-at-connect.md) (0.1.0)
- [A client that meets a full accept queue twice is refused](full-accept-queue.md) (0.5.1)

### Choosing a server

- [Choosing the server](choosing-the-server.md) (0.3.0)
- [Choosing hosts and seating shards](hashing.md) (0.1.0)
- [A datagram names its server](server-ids.md) (0.5.0)
- [An address's first choice is told to all its homes](shared-choices.md) (0.6.0)

### Carrying connections through a site's loss

- [A moved packet is checked next to its host](moved-packets.md) (0.3.0)
- [Late connections: the timer moves into the hold](late-connections.md) (0.5.0)
- [Why young connections are late on long links](loss-probes.md) (0.3.0)
- [One shut window, and a SACK from the client's new site](one-shut-window.md) (0.6.0)
- [Far clients are guarded from a site's silence on](guards-from-silence.md) (0.6.0)
- [When to nudge](nudge.md) (0.1.0)
- [The nudge on long links](nudge-on-long-links.md) (0.1.0)
- [What a slow handshake costs later](slow-handshakes.md) (0.3.0)
- [Doubting a stale route](stale-routes.md) (0.2.0)

### Resetting a dead host's clients

- [A longer wait for resets](longer-grace.md) (0.6.0)
- [Resetting the right clients, in time](resets.md) (0.1.0)
- [Three conclusions that rested on an absence](absence-is-no-evidence.md) (0.5.0)
- [A storm that does not feed itself](bounded-storm.md) (0.5.0)
- [A cheaper storm](cheaper-storm.md) (0.6.0)
- [Newcomers in the storm](newcomers-in-the-storm.md) (0.6.0)
- [Votes that no longer turn players away](dead-hosts-tuples.md) (0.3.0)
- [Leaving a dead host's votes with an agent](deposits.md) (0.3.0)
- [Ending a connection only on a proof](ending-on-proof.md) (0.3.0)
- [Wrong resets that a deadline forces](forced-resets.md) (0.3.0)
- [A probe that harms nobody](harmless-probes.md) (0.3.0)
- [Crashes in quick succession lost a dead host's deposits](heirs.md) (0.4.0)
- [A host is not forgotten while its UDP clients send](lapsed-hosts.md) (0.5.0), superseded by [A UDP flow ends after 300 s, whatever its client does](udp-flows-end.md)
- [Late resets that are left](late-resets-left.md) (0.4.0)
- [The storm after a site's loss, and slow routers](lighter-storm.md) (0.5.0)
- [What a lost connection costs](lost-connections.md) (0.3.0), superseded by [The storm after a site's loss, and slow routers](lighter-storm.md)
- [Clients that an ingress cannot see](unseen-clients.md) (0.3.0)
- [Why a dead host is waited for](waiting-for-dead-hosts.md) (0.1.0)

### UDP flows

- [A console changes matches](changing-matches.md) (0.6.0)
- [Telling UDP games that their server is gone](udp-games.md) (0.3.0)
- [An error answers a packet, and no stay is assumed](answering-a-packet.md) (0.3.0)
- [A bar before a UDP flow's refusal](bars.md) (0.2.0)
- [A datagram arrives once, by its name](named-datagrams.md) (0.5.0)
- [One way to refuse a UDP flow](one-way-to-refuse.md) (0.1.0)
- [A UDP flow keeps its order across the kernel and user space](order-across-paths.md) (0.5.0)
- [The host sends a UDP flow's refusal](the-host-refuses.md) (0.2.0)
- [A UDP flow ends after 300 s, whatever its client does](udp-flows-end.md) (0.6.0)
- [A restart takes nothing from a UDP flow's 300 s](idle-time-across-a-restart.md) (0.6.0)

### Splits and overlapping faults

- [Wrong resets that stay](wrong-resets-left.md) (0.6.1)
- [A UDP flow that is cut off gets no error](no-guess-in-a-split.md) (0.5.0)
- [A dark site, and then a second fault](dark-site-and-a-second-fault.md) (0.3.0)
- [Even splits](even-split.md) (0.1.0)
- [Resets when faults overlap](overlapping-faults.md) (0.1.0)
- [A site loss beside another fault, traced](overlaps-traced.md) (0.2.0)
- [Answering a new UDP flow that meets a cut](second-tries.md) (0.3.0)
- [A stay rests on what the client's packets show](seen-stays.md) (0.3.0), superseded by [A UDP flow that is cut off gets no error](no-guess-in-a-split.md)
- [A site that has sent its clients away knows that they may have left](sent-away.md) (0.4.0)
- [A cut-off site that serves its own players](short-cuts.md) (0.5.0)
- [A site waits before it takes its players back](return-after-a-cut.md) (0.6.0)
- [Two faults at once](two-faults.md) (0.1.0)
- [Trying to keep a lone site's hosts running](fence-without-a-clock.md) (0.5.1)
- [Keeping hosts running while forwarders wait for etcd](reprieves.md) (0.6.0)
- [A forwarder resumes without etcd](resumption.md) (0.6.0)
- [Letting the gate reset in a split: built, and not kept](the-gate-decides.md) (0.5.1)
- [Tries at the refusals and late answers of one fault](tries-at-one-fault-misses.md) (0.5.1)

### Who is alive, and by which path

- [Who is alive, without etcd](liveness.md) (0.1.0)
- [Nodes and sites that cannot hear](both-directions.md) (0.4.0)
- [Going round a broken path](broken-paths.md) (0.3.0)
- [Checks of paths kept a machine congested](congested-nodes.md) (0.5.0)
- [A grid inside each site](grid.md) (0.6.0)
- [A stalled agent is not a dead host](kernel-echo.md) (0.5.0)
- [An agent's restart without a pause](restart-without-a-pause.md) (0.6.0)
- [Lanes](lanes.md) (0.3.0)
- [Ways through several sites](long-ways.md) (0.4.0)
- [Lossy links, by the receiver's report](lossy-links.md) (0.5.0)
- [A host that others vouch for, and that no way leads to](vouched-but-out-of-reach.md) (0.6.0)
- [Stalls that moved routes and multiplied work](short-stalls.md) (0.5.0)

### Overload and floods

- [A site loss at peak load](overload.md) (0.1.0)
- [Twelve times capacity](admission-window.md) (0.3.0)
- [An agent that is behind](agent-overload.md) (0.1.0)
- [Clients who were refused, or late, under load](busy-refusals.md) (0.1.0)
- [Familiar networks](familiar-networks.md) (0.3.0)
- [One noisy address](limits-and-blocks.md) (0.5.0)
- [A flood that repeats its SYNs](repeated-syns.md) (0.4.0)
- [Shedding floods](shedding-floods.md) (0.5.0)
- [Stalls that refused new players](stalls-and-new-players.md) (0.5.0)
- [A starved fleet](starvation.md) (0.3.0)
- [A flood defence that no middlebox can misread](syn-floods.md) (0.3.0)
- [Three times capacity, and the refusals after a site's loss](three-times-capacity.md) (0.5.0)
- [The soak with one starved node at a time](starved-soak.md) (0.5.1)
- [Slow nodes beside a site's loss](slow-nodes-at-a-loss.md) (0.6.0)
- [Five old misses under load](old-misses-under-load.md) (0.5.1)
- [A starved node kept its duties](relief.md) (0.5.1)

### Restarts and recovery

- [Resuming after every forwarder, or an agent, restarts](recovery.md) (0.1.0)
- [Serving before etcd answers](caretaker.md) (0.2.0)
- [When every forwarder is killed, again](every-forwarder.md) (0.2.0)
- [A ledger that outlives the forwarder](ledger.md) (0.4.0), superseded by [What a connection costs its homes](ledger-ring-and-buckets.md)
- [Filling a new home from one witness](one-witness.md) (0.1.0)
- [Late connections when every forwarder restarts](restarts-together.md) (0.4.0)
- [Refusing the flows that a restored table may have lost](restored-tables.md) (0.5.0)
- [The table leaves the disk, and a move outlives its agent](table-in-memory.md) (0.5.0)
- [A table that must stay on a disk is written by another thread](table-on-a-disk.md) (0.5.0)
- [A copied table took its original's place](table-owner.md) (0.3.0)
- [Leaving the table on its disk, so that clearing `/dev/shm` cannot lose it](table-stays-on-its-disk.md) (0.5.1)
- [A moved table prefers `/run`](table-in-run.md) (0.6.0)
- [Sending unknown UDP flows to the host whose table is in doubt](unknown-flows-to-the-doubted-host.md) (0.5.1)
- [Voting before the hosts' lists are in](voting-during-a-rebuild.md) (0.5.1)

### Handovers and upgrades

- [One wire version for 0.6.0, and no code for older programs](upgrade-to-0.6.md) (0.6.0)
- [The upgrade from 0.4.0](upgrade-to-0.5.md) (0.5.0)
- [The first upgrade, and replacing a dead machine](first-upgrade.md) (0.2.0)
- [Messages that can be skipped, and are decoded once](framing.md) (0.5.0)
- [Planned restarts](planned-restart.md) (0.1.0)
- [A handover that says whether it worked, and outlasts a new counter](handover-by-name.md) (0.6.0)

### Membership and etcd

- [Membership in etcd](membership-in-etcd.md) (0.1.0)
- [Changing the copies and the sites of a running fabric](changing-sites.md) (0.5.0)
- [Three restores of etcd that went unnoticed](last-restores.md) (0.5.0)
- [Services change while the fabric runs](live-services.md) (0.5.0)
- [Noticing a restored etcd](restored-etcd.md) (0.3.0)
- [Recording whole services in etcd](service-record.md) (0.3.0)
- [A lost etcd ended every connection](etcd-rebuild.md) (0.5.1)

### Claims and Kubernetes

- [A claim's answer, and a claim's end](claims-take-effect.md) (0.5.0)
- [A trial with Agones](agones.md) (0.5.0)
- [Claims no longer use up nodes' ids](claims-and-revisions.md) (0.3.0)
- [The agent as a DaemonSet](kubernetes.md) (0.5.0)
- [A host leases ports ahead](leased-ports.md) (0.5.0)
- [A target has one claimant](one-claimant-for-each-target.md) (0.6.0)
- [A drained backend takes no new claims](claims-in-a-drain.md) (0.6.0)
- [Claims that wait are written together](claims-in-bursts.md) (0.6.0)

### The kernel path and routers

- [Real packets: TUN devices, policy rules and BIRD](kernel-datapath.md) (0.1.0)
- [Asking BIRD whether a route is exported](asking-bird.md) (0.5.0)
- [The host's table in the kernel, and its cost for a datagram](host-table.md) (0.5.0)
- [The real path, at one host's share](real-path.md) (0.6.0)
- [Handshakes and closes in the kernel](handshakes-in-the-kernel.md) (0.6.0)
- [Bulk TCP through TUN devices: offloads](kernel-offloads.md) (0.2.0)
- [One program for all threads, and its speed](one-program.md) (0.5.0)
- [Open connections in the kernel](open-connections-in-the-kernel.md) (0.3.0)
- [Only BIRD 2 announces a forwarder](other-routing-daemons.md) (0.6.0)
- [A short way through the host](routine-packets.md) (0.5.0)
- [XDP, and a source port for each flow](xdp-and-source-ports.md) (0.3.0)

### The game host's network

- [Any forwarder is a host's last exit](any-exit.md) (0.6.0)
- [The agent maps ports itself, and no longer repairs the host's NAT](targets.md) (0.5.0)
- [Nodes that could not answer players stayed ready](no-way-back.md) (0.4.0)
- [A replaced container's players, and replies that are routed by a mark](replaced-servers.md) (0.5.0)
- [Seeing replies at the interface](replies-at-the-interface.md) (0.3.0)
- [Replies through a forwarder](replies-by-forwarder.md) (0.5.0)
- [UDP replies from the wrong port or address](replies-from-the-wrong-source.md) (0.3.0)
- [A host behind a source check hung its players](source-checks.md) (0.5.0)
- [A game host's firewall left players in `connect`](unanswered-syns.md) (0.4.0)
- [A hold names its server](server-records.md) (0.5.1)
- [The agent's ARP questions kept a guest from its address](asking-from-no-address.md) (0.6.0)
- [A host closed again just after its carrier returned](gateway-after-carrier.md) (0.6.0)
- [Long datagrams with IP options were lost](long-datagrams-with-options.md) (0.6.0)
- [Other programs' hooks, filters and qdiscs on a game host](first-at-every-hook.md) (0.5.1)
- [One silent gateway of several hung its players](gateway-detour.md) (0.5.1)
- [One client port at two redirected ports of one server](two-redirects-from-one-port.md) (0.6.0)

### Operating a fabric

- [Saying why a player dropped](why-players-drop.md) (0.6.0)
- [Guards that let a command through without evidence](guards-without-evidence.md) (0.3.0)
- [Two setups that could not work, and a default that shut players out](clashes-at-a-start.md) (0.5.0)
- [When only drained sites are left](drained-sites.md) (0.2.0)
- [A trial from the README alone](new-user-trial.md) (0.1.0)
- [One rule for whether a site can be lost](can-lose-site.md) (0.6.0)
- [Which known issues are limits](limits-and-bugs.md) (0.6.0)
- [Seeing the whole fabric](top.md) (0.5.0)

### Security

- [Safe by default](safe-defaults.md) (0.3.0)
- [An etcd without TLS drew only a warning](plain-etcd.md) (0.3.0)
- [A key for each sealer](sealer-keys.md) (0.3.0)
- [Ten of 20,000 seeds broke a promise with no known issue to blame](untraced-seeds.md) (0.5.1)
- [The kernel's tests failed by chance](kernel-flakes.md) (0.5.1)
- [One claim token could end every match](owners-token.md) (0.5.1)
- [Keeping studios from each other's slips](studios.md) (0.6.0)

### Speed and memory

- [What the first fixes after 0.6.0 cost](cost-of-the-fixes.md) (0.6.1)
- [The figures of 0.5.0](figures-0.5.md) (0.5.0)
- [What limits the connections a core](capacity.md) (0.1.0)
- [What an agent costs](agent-cost.md) (0.5.0)
- [One cache line for a packet at the gate](gate-lines.md) (0.6.0)
- [The merged code's cost, a late flush, and 1,200 forwarders](cost-at-a-tenth.md) (0.6.0)
- [A closed connection's votes end as tombstones](tombstones.md) (0.6.0)
- [The baseline](baseline.md) (0.1.0)
- [Comparing with `baseline` and with Katran](comparing.md) (0.2.0)
- [What the fixes of 0.4.0 cost together](cost-of-0.4.0.md) (0.4.0)
- [What a new connection costs the forwarders](cost-of-opening.md) (0.3.0), superseded by [Openings in rings](openings-in-rings.md)
- [Jumbo runs, a quicker MAC, and an idle node's memory](crossing-the-kernel.md) (0.6.0)
- [The engine, a second time](engine.md) (0.2.0)
- [One small table for each shard](flow-table.md) (0.1.0)
- [Huge pages](huge-pages.md) (0.2.0)
- [What a connection costs its homes](ledger-ring-and-buckets.md) (0.5.0)
- [Openings in rings](openings-in-rings.md) (0.5.0)
- [One parser, 8 ns](parsing.md) (0.1.0)
- [Performance as measured on 0.2.0](performance-0.2.0.md) (0.3.0)
- [Longer rests, and knocks](rests.md) (0.3.0), superseded by [Long rests for a crowd](wake-ups.md)
- [Fewer bytes for a connection](short-forms.md) (0.2.0)
- [Short passes, and padded runs](short-passes.md) (0.3.0)
- [The slowest packets, and who gets a full core](slowest-packets.md) (0.2.0)
- [The waits for memory](speed.md) (0.1.0)
- [Long rests for a crowd](wake-ups.md) (0.5.0)
- [Where a packet's time goes on the wire](wire-speed.md) (0.2.0)
- [What the fixes of 0.5.1 cost in speed](cost-of-0.5.1.md) (0.5.1)

### Runs at scale

- [Running Kestrel whole](kestrel-whole.md) (0.5.0)
- [A column of all sites on each machine](columns.md) (0.5.0)
- [Large runs on few machines](few-machines.md) (0.3.0)
- [One drill on many machines](many-machines.md) (0.1.0)
- [The missed deadlines of 0.2.0](missed-deadlines-0.2.0.md) (0.3.0)
- [Players beside their forwarders](players-beside-forwarders.md) (0.3.0)
- [What grew faster than the load](scale.md) (0.1.0)
- [Scale, as measured on 0.2.0 and before](scale-0.2.0.md) (0.3.0), superseded by [Running Kestrel whole](kestrel-whole.md)
- [The large runs before the trunk](scale-before-the-trunk.md) (0.3.0), superseded by [Running Kestrel whole](kestrel-whole.md)
- [The soak](soak.md) (0.1.0)
- [What the soak left behind](soak-traced.md) (0.1.0)
- [The soak for 0.6.0](soak-0.6.md) (0.6.0)

### The drill and the simulator

- [A simulator that can find something](simulator.md) (0.1.0)
- [A census of mixed faults, and what it showed about the checker](census.md) (0.1.0)
- [The emulated TCP's timeouts and window](emulated-tcp-timeouts.md) (0.3.0)
- [A drill with an excused miss is not held](excused-is-not-held.md) (0.5.0)
- [The emulated TCP gets Linux's timers](fair-tcp.md) (0.6.0)
- [Twenty thousand fresh seeds for 0.6.0](seeds-0.6.md) (0.6.0)
- [How a drill breaks a fabric](fault-injection.md) (0.1.0)
- [What the simulator's oracle hid](hidden-by-the-oracle.md) (0.3.0)
- [The emulated TCP was harsher than Linux](later-of-two-schedules.md) (0.3.0)
- [A cheaper lab](lean-lab.md) (0.5.0)
- [The load generator and the checker](load-generator.md) (0.1.0)
- [A random stream for each part of the simulator](random-streams.md) (0.5.0)
- [The last fifteen seeds, and what lay behind them](rare-seeds.md) (0.1.0)
- [What makes a reset wrong](strict-oracle.md) (0.3.0)
- [Faults that were seen, and what came of them](untraced-runs.md) (0.4.0)
- [Drills that were void on a virtual machine](void-drills.md) (0.1.0)
- [Random runs with exits in only some sites](subsets-of-exits.md) (0.5.1)
- [Drills in slow motion](slow-motion.md) (0.6.0)
- [Where the time of Kestrel's whole load goes](where-the-time-goes.md) (0.6.0)

### Tests, reviews and the build

- [Tests that changed in 0.6.1](changed-tests-0.6.1.md) (0.6.1)
- [Rules and shortcuts](rules-and-shortcuts.md) (0.6.0)
- [What could be deleted from the core](smaller-core.md) (0.6.0)
- [Did the tests get easier?](test-changes.md) (0.2.0)
- [A known issue could hide a regression, and a broken test could pass for one](bounded-known-issues.md) (0.4.0)
- [A shorter CI, and two cores](ci-time.md) (0.3.0)
- [A review of the code's design](code-review.md) (0.1.0)
- [Why the control plane's tests failed by chance](control-by-chance.md) (0.5.0)
- [Twins of the drills in virtual time](drill-twins.md) (0.5.0)
- [The drills that failed by chance, run again](drills-by-chance.md) (0.4.0)
- [Fuzzers that fail by chance](fuzzing-by-chance.md) (0.5.0)
- [The independent check](independent-check.md) (0.1.0)
- [The independent check of 0.3.0](independent-check-0.3.md) (0.3.0)
- [The independent check of 0.6.0](promises-0.6.md) (0.6.0)
- [Kernel tests that failed by chance](kernel-tests-by-chance.md) (0.5.0)
- [What the linters and fuzzers cost, and what they found](linters-and-fuzzers.md) (0.1.0)
- [Seven loosened checks are put back](loosened-checks.md) (0.3.0)
- [A quicker build](quick-build.md) (0.5.0)
- [Reading the code against the standards](standards-reading.md) (0.1.0)
- [The tests that 0.5.1 changed](review-of-0.5.1-tests.md) (0.5.1)
- [The kernel's deadline tests become strict in CI](strict-kernel-tests.md) (0.6.0)
- [The real-time tests get a strict form](strict-tests.md) (0.5.1)
- [CI's drills hold the promises' own limits](strict-drills.md) (0.6.0)
- [Kernel tests on a machine that loses half of its cores' time](stolen-cores.md) (0.6.0)

## Reports of bugs

### Opening a connection

- [A yield undid the round that was about to win](bugs/a-yield-undid-the-winner.md) (0.5.0)
- [Data at a second server](bugs/data-at-a-second-server.md) (0.3.0)
- [Two TCP options that the fabric misread](bugs/ecn-and-fast-open.md) (0.3.0)
- [A lost offer, and an admission that comes twice](bugs/lost-offers.md) (0.4.0)
- [A refusal just after a split had ended](bugs/refused-after-a-split.md) (0.5.0)
- [A reset on a reused tuple](bugs/reused-tuples.md) (0.1.0)
- [A far client's second SYN was refused late](bugs/second-syn-in-a-lag.md) (0.4.0)
- [A round that switched to a stale rival](bugs/stale-rival.md) (0.1.0)
- [Refusals in a calm: stale votes](bugs/stale-votes.md) (0.2.0)
- [A SYN that is left for its repeat twice](bugs/syns-left-twice.md) (0.4.0)
- [Two rounds that tie refused their client](bugs/ties.md) (0.4.0)
- [A reused port hung on its server's TIME_WAIT](bugs/time-wait.md) (0.4.0)
- [A Fast Open request was read twice](bugs/fast-open-twice.md) (0.5.1)
- [A reused port needed a third SYN beside a lagging site](bugs/reused-port-beside-a-lag.md) (0.5.1)
- [A late SYN of an aborted connection reached a second server](bugs/syn-after-an-abort.md) (0.5.1)
- [A home that is reached through a far site refused UDP flows](bugs/far-home.md) (0.5.1)
- [Beside forged SYNs, a silent client whose last ACK was lost was reset late](bugs/lost-last-ack.md) (0.5.1)

### Choosing a server

- [Two sites that differed on the hosts gave an address two](bugs/affinity-at-two-sites.md) (0.6.1)
- [An added backend got players before its check had passed](bugs/added-backends.md) (0.4.0)
- [A move of seats lost address affinity](bugs/affinity-and-new-seats.md) (0.4.0)
- [A restart gave a failing backend new connections](bugs/spells-at-a-restart.md) (0.4.0)
- [A backend of weight 0 kept a client with a fixed port for ever](bugs/weight-0-and-fixed-ports.md) (0.4.0)
- [Nearest placement gave one address two hosts](bugs/first-choices.md) (0.5.1)
- [Far sites, or one lost notice, gave an address two hosts](bugs/far-arbiters.md) (0.5.1)

### Carrying connections through a site's loss

- [A question inside a cut used up a server's window update](bugs/window-asked-inside-a-cut.md) (0.6.1)
- [An older Linux over IPv6 was taken for gVisor](bugs/linux-taken-for-gvisor.md) (0.6.1)
- [One lagging site delayed every moved connection there](bugs/lagging-site.md) (0.5.0)
- [A moved packet's way that loses everything](bugs/lost-ways.md) (0.4.0)
- [Wrong ACKs and ICMP errors at an ingress](bugs/odd-packets-at-an-ingress.md) (0.4.0)
- [A window that reopens in a gap](bugs/shut-windows.md) (0.4.0)
- [Live packets at a wrong host's gate](bugs/strays.md) (0.3.0)
- [Packets that moved a gate's numbers](bugs/unverified-packets.md) (0.3.0)
- [A far exit's death makes TCP late](bugs/far-exits.md) (0.5.1)
- [Two failed attempts at a nudge that sets no error](bugs/nudge-without-an-error.md) (0.5.1)
- [The question with an old byte, and the early SACK, harmed connections](bugs/old-byte-and-early-sack.md) (0.6.1)
- [The shut window harmed other TCPs, and was opened wrongly](bugs/forged-windows.md) (0.6.1)
- [A second copy, or a question, passed for the answer to a SYN cookie](bugs/copies-fit-cookies.md) (0.6.1)
- [A Fast Open client took a probe for its SYN-ACK](bugs/probes-with-bad-numbers.md) (0.6.1)
- [A false alarm just before a loss took the nudges away](bugs/false-alarm-took-nudges.md) (0.6.1)
- [A server's window update was lost with its exit, or in a short cut](bugs/lost-window-update.md) (0.6.1)
- [A client that had rested got no help when its site was lost](bugs/rested-clients-way.md) (0.6.1)

### Resetting a dead host's clients

- [The probe for an owed RST can break its client's next connection at a NAT](bugs/probe-meets-the-next-syn.md) (0.6.1)
- [The guard against SYN cookies kept a RST from an echo's client](bugs/echo-never-reset.md) (0.6.1)
- [A client's RST was dropped while its agent stalled](bugs/clients-reset-in-a-stall.md) (0.6.1)
- [Other hosts' outages prolonged a dead host's grace](bugs/grace-prolonged.md) (0.6.1)
- [A silent UDP client was never told of its host's end](bugs/case-ends-before-its-error.md) (0.6.1)
- [A server's RST that the fabric lost was never sent again](bugs/servers-reset-sent-once.md) (0.6.1)
- [A forgotten host's tuples were only in memory](bugs/closed-tuples.md) (0.4.0)
- [A RST's copy hung the player's next connection](bugs/copies-of-a-rst.md) (0.3.0)
- [A dead host's UDP client was counted twice](bugs/counted-twice.md) (0.4.0)
- [A dead host's RST is repeated later again](bugs/later-resets.md) (0.5.0)
- [Refusals for 280 s after a death beside lost homes](bugs/long-refusals.md) (0.4.0)
- [A Multipath TCP program heard of its reset only after a minute](bugs/multipath-tcp.md) (0.4.0)
- [A verdict reset a TCP client on a packet of seconds ago](bugs/old-packets-reset-nobody.md) (0.3.0)
- [Resets on old or partial evidence](bugs/partial-evidence.md) (0.4.0)
- [Two quiet clients that the gate lost](bugs/quiet-clients.md) (0.4.0)
- [A late refusal when seats moved just before a verdict](bugs/seats-move-before-a-verdict.md) (0.4.0)
- [A dead host's silent clients hung when forwarders restarted](bugs/silent-clients-through-restarts.md) (0.4.0)
- [A gate's own reset counted as a stray](bugs/strays-after-a-reset.md) (0.4.0)
- [A probe reset clients that waited on a SYN cookie](bugs/syn-cookies.md) (0.4.0)
- [A silent client with 0 in its window was never reset](bugs/probe-at-zero.md) (0.5.1)
- [A NAT dropped the probes of a lost site's youngest clients](bugs/probe-behind-a-nat.md) (0.5.1)
- [A slow forwarder forgot to tell silent UDP clients](bugs/slow-forwarders-errors.md) (0.5.1)
- [A silent client that missed its RST after a quick reboot hung](bugs/probe-after-a-reboot.md) (0.5.1)
- [With every forwarder restarted and no etcd, a dead host's clients hung](bugs/stuck-clients.md) (0.5.1)
- [A startup forwarder reset the clients of a host that it had never heard of](bugs/unheard-hosts.md) (0.6.0)
- [A restored table left silent clients waiting](bugs/restored-table-silent-clients.md) (0.5.1)

### UDP flows

- [A refused UDP client that kept trying was shut out for good](bugs/refused-client-stayed-refused.md) (0.6.1)
- [One refused client made a handover refuse far newcomers](bugs/handover-rejected-rounds.md) (0.6.1)
- [A copy of a fragmented datagram could be joined again after a restart](bugs/pieces-joined-twice.md) (0.6.1)
- [A second restart forgot the time that an agent had been away](bugs/forgotten-absence.md) (0.6.1)
- [Two brief restarts of a server ended its UDP flow](bugs/brief-closures.md) (0.4.0)
- [The news of quiet flows came in bursts](bugs/bursts-of-quiet-flows.md) (0.4.0)
- [Ended UDP flows shut out TCP](bugs/ended-udp-flows.md) (0.4.0)
- [A UDP port's next flow met the last one's error](bugs/errors-on-their-way.md) (0.4.0)
- [A first datagram came twice after a forwarder's pause](bugs/first-datagram-twice.md) (0.4.0), superseded by [A datagram arrives once, by its name](named-datagrams.md)
- [A UDP flow that was given to a dead host was forgotten](bugs/flows-given-to-a-dead-host.md) (0.3.0)
- [An agent that was started late ended other hosts' UDP flows](bugs/late-agents-errors.md) (0.4.0)
- [A new UDP flow was taken for late copies of its port's last one](bugs/late-copies.md) (0.4.0)
- [A datagram came twice at a new ingress](bugs/moved-datagrams-twice.md) (0.4.0), superseded by [A datagram arrives once, by its name](named-datagrams.md)
- [An ICMP error that nobody asked for ended a flow that was being served](bugs/no-unasked-error.md) (0.3.0)
- [UDP flows that go one way, and audits of ended ones](bugs/one-way-flows.md) (0.4.0)
- [A site's loss after UDP churn made the live flows' resets late](bugs/resets-after-udp-churn.md) (0.4.0)
- [A blocked network's flood gave its other players a second server](bugs/blocked-flows-expired.md) (0.5.1), superseded by [A UDP flow ends after 300 s, whatever its client does](udp-flows-end.md)
- [A client that the router left at a cut-off site reached a second server](bugs/client-at-a-silent-site.md) (0.5.1), superseded by [A UDP flow ends after 300 s, whatever its client does](udp-flows-end.md)
- [A client that ignored its errors reached a second server](bugs/closed-port-moved-its-clients.md) (0.5.1)
- [A datagram came twice across a relay's restart](bugs/copies-across-a-relays-restart.md) (0.5.1)
- [With threads, short datagrams overtook fragmented ones](bugs/fragments-and-threads.md) (0.5.1)
- [A short reply overtook a long one at an exit](bugs/long-replies-by-forwarder.md) (0.5.1)
- [New datagrams overtook old ones after an agent's pause](bugs/order-after-a-pause.md) (0.5.1)
- [A phone that moved while its agent restarted was told that its server was gone](bugs/phones-and-absent-agents.md) (0.5.1)
- [A datagram ended with another player's bytes](bugs/stale-fragments.md) (0.5.1)
- [One dark site shut out every new UDP player](bugs/shed-flows.md) (0.5.1), superseded by [A UDP flow ends after 300 s, whatever its client does](udp-flows-end.md)
- [Long datagrams from a slow uplink were overtaken](bugs/fragments-from-slow-uplinks.md) (0.5.1)
- [A UDP server's successor on the host got its players](bugs/successor-on-the-host.md) (0.5.1)
- [A wildcard UDP server never learnt an IPv4 path's MTU](bugs/udp-path-mtu.md) (0.5.1)
- [Ended UDP flows filled the forwarders beside a dark site](bugs/forgotten-flows.md) (0.5.1), superseded by [A UDP flow ends after 300 s, whatever its client does](udp-flows-end.md)
- [The script for a returning fixed port stops in its setup (N18)](bugs/fixed-port-returns.md) (0.5.1)
- [Two kinds of successor on the host still got the old players](bugs/unseen-successors.md) (0.5.1)

### Splits and overlapping faults

- [The wait for the quorum made a few resets late in an even split](bugs/late-resets-after-the-wait.md) (0.6.1)
- [In a split, one datagram on the wrong side ended a live UDP flow](bugs/one-datagram-across-a-split.md) (0.6.1)
- [A partition through the sites made two fabrics](bugs/two-fabrics.md) (0.6.1)
- [Ninety seconds with no quorum](bugs/fence-without-a-quorum.md) (0.4.0)
- [Half of a panel reset a connection that had opened beside a removal](bugs/half-beside-a-removal.md) (0.6.1)
- [The agent's probe took the answer that the ingress needed](bugs/half-open-probes-in-a-split.md) (0.3.0)
- [A late answer is no sign of a recent absence](bugs/late-answers-in-a-split.md) (0.4.0)
- [A long even split sent UDP flows to a second server](bugs/long-splits.md) (0.4.0)
- [A cut link was not bypassed to an agent that had no membership](bugs/no-way-to-an-agent-without-etcd.md) (0.6.1)
- [New UDP flows hung with no majority, beside a site with no forwarder](bugs/no-majority-beside-live-hosts.md) (0.4.0)
- [A slow UDP client across a split got its error late, or never](bugs/packets-that-end-a-sleep.md) (0.3.0)
- [Reordering put off the resets in a split](bugs/reordering-in-a-split.md) (0.4.0)
- [A host that was retired behind a cut shared its tuples](bugs/retired-behind-a-cut.md) (0.4.0)
- [A UDP flow whose route was lost in a cut was ended at the verdict](bugs/route-lost-in-a-cut.md) (0.5.0)
- [Two of six sites are cut off together](bugs/two-sites-cut-off.md) (0.5.0)
- [One replaced home knew, and did not tell the others](bugs/past-quorum-passes-on.md) (0.5.1)

### Who is alive, and by which path

- [A host whose site had no forwarder went by its last view](bugs/a-host-with-an-old-view.md) (0.4.0)
- [A site's new monitors undid its hosts' verdict](bugs/a-verdict-undone.md) (0.4.0)
- [Sites whose first forwarders are dead](bugs/dead-racks.md) (0.4.0)
- [A doubt that became a death](bugs/doubt-is-no-death.md) (0.4.0)
- [A forwarder that loses its own site](bugs/forwarder-cut-from-its-site.md) (0.4.0)
- [A stalled agent's players were reset after a second](bugs/muted-echo.md) (0.6.0)
- [Late or refused under one fault](bugs/lanes-and-thin-paths.md) (0.4.0)
- [Views of thousands of hosts](bugs/long-views.md) (0.4.0)
- [A host that loses most of what it is sent](bugs/lossy-host.md) (0.4.0)
- [One lossy path inside a site is never gone round](bugs/lossy-path.md) (0.4.0), superseded by [Lossy links, by the receiver's report](lossy-links.md)
- [Links that are narrow or slow](bugs/narrow-and-slow-links.md) (0.4.0)
- [A node whose two networks fail in opposite directions](bugs/one-way-paths.md) (0.4.0)
- [Starved nodes that were never heard](bugs/stuttering-monitors.md) (0.4.0)
- [Tunnels that never arrived were used for ever](bugs/unheard-tunnels.md) (0.3.0)
- [A growing queue made all sites seem dead](bugs/late-reports.md) (0.5.1)
- [One slow monitor hid a death](bugs/one-slow-monitor.md) (0.5.1)
- [A stalled agent's players were reset with its site's forwarders](bugs/stall-without-a-forwarder.md) (0.5.1)
- [A host stayed with an exit that was seconds behind](bugs/lagging-exit.md) (0.5.1)

### Overload and floods

- [One address shut out all new players of its forwarder](bugs/noisy-address-took-the-places.md) (0.6.1)
- [The fabric's own repeats used up a player's rate](bugs/repeats-spent-the-rate.md) (0.6.1)
- [A site with full tables refused its players, though a majority had room](bugs/full-site-refused-its-players.md) (0.6.1)
- [A limit on tasks ended the agent](bugs/limit-on-tasks.md) (0.6.1)
- [Questions at the admin port took a forwarder's route away](bugs/questions-stall-the-loop.md) (0.6.1)
- [Refusals long after a flood that ran through a failure](bugs/a-flood-through-a-failure.md) (0.4.0)
- [An ACK flood while a home is down](bugs/ack-flood.md) (0.2.0)
- [A refusal after a flood and a failure](bugs/last-chances-at-the-gate.md) (0.4.0)
- [An overloaded agent took its own losses for a firewall](bugs/silence-in-an-overload.md) (0.5.0)
- [A burst of UDP flows that stopped all opening](bugs/udp-bursts.md) (0.4.0)
- [A fabric with few hosts refused players while half empty](bugs/capacity-and-few-hosts.md) (0.5.1)
- [One small site made every site refuse players](bugs/capacity-of-the-smallest-site.md) (0.5.1)
- [A UDP flood made its own networks familiar](bugs/flood-became-familiar.md) (0.5.1)
- [A full table made open connections late](bugs/late-beside-a-full-table.md) (0.5.1)
- [In a flood, a lost site's players counted as strangers](bugs/lost-sites-networks.md) (0.5.1)
- [A long UDP flood made a forwarder forget its players' networks](bugs/networks-forgotten-in-a-flood.md) (0.5.1)
- [A flood filled the smallest site](bugs/flood-and-a-small-site.md) (0.5.1)
- [A flood that sends each datagram twice fills the tables](bugs/forged-udp-flows.md) (0.5.1)
- [An IPv6 flood passed for known IPv4 networks](bugs/ipv6-flood-passes-for-known.md) (0.5.1)
- [Floods in pulses, and floods that pass the challenge](bugs/pulses-and-answered-challenges.md) (0.5.1)
- [TCP stayed frozen after its agent had been starved](bugs/stale-queue.md) (0.5.1)
- [In a flood, a client behind a pool of addresses hung](bugs/address-pools.md) (0.5.1)
- [Proposals were repeated into congested links](bugs/blind-resends.md) (0.5.1)
- [With three copies, a host's index was crowded](bugs/crowded-hold-index.md) (0.5.1)
- [Healthy forwarders buried a starved one in a flood's rounds](bugs/flood-and-a-swamped-site.md) (0.5.1)
- [Forwarders beside a UDP flood, or restarted in it, took players for strangers](bugs/networks-beside-a-flood.md) (0.5.1)
- [Nudges kept a busy agent overloaded](bugs/nudges-fed-an-overload.md) (0.5.1)
- [A short silence after a loss made the fabric collapse](bugs/collapse-after-a-loss.md) (0.6.1)
- [After a short cut, old votes refused returning players](bugs/short-cut-kept-old-votes.md) (0.6.1)
- [A site that returned under load refused its players](bugs/return-under-load.md) (0.6.1)

### Restarts and recovery

- [Resuming with a million votes stopped open connections](bugs/resuming-stops-packets.md) (0.6.1)
- [Three hosts that fell silent in turn stopped a forwarder's resuming](bugs/three-keepers.md) (0.6.1)
- [A full etcd stopped all resuming, and a forgotten copy came back](bugs/full-etcd-stops-resuming.md) (0.6.1)
- [After a handover with no watermark, every older ledger looked newer](bugs/ledger-counted-from-zero.md) (0.6.1)
- [With over 16 copies, a new home dropped a silent host's votes](bugs/four-bits-of-copies.md) (0.6.1)
- [An agent that came back without /dev/shm ended its UDP flows](bugs/long-absence-without-a-watermark.md) (0.6.1)
- [With a full state_dir, a restarted agent ended UDP flows for an old apply](bugs/older-services-on-a-full-disk.md) (0.6.1)
- [A hung flow log kept an ending agent alive](bugs/exit-waits-for-a-file.md) (0.6.1)
- [A handshake that ended in an agent's restart was forgotten](bugs/handshake-ends-in-a-restart.md) (0.6.1)
- [An agent's quick restart reset live connections](bugs/stale-ack-after-a-restart.md) (0.6.1)
- [An agent that moved while etcd was down lost its players](bugs/a-move-without-etcd.md) (0.4.0)
- [A restored hold of a flow that had ended](bugs/a-restored-hold.md) (0.5.0)
- [A table whose agent was away for 15 s](bugs/absent-agents-table.md) (0.5.0)
- [An agent with a large table could not restart in time](bugs/large-table-restarts.md) (0.4.0)
- [The last wrong answers from an older table](bugs/last-older-tables.md) (0.5.0)
- [Thirty container networks made a restart too slow](bugs/links-at-an-exit.md) (0.4.0)
- [Datagrams lost as a forwarder stops or starts](bugs/lost-datagram-at-return.md) (0.3.0)
- [With every forwarder killed and no etcd, nobody was answered](bugs/no-forwarder-and-no-etcd.md) (0.4.0)
- [An agent's start waited for the verifier](bugs/parallel-verification.md) (0.5.0)
- [A server's RST was lost in its agent's restart](bugs/resets-in-an-agents-absence.md) (0.4.0)
- [A forwarder restarts beside a dark site](bugs/restart-beside-a-dark-site.md) (0.4.0)
- [Why a catch-up took 1.9 s](bugs/slow-catch-up.md) (0.1.0)
- [A startup forwarder's wrong ways](bugs/startup-forwarders-ways.md) (0.4.0)
- [One replayed datagram stopped a starting forwarder](bugs/startup-replay.md) (0.3.0)
- [Ways to lose a host's players or claims through state_dir](bugs/state-dir-faults.md) (0.4.0)
- [Waits that began again with the forwarders](bugs/stewards-waits.md) (0.4.0)
- [A restart read every witness on the machine](bugs/witnesses-at-a-restart.md) (0.4.0)
- [An agent with no witness ended its UDP flows after 15 s away](bugs/absence-without-a-witness.md) (0.5.1)
- [A backup that had the witness too was trusted](bugs/backup-with-its-witness.md) (0.5.1)
- [Deposits came back with ballots from the future](bugs/ballots-from-the-future.md) (0.5.1)
- [Clearing `/dev/shm` made the next restart reset everybody](bugs/cleared-shared-memory.md) (0.5.1)
- [A damaged ledger read as whole](bugs/damaged-ledger.md) (0.5.1)
- [A forwarder that restarted without etcd sent on no replies](bugs/exits-without-etcd.md) (0.5.1)
- [Forwarders that had all restarted without etcd dropped every fragmented datagram](bugs/fragments-without-etcd.md) (0.5.1)
- [In a fabric that had grown from one site, restarts without etcd reset a host's players](bugs/grown-fabric-without-etcd.md) (0.5.1)
- [A forwarder on btrfs or ZFS kept no ledger](bugs/ledger-on-btrfs.md) (0.5.1)
- [An older table was trusted after 200 ms of silence](bugs/older-table-after-silence.md) (0.5.1)
- [Removed forwarders kept a retired host running](bugs/past-quorum.md) (0.6.0)
- [Three wrong resets and two late answers, traced](bugs/traced-seeds.md) (0.6.0)
- [A rolled-back move of `state_dir` was trusted](bugs/rolled-back-move.md) (0.5.1)
- [Three slips in the agent's files](bugs/table-saved-out-of-turn.md) (0.5.1)
- [Votes of ended connections stayed for over 25 minutes](bugs/votes-that-stayed.md) (0.5.1)
- [A node's copies of etcd stayed old after a full disk](bugs/copies-after-a-full-disk.md) (0.5.1)
- [A restored state_dir sent players to an earlier match](bugs/restored-server-files.md) (0.5.1)
- [A restart lost a connection's mark](bugs/mark-lost-in-a-restart.md) (0.5.1)
- [An agent's own start uses up much of the second](bugs/agents-own-start.md) (0.5.1)
- [Without etcd, fragments were sent to meet at a dead forwarder](bugs/meeting-places.md) (0.5.1)
- [A forwarder whose wall clock had stepped back was not heard without etcd](bugs/outdated-numbers.md) (0.5.1)

### Handovers and upgrades

- [A handover ended a node whose working folder had been replaced](bugs/handover-from-a-replaced-folder.md) (0.6.1)
- [A handover started the old program, and advised a restart that reset players](bugs/handover-ran-the-old-program.md) (0.6.1)
- [A package that was installed too early could reset a host's players](bugs/package-installed-too-early.md) (0.6.1)
- [A handover that was called off left its backends in etcd](bugs/called-off-handovers.md) (0.4.0)
- [A successor that failed did harm](bugs/failed-successors.md) (0.3.0)
- [Fragments in a handover](bugs/fragments-in-a-handover.md) (0.4.0)
- [Half-done upgrades reset players](bugs/half-done-upgrades.md) (0.4.0)
- [An agent's handover closed its backends until their first check](bugs/handover-and-checks.md) (0.4.0)
- [A handover lost address affinity](bugs/handover-state.md) (0.4.0)
- [Formats that changed under one number](bugs/unnumbered-formats.md) (0.4.0)
- [Two steps of the upgrade that reset every player](bugs/upgrade-steps.md) (0.4.0), superseded by [The upgrade from 0.4.0](upgrade-to-0.5.md)
- [A forwarder's handover forgot votes](bugs/handover-forgot-votes.md) (0.5.1)
- [A hung successor withdrew the running forwarder's route](bugs/hung-successor-and-the-route.md) (0.5.1)
- [A successor with a mistyped uplink reset its host's players](bugs/successor-with-another-uplink.md) (0.5.1)
- [Any local user could keep a node from handing over](bugs/taken-handover-socket.md) (0.5.1)
- [A refusal just after a claim's 200 did not come again](bugs/refusal-after-a-claim-in-a-handover.md) (0.5.1)
- [A successor that froze at once blocked every later handover](bugs/frozen-successor.md) (0.6.1)
- [A handover on a full disk reset a container's players](bugs/handover-on-a-full-disk.md) (0.5.1)
- [The upgrade ended a masquerading port's players](bugs/masqueraded-in-an-upgrade.md) (0.5.1)
- [`flowfabric claim` failed just after a handover](bugs/command-in-a-handover.md) (0.5.1)
- [An upgraded host had no spare copy of its claims](bugs/no-spare-after-an-upgrade.md) (0.5.1)
- [The upgrade cut off UDP players who had come before their claim](bugs/upgrade-cut-off-early-players.md) (0.5.1)
- [Two fixes broke the upgrade from 0.5.0](bugs/released-layouts.md) (0.5.1)

### Membership and etcd

- [One write by another user of etcd stopped all resuming](bugs/shared-etcd-stops-resuming.md) (0.6.1)
- [A forwarder that a move had left behind turned every newcomer away](bugs/left-behind-by-a-move.md) (0.6.1)
- [`etcd rebuild` lost the log of changes](bugs/rebuild-lost-the-log.md) (0.6.1)
- [A restore with a raised revision lost the first apply, block or map](bugs/restore-with-a-raised-revision.md) (0.6.1)
- [A forwarder with an old file added a removed service back](bugs/a-removed-service.md) (0.4.0)
- [etcd admitted nodes that could not talk to the fabric](bugs/admission.md) (0.3.0)
- [A restored etcd gave a new host an id that was taken](bugs/an-id-given-twice.md) (0.4.0)
- [One host's old table marked a healthy etcd as lost](bugs/false-marks.md) (0.3.0)
- [A new fabric waited out a host that never had a player](bugs/idle-host-waited-out.md) (0.4.0)
- [A released claim, or an undone drain, came back](bugs/late-writes.md) (0.3.0)
- [A node with a missing or renamed service joined](bugs/missing-services.md) (0.3.0)
- [A member that was restored from a snapshot went unnoticed](bugs/restored-member.md) (0.3.0)
- [A watch that a proxy had silenced](bugs/silent-watch.md) (0.5.0)
- [A member of etcd with a hung disk froze its nodes' membership](bugs/stalled-member.md) (0.4.0)
- [A steward without etcd left its seats empty](bugs/steward-without-etcd.md) (0.4.0)
- [With TLS, forwarders took in only 300 changes a second](bugs/tls-watch-lag.md) (0.3.0)
- [A restored member of etcd confirmed commands and claims](bugs/lone-restored-member.md) (0.5.1)
- [One site refused half of its players after one machine died](bugs/one-site-and-etcd.md) (0.5.1)
- [A running copy of etcd confirmed claims and commands](bugs/copy-of-etcd.md) (0.5.1)
- [Rebuilds of etcd that did not hold](bugs/rebuilds-that-did-not-hold.md) (0.5.1)

### Claims and Kubernetes

- [Claims that waited for a port stopped the admin port](bugs/waiting-claims-stop-the-port.md) (0.6.1)
- [`any` gave out a rebooted host's ports within seconds](bugs/departed-hosts-ports.md) (0.6.1)
- [After a node's reboot, two pods' addresses led to each other](bugs/swapped-pods.md) (0.6.1)
- [A lapsed claim of `any` could not be renewed](bugs/lapsed-lease-lost-its-port.md) (0.6.1)
- [`any` gave a console the port at which its old flow still lasted](bugs/port-came-back-too-soon.md) (0.6.1)
- [With a read-only `state_dir`, no claim ever ended](bugs/claims-on-a-read-only-disk.md) (0.6.1)
- [Without etcd, a restart revived an ended claim](bugs/ended-claim-came-back.md) (0.6.1)
- [A cut-off node's GameServers stayed ready, at ports that other matches got](bugs/cut-off-node-stayed-ready.md) (0.6.1)
- [The next agent claimed again for a pod that had gone](bugs/gone-pod-after-a-rollout.md) (0.6.1)
- [A claim outlived its process, or lapsed under it](bugs/claims-and-processes.md) (0.4.0)
- [Claims in the first moments of an agent](bugs/claims-at-an-agents-start.md) (0.4.0)
- [Claims in a burst got no answer, and an owner's release got 409](bugs/claims-in-a-burst.md) (0.4.0)
- [A process that had ended got a claim for ever](bugs/claims-of-ended-processes.md) (0.4.0)
- [A live match lost its confirmed claim](bugs/lost-claims.md) (0.3.0)
- [Untrue answers to claims and releases](bugs/untrue-answers-to-claims.md) (0.3.0)
- [A claim on a removed port could not be released](bugs/claim-on-removed-port.md) (0.5.1)
- [A restarted agent gave up its claims on the word of a restored etcd](bugs/claims-and-a-restored-etcd.md) (0.5.1)
- [A claim that failed took effect all the same](bugs/claims-before-etcds-answer.md) (0.5.1)
- [A lapsed claim was forgotten while it had players](bugs/forgotten-lapsed-claim.md) (0.5.1)
- [A GameServer kept an address that its pod had lost](bugs/game-server-kept-its-address.md) (0.5.1)
- [A killed container kept its successor's claim alive](bugs/killed-sharer-of-a-claim.md) (0.5.1)
- [A leased port did not rest after a lapse](bugs/lapsed-port-did-not-rest.md) (0.5.1)
- [A lapsed claim's dead target went on taking new players](bugs/lapsed-target-stayed.md) (0.5.1)
- [The next container passed for a killed one](bugs/next-container-same-numbers.md) (0.5.1)
- [Two running pods showed one address](bugs/pod-kept-a-stale-address.md) (0.5.1)
- [A restart undid a confirmed release](bugs/release-undone-by-a-restart.md) (0.5.1)
- [A rename or a moved port voided claims](bugs/renamed-claims.md) (0.5.1)
- [A retired host's claims stayed in force](bugs/retired-hosts-claims.md) (0.5.1)
- [A deleted pod's players reached the pod that got its address](bugs/reused-pod-address.md) (0.5.1)
- [A rollout deleted a host's working agent](bugs/rollout-removed-a-working-agent.md) (0.5.1)
- [A server id opened flows on another's claimed port](bugs/server-id-beside-a-claim.md) (0.5.1)
- [A claim outlived its time after its agent's stall](bugs/stall-counted-twice.md) (0.5.1)
- [A restarted agent confirmed another host's port](bugs/stored-claim-vouched-for.md) (0.5.1)
- [A host never got back the ports of lapsed claims](bugs/lapsed-ports-never-returned.md) (0.5.1)
- [A restarted container's claim ended after its 200](bugs/repeated-claim.md) (0.5.1)
- [The agent claimed a new port for a dead pod](bugs/claim-for-a-dead-pod.md) (0.5.1)
- [A restarted container's claim was ended by its starting agent](bugs/claim-met-a-restart.md) (0.5.1)
- [A deleted pod did not restart its crashed agent](bugs/crash-in-a-grace-period.md) (0.5.1)
- [A damaged claims.json lost or changed claims in silence](bugs/damaged-claims.md) (0.5.1)
- [Renewals used up a port's targets](bugs/renewals-used-up-targets.md) (0.5.1)
- [A fixed-port client's second match was not recorded](bugs/fixed-ports-second-match.md) (0.5.1)
- [A killed container's datagrams waited for the next one](bugs/queued-for-the-next-container.md) (0.5.1)
- [A server that was replaced as its agent stopped passed on its players](bugs/replaced-as-the-agent-stops.md) (0.5.1)
- [Claims get 503 beside stale forwarders in two sites](bugs/claims-beside-stale-forwarders.md) (0.5.1)
- [UDP flows did not follow their server to its first target](bugs/first-target.md) (0.5.1)
- [A crashed match's players reached the next match at the same target](bugs/next-match-at-a-target.md) (0.5.1)
- [A macvlan container's successor got its players](bugs/replaced-macvlan-container.md) (0.5.1)
- [A server that claimed late lost its players at its restart](bugs/restart-after-a-late-claim.md) (0.5.1)
- [A server that bound before the last had closed got its players](bugs/overlapping-successor.md) (0.6.1)
- [The next match reached the last one's socket address by another claim](bugs/same-socket-by-another-claim.md) (0.6.1)
- [Claims with no name counted as one server's](bugs/nameless-claims.md) (0.6.1)
- [A claim's end ended the lobby's players](bugs/claims-end-ended-the-lobby.md) (0.6.1)
- [A container that came and went while the watcher waited passed on its players](bugs/container-in-a-stall.md) (0.6.1)
- [A host without a kernel module served on a guess](bugs/missing-modules.md) (0.6.1)
- [A firewall's slow reload ended a published port's UDP flows](bugs/slow-firewall-reload.md) (0.6.1)
- [An ended match's id led to the next match](bugs/id-of-an-ended-match.md) (0.6.1)
- [The next pod on the host's network got the last one's players](bugs/next-pod-on-the-hosts-network.md) (0.6.1)
- [A host that stopped forwarding left its containers' UDP players hanging](bugs/host-stops-forwarding.md) (0.6.1)
- [A claim that dropped an address family left those players to the next match](bugs/claim-drops-a-family.md) (0.6.1)
- [Two redirected flows became one when `flow-ports` was lost](bugs/lost-flow-ports.md) (0.6.1)
- [A macvlan container with its usual gateway left its UDP players hanging](bugs/macvlan-with-its-own-gateway.md) (0.6.1)
- [A restart made strangers of a server's workers](bugs/workers-after-a-restart.md) (0.6.1)
- [A shared server that replaced a worker lost its players](bugs/shared-servers-worker.md) (0.6.1)
- [A port with no rule led its players to the container's next match](bugs/unpublished-port.md) (0.6.1)
- [A successor got the last server's players once its claim had lapsed](bugs/successors-claim-lapses.md) (0.6.1)
- [An IPv6 datagram that was too big drew the goodbye](bugs/too-big-was-a-goodbye.md) (0.6.1)

### The kernel path and routers

- [A forwarder whose firewall dropped players stayed announced](bugs/forwarders-firewall.md) (0.3.0)
- [A forwarder that was frozen as a whole stayed announced](bugs/frozen-with-its-keeper.md) (0.3.0)
- [A site with no BGP session counted as taking players](bugs/no-bgp-session.md) (0.4.0), superseded by [Asking BIRD whether a route is exported](asking-bird.md)
- [A removed announcement, and a second agent's filter](bugs/removed-announcement.md) (0.3.0)
- [A route with no next hop counted as announced](bugs/bird-next-hop.md) (0.5.1)
- [A host did not notice the death of its only exit](bugs/own-exit-dies.md) (0.5.1)
- [A narrow member of an ECMP group kept losing long packets](bugs/narrow-tunnel-ports.md) (0.5.1)

### The game host's network

- [The players of a removed address got no reset](bugs/a-removed-address.md) (0.4.0)
- [A flush of the host's NAT changed a container's players' ports](bugs/flushed-nat.md) (0.4.0), superseded by [The agent maps ports itself, and no longer repairs the host's NAT](targets.md)
- [Long IPv6 datagrams never reached a container with a narrow link](bugs/narrow-containers.md) (0.3.0)
- [Losing the IPv6 route reset the IPv4 players](bugs/one-familys-route.md) (0.3.0)
- [The route to one prefix closed every host](bugs/the-usual-route.md) (0.5.0)
- [Replies that left a host in an unusual way](bugs/unusual-exits.md) (0.3.0)
- [The UDP players of a vanished container got no error](bugs/vanished-containers.md) (0.4.0)
- [A container's network that vanished closed its host](bugs/vanishing-bridges.md) (0.4.0)
- [Hosts on a VLAN or a bridge](bugs/vlan-and-bridge-uplinks.md) (0.3.0)
- [A wildcard UDP server's flows are never `established`](bugs/wildcard-and-firewall.md) (0.4.0)
- [New flows moved open TCP connections to another container](bugs/burst-moved-tcp.md) (0.5.1)
- [A killed container's players reached the next match](bugs/crashed-containers-players.md) (0.5.1)
- [A disk that had been full lost the targets at a later restart](bugs/full-disk-lost-targets.md) (0.5.1)
- [A player who joined during a release moved on to the next match](bugs/joined-during-a-release.md) (0.5.1)
- [A claim with one family's target gave the other family's players to another server](bugs/one-familys-target.md) (0.5.1)
- [Flows moved from the host's own server to a newly published container](bugs/own-server-then-published.md) (0.5.1)
- [A released server's datagrams reached the next match's player](bugs/released-server-still-spoke.md) (0.5.1)
- [After a restart, open TCP connections took their port's new target](bugs/restart-lost-tcp-targets.md) (0.5.1)
- [A client that kept its port was sent to the last match](bugs/returning-clients-old-server.md) (0.5.1)
- [A new match's first players got an error after its claim was granted](bugs/reused-address-refused.md) (0.5.1)
- [A container with a bandwidth limit lost its players' datagrams](bugs/slow-arp-answers.md) (0.5.1)
- [A new TCP connection reset an open one at the same target](bugs/twin-connection.md) (0.5.1)
- [A container that vanished at its agent's restart hung its players](bugs/vanished-during-a-restart.md) (0.5.1)
- [A renumbered container's UDP players hung for 30 s](bugs/renumbered-container.md) (0.5.1)
- [A vanished container's listener ignored its reset](bugs/stale-reset-of-a-vanished-server.md) (0.5.1)
- [A player inside a host's blackhole route heard nothing](bugs/blackholed-players.md) (0.5.1)
- [A container's fragments were lost on a narrower host](bugs/container-wider-than-host.md) (0.5.1)
- [A firewall's reload ended a published port's UDP flows](bugs/firewall-reload-ended-flows.md) (0.5.1)
- [A later filter's class replaced the agent's note on a packet](bugs/later-ingress-filter.md) (0.5.1)
- [The first players behind a new source check were refused late](bugs/new-source-check.md) (0.5.1)
- [One filtered address closed a host to all games](bugs/one-filtered-address.md) (0.5.1)
- [A readdressed container's players hung for 30 s](bugs/readdressed-container-hung.md) (0.5.1)
- [A host stayed with an exit that got no replies out](bugs/some-exits-filtered.md) (0.5.1)
- [NAT that spreads a port ended its quiet UDP flows](bugs/spread-port-forgets.md) (0.5.1)
- [Two containers behind one gateway passed for one](bugs/two-servers-behind-a-gateway.md) (0.5.1)
- [A redirected connection hung behind a firewall that drops untracked packets](bugs/untracked-redirect.md) (0.5.1)
- [A client that came as its container returned was reset](bugs/client-of-a-returning-container.md) (0.5.1)
- [A container that was replaced just after a restart passed on its players](bugs/targets-waited-for-the-hooks.md) (0.5.1)
- [Three fixes that harmed other players](bugs/last-repairs-of-hosts.md) (0.5.1)
- [A restarted agent took its own copy of a route for a way out](bugs/own-copy-of-a-route.md) (0.5.1)
- [A container's link that was down for under a second reset TCP](bugs/brief-loss-of-a-containers-link.md) (0.5.1)
- [A container behind a gateway is not missed](bugs/container-behind-a-gateway.md) (0.5.1)
- [A firewall that rejects untracked packets ended redirected connections](bugs/rejected-redirect.md) (0.5.1)
- [A reload after the agent's restart reset redirected connections](bugs/reload-after-a-restart.md) (0.5.1)
- [A firewall's reload gave UDP players an error](bugs/reload-drew-errors.md) (0.5.1)
- [A firewall was noticed late if the client resent seldom](bugs/seldom-resends.md) (0.5.1)
- [A named target never learnt an IPv6 path's MTU from its fragments](bugs/too-big-for-fragments.md) (0.5.1)
- [TCP players hung behind a source check that no probe finds](bugs/unheard-syn-acks.md) (0.5.1)
- [A reply came from a mapped port's target](bugs/unnoticed-shaper.md) (0.5.1)
- [A reply came from another server's port](bugs/interrupted-socket-lookup.md) (0.6.0)

### Operating a fabric

- [A reload confirmed a list of sites with which the node could not start](bugs/reload-took-wrong-sites.md) (0.6.1)
- [A site that was being removed could be undrained](bugs/undrain-in-a-removal.md) (0.6.1)
- [A limit on file sizes ended every forwarder](bugs/limit-on-file-sizes.md) (0.6.1)
- [No node started on a CPU without AES-NI](bugs/cpu-without-aes.md) (0.6.1)
- [Block commands did less than they confirmed](bugs/blocks-that-did-less.md) (0.6.1)
- [Commands gave up hosts for which players were waiting](bugs/dead-is-not-gone.md) (0.6.1)
- [`why` showed only a client's first cause](bugs/why-shows-the-first-cause.md) (0.6.0)
- [Forwarders that took no players counted as a way in](bugs/closed-ways-in.md) (0.4.0)
- [A dark name server held up an agent's stop](bugs/dark-name-server.md) (0.4.0)
- [`drain --wait` said "drained" while players still came](bugs/drained-too-soon.md) (0.3.0)
- [Drains that ran at once left no backend, or undid each other](bugs/drains-at-once.md) (0.4.0)
- [A reload just after a start killed the agent](bugs/early-reload.md) (0.3.0)
- [`backend add` refused a file with an inline list](bugs/inline-backends.md) (0.4.0)
- [`site retire` retired nodes that its guard had not seen](bugs/retired-after-the-guard.md) (0.4.0)
- [A log that nobody read hung the node](bugs/stalled-log.md) (0.3.0)
- [A startup forwarder whose fetch was lost passed its players to a site that reset them](bugs/lost-fetch-beside-a-cut.md) (0.6.0)
- [Two resumed forwarders told each other for ever that their numbers were outdated](bugs/outdated-storm.md) (0.6.0)
- [A startup forwarder dropped the answers that would have spared a client](bugs/answers-through-a-startup-forwarder.md) (0.6.0)
- [Half of an even panel called a connection gone that had opened beyond a split](bugs/half-of-a-panel.md) (0.6.0)
- [A connection that opened in the middle of a cut was reset with its host's others](bugs/late-handshake.md) (0.6.0)
- [Removed forwarders kept a retired host running](bugs/past-quorum.md) (0.6.0)
- [Three wrong resets and two late answers, traced](bugs/traced-seeds.md) (0.6.0)
- [A host that tested no replies stayed with a filtered last resort](bugs/untested-last-resort.md) (0.6.0)
- [Eight missed deadlines of 20,000 seeds](bugs/eight-missed-deadlines.md) (0.6.0)
- [`status` said that a site could be lost when it could not know](bugs/status-and-etcd.md) (0.3.0)
- ["Can lose a site" said yes of the only relay](bugs/status-and-relays.md) (0.4.0)
- [`status` said "no quorum" for a moment after a site's loss](bugs/status-while-seats-move.md) (0.4.0)
- [A drained backend, an early `/ready` and a late release](bugs/three-small-leads.md) (0.4.0)
- [Three faults under a real systemd](bugs/under-systemd.md) (0.5.0)
- [`why` missed a retired host's players](bugs/why-after-retirement.md) (0.3.0)
- [The runbook's way back from a lost etcd left the agents dead](bugs/beginning-anew.md) (0.5.1)
- [A block of 190 s reset idle TCP connections](bugs/blocked-idle-tcp.md) (0.5.1)
- [`backend add` gave a drained host new players](bugs/drained-host-new-backend.md) (0.5.1)
- [A change of a service's first address hung UDP players](bugs/first-address.md) (0.5.1)
- [A `udp_goodbye` with a line feed could not be applied](bugs/goodbye-line-feed.md) (0.5.1)
- [`site remove` took some hosts' only exit](bugs/last-exit-site.md) (0.5.1)
- [Each new agent let an address pass its limit](bugs/limit-after-restart.md) (0.5.1)
- [A moved port sent open UDP flows to a second server](bugs/moved-port.md) (0.5.1)
- [A new place for the id ended every open UDP flow](bugs/new-id-place.md) (0.5.1)
- [`config reload` confirmed a file that the node never read](bugs/reload-of-a-copy.md) (0.5.1)
- [A reload confirmed a new `copies`, and ignored it](bugs/reloaded-copies.md) (0.5.1)
- [A removal and a drain together left no backend](bugs/removal-races-drain.md) (0.5.1)
- [A change of the services made renewals fail](bugs/renewal-after-apply.md) (0.5.1)
- [A lone restored member of etcd was asked for the services](bugs/services-of-a-stray-member.md) (0.5.1)
- [`site add` ended the operator's own drains](bugs/site-add-drains.md) (0.5.1)
- [`site retire` erased the drains and weights of the site's hosts](bugs/site-retire-drains.md) (0.5.1)
- [A closed game's backend took a live game's players](bugs/stale-backend.md) (0.5.1)
- [`status` said yes once a service's last host had died](bugs/status-without-backend.md) (0.5.1)
- [A UDP client that knocks before the claim stayed refused](bugs/early-udp-client.md) (0.5.1)
- [A new hardware address ended a live container](bugs/new-hardware-address.md) (0.5.1)
- [A drain ended while a moved port still had players](bugs/drain-misses-a-moved-port.md) (0.5.1)
- [An agent's restart began a drain's five minutes again](bugs/drain-through-a-restart.md) (0.5.1)
- [A UDP flow followed another service's target](bugs/flow-followed-another-service.md) (0.5.1)
- [`why` missed a starting forwarder's refusals](bugs/refusals-before-registration.md) (0.5.1)
- [A renamed service's old flows ended at a handover, or moved to the new game](bugs/superseded-backends.md) (0.5.1)
- [What `status` and the guards did not see](bugs/unseen-by-status.md) (0.5.1)

### Security

- [A studio's token ruled the game that replaced its own](bugs/token-of-a-replaced-game.md) (0.6.1)
- [A stranger could renew a host's lease](bugs/strangers-echo.md) (0.6.1)
- [The kernel's tunnels went round IPsec](bugs/tunnels-round-ipsec.md) (0.6.1)
- [Another user could take an absent node's admin port](bugs/admin-port-strangers.md) (0.3.0)
- [`certificates` never renewed the authority, and claims could fill etcd](bugs/authority-never-renewed.md) (0.3.0)
- [A container could read the key from the handover socket](bugs/handover-strangers.md) (0.3.0)
- [`why` blamed closed ports wrongly for TCP](bugs/why-and-closed-tcp-ports.md) (0.6.1)
- [`--take-over` by hand broke the node's systemd unit](bugs/take-over-beside-a-unit.md) (0.6.1)
- [A successor that froze at once blocked every later handover](bugs/frozen-successor.md) (0.6.1)
- [The old TUN device stayed after a change of `servers.interface`](bugs/former-tun-device.md) (0.6.1)
- [A forwarder announced an address that its firewall dropped](bugs/firewall-drops-one-address.md) (0.6.1)
- [Four faults with a real Prometheus](bugs/prometheus-in-the-field.md) (0.6.1)
- [The example matchmaker hid its owner and crashed, and the package had broken links](bugs/example-matchmaker.md) (0.6.1)
- [`systemctl reload` succeeded though the node had refused](bugs/reload-hid-a-refusal.md) (0.6.1)
- [Forwarders that rebooted without etcd announced no applied address](bugs/applied-address-after-reboots.md) (0.6.1)
- [UDP flows that had timed out held up an apply and a drain](bugs/timed-out-flows-held-up-an-apply.md) (0.6.1)
- [A drain and the metric counted on failing backends of weight 0](bugs/failing-backends-of-weight-0.md) (0.6.1)
- [Refusals amplified a flood 7.6 times](bugs/answers-to-forged-packets.md) (0.5.1)
- [A usual list of blocks gave every forwarder a false fault](bugs/blocked-trials.md) (0.5.1)
- [An agent that restarted without etcd forgot the blocks](bugs/blocks-without-etcd.md) (0.5.1)
- [A pod stayed public after its annotation was removed](bugs/pod-stayed-public.md) (0.5.1)
- [A rename lifted a service's blocks](bugs/renamed-blocks.md) (0.5.1)
- [A few stray datagrams closed every host](bugs/strays-close-hosts.md) (0.5.1)
- [A table with a zeroed block read as whole](bugs/zeroed-table-blocks.md) (0.5.1)
- [A new firewall rule does not stop a container's open TCP connection](bugs/ban-misses-open-tcp.md) (0.5.1)
- [A node marked an etcd that had just been rebuilt](bugs/marked-after-its-rebuild.md) (0.6.0)
- [Members that join an etcd after `--force-new-cluster` can differ from it](bugs/regrown-etcd.md) (0.5.1)
- [Newcomers to a claimed port were refused while its agent restarted](bugs/claimants-restart.md) (0.5.1)
- [A drain does not keep out a stranger who has seen the server's id](bugs/seen-server-id.md) (0.5.1)
- [Forged SYNs drew a minute of probes](bugs/probes-of-forged-syns.md) (0.5.1)
- [A replay of a startup forwarder's datagram doubles nothing](bugs/replayed-passed-packets.md) (0.5.1)

### Speed and memory

- [The benchmark counted echoes as changed packets](bugs/benchmark-counts.md) (0.5.1)

### The drill and the simulator

- [A drill said "held" though players were late](bugs/excused-misses.md) (0.4.0), superseded by [A drill with an excused miss is not held](excused-is-not-held.md)
- [Two false alarms on reused 5-tuples](bugs/false-alarms-on-reused-tuples.md) (0.3.0)
- [The drill passed runs that broke a promise](bugs/waits-behind-a-cut.md) (0.3.0)
- [The drill took the product's word for an overload](bugs/busy-was-its-own-excuse.md) (0.5.1)
- [The lab damaged replies through another site's exit](bugs/lab-replies-checksum.md) (0.5.1)
- [Two drills' reports differed from their histories](bugs/reports-against-histories.md) (0.5.1)
- [A doubled datagram in the simulator](bugs/simulated-replay-marks.md) (0.5.1)

### Tests, reviews and the build

- [`kernel.placement` failed by chance: the router lost the datagram](bugs/placement-by-chance.md) (0.5.0)
- [The test of tunnels failed by chance](bugs/tunnel-test-route.md) (0.4.0)
- [A test of the agent's repairs failed by chance](bugs/flushed-rules-by-chance.md) (0.5.1)
- [The trial of limits refused its own ordinary players](bugs/trial-of-limits.md) (0.5.1)
- [Three figures of a drill misled](bugs/three-wrong-figures.md) (0.6.1)
