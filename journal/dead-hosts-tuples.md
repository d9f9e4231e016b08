# Votes that no longer turn players away

Nobody can release a dead host's votes, so they stood for up to 280 s. They refused three kinds of player: one who came back on that host's tuple, one whose tuple had a
stale vote there, and anybody, once they filled the table. [The acquitter](bugs/stale-votes.md) helped only with a retired host's votes that had no route.

## A new ISN is a new connection

Passing a host that is only dead [proved unsafe](bugs/data-at-a-second-server.md), and 0.4.0 passes only a retired one.

A home now grants a SYN beside a dead host's vote if that vote has not seen its ISN. Any two quorums meet, so one ISN still wins for one host only. The verdict plays no part in that
argument; it only keeps a stray SYN from taking a live connection's tuple. The model has it as `NEW_ISN=1`.

| Question | Choice | Why |
|---|---|---|
| Is the vote's one ISN enough? | No. Earlier ones are kept aside for 145 s, 128 a tuple; more count as any. | A late copy of an old SYN would push out the one that is being resent. The simulator finds that in its second seed. |
| Refuse a tuple that has had two ISNs? | No | Clients with a fixed port are exactly those that have had many. |
| What does a rebuild learn? | One spare bit of the hold says that it has had one ISN only. Otherwise any ISN is refused, for 145 s. | The table's format stays, and an older table reads as "any". |
| Only a retired host's tuples? | That came first, and was not enough. | A host that stays dark is retired after two minutes. A drill with stale votes for a dark site still refused 135 in a calm. |

**A dead host may come back,** and then two hosts hold one tuple. Everything had assumed one. The simulator found three failures:

- The old host claimed the tuple, took the route back, and dropped the new connection's packets for ever. A lookup now carries its packet's numbers, and a host answers only for its own connections.
  The gate used to reset a packet that fitted no connection of a tuple that it held; it now hands the question back. It does so only once its own client has been silent for a second, so that stragglers cannot send a busy connection through lookups.
- The old connection's stragglers made the proof that a client is cut off, and the new connection's first packet got the RST. A stay now belongs to one connection.
- The old connection's cached route counted as the new one's earlier visit. It no longer does once the host may have had its verdict.

The old connection's late packets are kept from the new server only by the gate's sequence windows, as they already were for a client that outlives its hold. The model assumes that those work (`GATE_IGNORES_NUMBERS`).

## Stale votes

TCP's no longer matter. UDP has no ISN, so three rules keep its stale votes from blocking:

| Rule | What it cures |
|---|---|
| After any copy, a home audits the votes that a source lacked. | A site that missed releases clears them within 2 s of its return, and not within 4 minutes. |
| A new home drops a silent host's vote that the witnesses lack, and copies further homes if that could clear a UDP tuple (`PRUNE=1`). | A vote at one home spread to four in three restarts. It now stays at one. |
| A round that the witnesses have granted overrides a dead host's older votes (`OVERRIDE=1`). | Two stale homes of five live ones, or three of six. |

An override drops no vote. Two rounds can each have half of the homes, so only the one with the later ballot may go on. It did change what proves a UDP flow dead: votes at as many homes as there are
witnesses no longer show that no flow can open, so an unbarred ICMP error needs a quorum of such votes and dead sites.

A first version dropped votes only for hosts that it saw as silent, and dropped none: a home that has just started has no view yet, and takes every host for alive.

**What is forced.** If fewer homes lack the vote than there are witnesses, the dead host may have had the flow, and its next datagram looks like a new flow's first. With three sites and one dark, one stale vote is enough.
`OVERRIDE_ON_FEW` and `FORGET_NO_WAIT` with `UDP=1` each give a second backend.

## A full table

A closed connection's vote must stay for 20 s, and nothing may evict a vote. With connections of 200 ms, a table is then 99% closed ones. So `max_flows` now counts only the others. Votes of closed connections
and silent hosts have a share beside it, as large as `max_flows` and at least 1,048,576. A share in proportion alone would fail small tables, where the closed outnumber the open a hundredfold.
The count is exact for closes, and the auditor's lap corrects it every 2 s for the rest.

## Results

Refusals more than 3 s after the last fault:

| Scenario | Seeds | Refused |
|---|--:|--:|
| A site misses releases, the host's site dies, three forwarders restart, and the tuples come back | 3 | 0 |
| Clients with a fixed port come back after their host has rebooted | 6 | 0 |
| The same, with the host staying dark | 1 | 0 |
| `closed-connections`: 3,863 connections through tables of 1,000 (all refusals) | 1 | 0 |
