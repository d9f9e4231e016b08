# A console changes matches

A model-labelled trial gave a console one port and a game with server ids. Its second match answered after 301 s, since the tuple belonged to the first match's server until that flow had ended.

A change of servers was built for 0.6.0, and **taken out before the release,** because it could give a second server and a wrong reset. Such a datagram is refused, as in 0.5.1.
`experiments/changing_matches.patch` has the code, its model and its tests. The sections up to [Why it was taken out](#why-it-was-taken-out) describe that patch.

## Options

| Option | Outcome |
|---|---|
| Make the id part of the tuple. | Not built. Every table, message, ledger record and BPF key would grow, and a reply carries no id by which to find its flow. |
| Give a named datagram no vote at all. | Not built. The new server's death would then go untold, and the old one's would send an error into the new match. |
| Let the old host release the tuple, and open it as usual. | Not built. A dead host releases nothing, and in the gap a late datagram with no id could open a flow anywhere. |
| Let a round pass the old votes, as an override already does, and end the old hold afterwards. | Built. From then on the flow is an ordinary one, in the kernel, through restarts and with a map. |

It needs no setting. The datagram names its server, so the only other answer was a refusal.

## Who decides that the client has changed

The forwarder's kernel reads no ids, so the old gate sees the datagram first. It cannot tell a new match from the last one's straggler, or from a forgery. So it waits 300 ms for its own client,
unless that has been silent for seconds. A client that plays therefore never loses its tuple. If the old host is silent, the ingress decides, after the same wait. Without that wait a straggler moved a live match during its agent's restart, in four of ten real runs.

The random runs then showed stragglers taking quiet clients back to their last servers, and one such server's death resetting the live match. A young hold now knows the hosts
that its tuple has just left, as 31 bits. It takes three datagrams to go back to one of those, or to draw an error.

They also showed a dead host's error meeting the flow that had just taken its tuple over. In a service with ids that error now waits for a bar, which costs it a round trip.

The first real run hung where the simulator had not. The gate asked whether the named host lived, and a real agent knows no other host.

## What the model found

The first design ended the old hold and nothing more. `spec/switching.pml` gave a second server in 6,009 states: a plain round for the second host had won and was still on its way while the client went there and back.
The old gate now raises the tuple's floor, as it does in a tie. With two hosts the model is safe in 4.6 million states. Three hosts have not been searched.

## A former hold that stayed

`Left` was sent once. A tester restarted the old host's agent during the change, and 5 to 11 of 60 real consoles later reached the old server with datagrams that had no id. After a cut of 3 s it was 25.
The model did not show it, and the simulator's check of the gates skips flows with ids. The ingress now repeats `Left` until the host has been alive for 8 s.
That duty lives in one process, so a crash of it before the host's return leaves the hold. The tester's two runs then had none of 60.

A second tester sent 90 consoles from A to B and back, around a restart of A's agent. In three runs 1, 0 and 3 of them later reached B. By reading, a takeover that fails while the *new* host restarts
is followed by a plain opening, which tells nobody. Sending `Left` before the admit was not tried, since a straggler could then end a live hold. A cure for both would keep the duty in the votes, or in the new hold.

## Costs

For 20 s the new hold takes only datagrams that name it, and stays out of the kernel, whose check passes those with no id. That kept BPF unchanged.

## Why it was taken out

Every other rule keeps a tuple at one host. This one let two hosts hold it, and relied on a later message to end the first hold. Three faults were left:

| Fault | Seen |
|---|---|
| A datagram with no id reached the last match's server. | 1, 0 and 3 of 90 real consoles, as above. |
| An error for the last match ended the next one, or late datagrams took a quiet client back. | 1 wrong reset and 3 refusals in a calm, in 200 simulated runs with ids. |
| A change to a lost match was refused late. | 5 of those runs. |

The judge had been widened to fit. It put any wrong reset of a client that had just changed matches down to a known issue, and skipped flows with ids in two of its checks.
That hid how often the faults came. The cure changes the protocol, for which no time was left. A switch that is off by default would have kept 350 lines in the core for an unsafe choice.

## What a safe version needs

- **The former hold's end must not depend on one process.** The votes or the new hold must carry that duty until the former host has answered or is retired. Until then no lookup may follow the former vote.
- **A takeover that fails must leave the same duty.** Its votes may already name the new host, and a plain opening can follow them.
- **The fabric must know which match is the later one.** Silence and counts of datagrams only guess. A number that the client raises with each match, beside the id, would settle it with no timer.
- **No ICMP error may be sent on a tuple that has changed matches,** since a socket cannot tell whose it is. A refusal would have to be a datagram that names the match.
- **The model needs crashes, lost messages and three hosts,** and should come before the code. The judge must stay as it is.

Until then a console with a fixed port needs another server port for each match, which [claims](../docs/games/claims.md) give.

Tests of the refusal: `ServerIdsTest`, `AnotherServersId`. About one random run in ten still has ids. A socket names one server there, and every check applies to it.
