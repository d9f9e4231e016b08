# Clients that keep their port

Both faults were found by a model-labelled review of 0.3.0. A tuple cannot change servers while a packet of its last connection may come, so each fix is a refusal.

## A UDP flow outlived its dead host's votes

The votes went 160 s after the host's retirement. A client that had ignored its errors and gone on sending then reached a second server.

A home now keeps such a vote until it has not been asked about the tuple for 160 s. A new home that copies the vote keeps it too, and a handover carries the times.

**The cost.** A client that starts a new session from the same port sends the very same datagrams, so it too is refused until it pauses. `udp_timeout_ms` is the operator's word
that no old session lasts so long, and lifts that. The test that demanded service within five minutes is now `KnownIssueADeadHostsUdpTuple.ServesAClientThatKeepsTryingWithinFiveMinutes`.

**What is left.** If the witnesses lose their votes together once the host is forgotten, or the fabric starts anew, nothing has a record of the flow
(`KnownIssueADeadHostsUdpTuple.StaysClosedThoughEveryHomeIsLostAtOnce`). An empty fabric could only refuse all UDP. Deposits might cover the first case; that was not tried.

Tests: `ADeadHostsUdpTuple`.

## A TCP client never left a host that was no use to it

After a port had changed hands, a client that retried stayed with the old owner for ever, and with a server that failed its check for 446 s. A round prefers the tuple's vote, and each SYN renewed the hold.

- The gate refuses a new ISN if another server has claimed the port, here or elsewhere, or if the tuple's server has failed its check for 2 s. The hold then runs out. A drain keeps its five minutes.
- The gate's refusal was not enough. Tries under 2 s apart kept the vote above the floor, so no release freed it. The runner now refuses without a round if the voted host is not the claimant,
  or is closed and has given no route for a SYN of the last 3 s. A gate that refuses a tuple which it does not hold withdraws the old route.

The client is served 20 s after a close, or 145 s after the last SYN that the old server got.

Tests: `ManyHosts.AClientThatKeepsItsPort*`, `PlayersTest.AClientThatKeepsItsPort*`.
