# Clients that keep their port

Both faults were found by a model-labelled review of 0.3.0. A tuple cannot change servers while a packet of its last connection may come, so each fix is a refusal.

## A UDP flow outlived its dead host's votes

The votes went 160 s after the host's retirement. A client that had ignored its errors and gone on sending then reached a second server.

A home now keeps such a vote until it has not been asked about the tuple for 160 s. A new home that copies the vote keeps it too, and a handover carries the times.

**The cost.** A client that starts a new session from the same port sends the very same datagrams, so it too is refused until it pauses. `udp_timeout_ms` is the operator's word
that no old session lasts so long, and lifts that. The test that demanded service within five minutes is now `KnownIssueADeadHostsUdpTuple.ServesAClientThatKeepsTryingWithinFiveMinutes`.

A model-labelled tester then replaced every forwarder at once. No host was left to list the tuple, and it opened. A home now goes on depositing a forgotten host's votes while any of them is asked about.
A copy says which are in use, so that the new home starts their 160 s again. That costs the deposits' renewals for as long as one such client sends.

If the deposits were lost too, the rebuild waited until the host was forgotten, and then opened the tuple. A home now takes any UDP tuple that it hears of in that wait for the retired host's.
So a newcomer that was refused in the wait, and keeps its port, must also pause before it is served, unless `udp_timeout_ms` is set.
A tester lost those presumed votes by restarting two homes in the wait. A home that is behind now sends them to a new one, in pages that count for no catch-up. If all forwarders restart at once they go, but the stewards then begin the 160 s again.
That leaves a gap if all of a shard's homes restart together in the wait, before [etcd lists](bugs/closed-tuples.md) the tuple, and a steward that is not among them runs on.

**Not taken: telling a new socket by its IP ids or flow label.** An unconnected socket's ids jump, NATs rewrite them, and a session may go on from a new socket on its port. A wrong guess would be a second server.

Tests: `ADeadHostsUdpTuple`.

### What no rule can stop

If the homes and their deposits are lost together once the host is forgotten, and [etcd's list](bugs/closed-tuples.md) lacks the tuple, or if the fabric starts anew, no node has a record of the flow. Its next datagram is then byte for byte a new flow's first,
and a fabric that refused it would refuse all UDP. `KnownIssueADeadHostsUdpTuple.StaysClosedThoughEveryNodeLosesItsMemory` runs both.

## A TCP client never left a host that was no use to it

After a port had changed hands, a client that retried stayed with the old owner for ever, and with a server that failed its check for 446 s. A round prefers the tuple's vote, and each SYN renewed the hold.

- The gate refuses a new ISN if another server has claimed the port, here or elsewhere, or if the tuple's server has failed its check for 2 s. The hold then runs out. A drain keeps its five minutes.
- The gate's refusal was not enough. Tries under 2 s apart kept the vote above the floor, so no release freed it. The runner now refuses without a round if the voted host is not the claimant,
  or is closed and has given no route for a SYN of the last 3 s. A gate that refuses a tuple which it does not hold withdraws the old route.

The client is served 20 s after a close, or 145 s after the last SYN that the old server got.

Tests: `ManyHosts.AClientThatKeepsItsPort*`, `PlayersTest.AClientThatKeepsItsPort*`.
