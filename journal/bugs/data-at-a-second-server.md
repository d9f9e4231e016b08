# Data at a second server

Found by a model-labelled review of 0.3.0. Three faults had one cause: the gate's sequence windows decided whose a packet was, and they are wide.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A host that had been taken for dead came back and took a newer connection's data. Its server's RST ended that connection. With Linux's ISNs, up to 1 in 241 such packets passed. | A new ISN passed a dead host's vote, so two running hosts held one tuple. | Only a retired host's vote is passed. | `NearNumbers`; `MUTANT=PASS_DEAD_HOST` |
| After a late copy of a SYN, a gate passed any packet within 1 MB of that ISN, whatever its ack. | An unfinished handshake had a window too. | It takes only the ACK that completes it, and its exact RST. | `ReopenedGates`, `HalfOpenHold`, `HoldTest.NothingButItsReset*` |
| An ended connection's RST or data reached its tuple's next server. | A RST passed within 1 MB. The windows of a young connection reached back before its ISNs. | A RST must have a number that is in flight. For a near miss the gate has the server send an ACK, which draws the exact one. No number from before either ISN fits. | `NearNumbers.NorDoesOldData`, `HoldTest.NoNumberFromBefore*` |

The model had assumed that the windows never err, and the simulator drew every ISN at random. Now a packet fits any earlier hold in the model, and three simulated runs in five
put each ISN within the windows of its tuple's last one. With only the first fix, 4 of 400 such `race` runs still had a second server.

## The cost

- A dark host's TCP tuples are refused until it returns, reboots or is retired: two minutes, or `backend retire`. To the other sites it looks exactly like a host that is cut off and still serves
  (`DeadHostsTuples.AreRefusedAtOnceWhetherTheSiteIsDarkOrCutOff`). The old demand is `KnownIssueDeadHostsTuples.OpenAgainOnceTheHostHasItsVerdict`, and the drill's checker allows just these refusals.
- The rules that clear [stale votes](../dead-hosts-tuples.md#stale-votes) now serve TCP too, which spares the tuples that the host had let go.
- The kernel leaves a resend of acknowledged data, and an overtaken ACK, to the agent, since it does not know the ISNs.

## What is left

A late packet passes if the new connection's client could have sent its very header: its seq is up to 64 MB after the new ISN, and it acknowledges a byte that the new server has sent
(or may have sent, in the seconds after [its agent's crash](unverified-packets.md#a-window-that-stayed-wide)).
No gate can stop that one and pass its twin. It takes a new ISN that is not beyond the old numbers, as from a client that breaks TCP's rule or a late copy of an earlier SYN, and then a chance of the bytes sent in 2^32.
`KnownIssueNearNumbers.NoOldPacketPassesThoughBothEndsRepeatTheirNumbers` shows it.

No rule cures it. An old client may stay silent until every record of its connection has gone, then send once and connect again. Its tuple is by then like one that was never used,
and the late packet like that tuple's first data. Only to hold back every connection's data for 15 s would stop it. `KnownIssueAForgottenConnection` runs both.

## Not taken

- **A gate that has been away asks a quorum before it serves a hold.** That keeps the tuples open, in 210 lines. But a rebuild loses which of two holds is the newer, and 3 of 2,000 runs broke a promise.
- **Passing the vote of a connection that has closed.** A late copy of its SYN reopens the hold, and the word of its close may come after that. Two hosts would again differ only in their numbers.
- **A wait after the retirement.** A silent client may first speak long after any wait, and that packet be the late one.
- **Refusing a SYN whose ISN is near the last connection's.** The homes know only where a dead host's connections began, so this misses any that has sent much. To cover the gate's window it would refuse 1 in 64 reconnections, to remove part of a chance of about 1 in a million for a packet that is already late.
- **TCP timestamps.** A client may send none, and the kernel's path would need them too. They would lower the odds and leave the twin.
