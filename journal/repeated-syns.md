# A flood that repeats its SYNs

**Found by** a model-labelled review of 0.3.0. Such a flood, from the players' own networks, got most real clients refused.

**Cause.** A repeat was the only proof of a real client, and until a client answers something its SYNs are the flood's, byte for byte.

**Fix.** While the repeaters' places are running out, a deferred SYN draws a bare ACK with a wrong number. TCP answers with a RST that echoes the number, and sends its SYN again. Addresses that have answered have a line and a share of their own.
No server hears of a challenged SYN, so the ownership rules are as they were. A flood that does not repeat itself draws nothing, as before.

[The challenge of 0.2.0](syn-floods.md) failed behind NATs. This one differs:

| Then | Now |
|---|---|
| conntrack dropped an ack that was ahead of the ISN | It lies up to 60,000 behind. |
| The RST let the first SYN in, through a mapping that it had just closed | Only the next SYN is let in, which makes a new one. |
| A client that the challenge did not reach hung | Its second SYN competes with the flood's, and is accepted or refused in time. |

In a drill with 150 real clients and 72,000 forged SYNs a second, each sent twice, 965 of 3,656 attempts were refused before, and 24 to 27 after, all in the flood's first seconds.

**Failed attempts.** The challenge was first a SYN-ACK, which more NATs pass. But a late copy of a SYN then drew one for an open connection, which ends it on some TCPs: the simulator's seeds 4300332 and 4300910.

The proof first went to the forwarders of the ingress's site. With Linux behind a NAT that picks random ports, about one lab in four then had a player wait 2.5 s: each new port could lead to another site, and a new challenge.
So the address's homes keep it, and a SYN waits for a trip before its challenge.

**Cost.** A forged SYN draws one packet, no larger than itself, and one more message inside the site. Unconfirmed TCP flows may take two thirds of the free room, where it was half.

**What is left.**

- A client that no challenge reaches is the flood's twin: `KnownIssueFlood.ThatRepeatsItsSynsRefusesNoPlayerThatNoChallengeReaches`. So is one that cannot be deferred, for 1.75 s after a failure.
- Those that were deferred just before the repeats began have had no challenge: `RefusesNoPlayerThatWasDeferredJustBeforeItsRepeatsBegan`. The cure would be to answer every flood.
- A forged address whose owner answers with RSTs is proven too, so a flood of only those gains back all (reasoned, not run). Only [cookies](syn-floods.md#the-options) would stop it.
- If the network copies a SYN to two ingresses, one may admit it as the other challenges it. A NAT's mapping may then close under the new connection (reasoned, not run).
- A NAT that gives each SYN another *address* gets a challenge for each, and its client waits where it was refused (reasoned, not run).

**Tests.** `RepeatingFlood`, `RepeatingFloodOfSmallHosts`, and `test_players_connect_in_time_though_the_flood_repeats_its_syns` with Linux's TCP behind a strict and a lenient NAT.
