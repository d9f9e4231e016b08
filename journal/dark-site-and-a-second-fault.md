# A dark site, and then a second fault

## The problem

Two shipped drills failed by chance: `rebuild-from-deposits` in 5 of 37 runs, and `seats-move-while-dark` in about 1 of 40. The simulator had one hang and 13 calm refusals in 92,400 runs,
and the independent check had seen a reset after 9.8 s.

A drill takes 16 s and shows a failure once in ten runs. So each was rewritten as a simulator script, with the router's time, etcd's election and the phase of the beats drawn from the seed. That ran
500 seeds in 12 s. The drills then ran again at three times their load, which found two causes that the scripts lacked.

## What it was

| Symptom | Cause | Change | Script's seeds, before and after |
|---|---|---|---|
| Resets waited for etcd's election | A startup forwarder returned moved packets in the tunnel channel, which passed for its predecessor's sign of life and drew more of them. And the other homes took over only at the moment of a failure, when they might still hear the failed one. | It tells forwarders nothing in that channel. The take-over looks at every change of health. | 15 of 500 late, then 0 of 1,000 |
| A reset at 2.64 s | A restarted forwarder counted a host's silence from its own start. | A verdict implies 1,150 ms. | 1 of 500, then 0 |
| A quarter of all new connections refused, for minutes | A site's view says "settled" of the homes that it hears. One agent dropped its deposits while the seat's next holder was merely unheard. | The holder must be heard too. | Once in a drill on a busy machine; a script pauses the holder |
| Bytes 1.08 s late | A moved FIN was not kept, as it has no payload. And a tuple's second moved packet was given up because its first had brought the route. | Each packet is taken back unless it has had an answer of its own. | Packets held over 170 ms: 2 in 400 runs after the first half of this, then 0 |
| Bytes up to 1.56 s late, two seconds after a restart | A handshake of 450 ms gives a timeout of 1.35 s. | [See below](#slow-handshakes). | 68 of 500, then 0 |
| SYNs refused after a restart of 300 ms | Proposals that came during the catch-up were dropped. Their resends were held back, since the rounds that won looked queued. | The home answers them when it has caught up. | 4 of 100 SYNs, then 0 |
| Silent clients never reset | A site rebooted before its verdict. Its new monitors spoke before one home knew the old hosts to be retired, so that home dropped its notes. The others went on relying on it, and its own turn to probe never came. | A home that has had a note probes out of turn, from the second round. | 11 of 200, then 0 of 400 |
| The simulator's hang | Two hosts held a tuple. The old one kept hearing stragglers, took its client for present, and dropped the new connection's packets without a word. | For 15 s after an absence, a gate goes by the numbers alone. | 1 run; a script |
| Calm refusals, 6 of the 7 that we read | A host came back while the agent with its deposit was dead. | [See below](#a-dead-keeper). | `overlap`: 7 of 6,000, then 0 of 9,000 |

The script for the silent clients has the topology and faults of the independent check's `drill-315006`. The drill itself did not fail again in two runs, so the match is by symptom.
Its late clients were probably found when a second site came back, whose new forwarders probe for every retired host.

## Slow handshakes

With one of three sites dark, no round wins while a second site's home restarts. That takes 330 to 570 ms, and no tuning gets it under the 250 ms that already made a connection late.

| Option | Why, or why not |
|---|---|
| Refuse such a SYN at once | It is within the promise, but turns a restart of 200 ms into errors that players see. |
| Make the client resend by a SYN-ACK with a wrong number | A NAT on the way would keep the wrong state. |
| **Leave the SYN for its repeat** | Taken. Connecting takes 1.06 s and not 0.45, and the client measures only the path. |

[An earlier entry](slow-handshakes.md) rejected the last, since a SYN does not say whether it is the first. But in a failure's first half second, that failure cannot yet have lost the one before.
The limit began at a round's time and 200 ms. A handshake of 246 ms was then late in 1 of 10 drills, so it is twice a round's time and 50 ms.
It does not apply to every slow SYN: on a lossy link the repeat may be lost, and the third comes too late.

## A dead keeper

A home grants nothing for a host while a deposit may still speak for it, and only the keeper could confirm that none does.

| Option | Why, or why not |
|---|---|
| Leave the withdrawal with another agent | Losing a deposit is safe, but losing a withdrawal is not, so it would have to be stored. |
| Let deposits lapse | They must outlast any outage of the forwarders. |
| Send rounds to other hosts | The first rounds have voted by then, and a claim has no other host. |
| **Seat the site anew** | Taken. A deposit counts only for the seat's next holder, so a home that succeeds itself is free. It is one write, and no new rule: the model has it as `FORMER=1` with `DEPOSIT=1`, safe in 85 million states. |

In a drill of that case, 332 attempts were refused in a calm, and then none.

## A packet at a second server

A last campaign found one, in 8,000 runs. A late copy of a dead host's connection came while the tuple's next connection was half open at another host, and its sequence number lay 983,376 above the new ISN.
The gate passed any packet within 1 MB of that ISN, whatever it acknowledged, which is one straggler in 4,096. Once the server has answered, an ACK now passes only if it completes the handshake.

## What is left

- **A quorum of seats that lose their votes before a host's death is known.** The survivors' votes and the live hosts' lists do not show whether the dead host had a SYN:
  `MUTANT=SURVIVORS_WILL_DO` gives a second backend. That search is for three sites; one for five was stopped unfinished. The simulator now allows this case at any size, having met it with five.
  The model has no time, so it does not say that the window could not be shorter: a crashed forwarder's seat moves only at its verdict.
- **Every forwarder is killed while etcd has no majority.** In three drills the fabric accepted again 0.6 to 0.96 s after etcd's members were started, which includes their election.
  Attempts of the first 0.46 s were refused at their deadlines, and 3 were counted as calm. Deferring a first SYN would cure TCP's, but nothing tells a UDP flow's first try from its second, and we built neither.
- **A tie.** A new UDP flow that the router moves during its round runs two rounds. If their hosts differ and each gets half of the sites, it is refused. That was 1 of 8,000 runs of the default draw.
- **`all-forwarders-killed` needs cores.** Twelve processes load, register and rebuild at once: about 2.6 s of processor time in 0.6 s, with etcd, agents and the lab. On two cores 69 to 297 connections were late.

## Wrong guesses

- The refusals for minutes were first put down to a sibling that had held the seat in between. The counters showed that exactly one agent's half of the shards was stuck.
- Deferring at a site that had just lowered its route gave 2 late answers in 700 runs: a sibling deferred the repeat again. Only the homes' vote shows that a SYN is a repeat.
