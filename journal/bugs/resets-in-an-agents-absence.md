# A server's RST was lost in its agent's restart

**Found by** a model-labelled tester: none of 20 clients that only listened was told in 330 s.

**Cause.** A RST always goes to the agent, and TCP never resends one. The next agent asked only the servers of connections that had been in the kernel.
Its question had the table's old number, so the host's RST had that too. The client ignored it, but the hold took it for the end.

**Fix.** An agent that starts without a handover asks the server of every open connection, or probes the client of one that has carried no byte.
If such a question draws a RST whose number may be old, it probes the client, whose answer draws an exact one.

**Cost.** One more bare ACK each way for each connection after a restart, at 10,000 a second.

**Tests.** `test_a_servers_reset_outlasts_its_agents_restart`, `Handover.OnlyAnAgentThatWasAwayAsksWhetherItsServersStillHaveTheirSockets`.

## Two more ways

Both were found by a model-labelled tester.

- **Young connections.** One whose first bytes were unacknowledged was left to its resends, though the kernel had passed the acknowledgement. Such a hold is now probed too. Every such probe is sent twice, since a client ignores one that closely follows a home's.
  Test: `test_so_does_that_of_a_connection_which_the_table_takes_for_unused`.
- **A full queue.** When a server with 19,000 players was killed, a thousand or more of its RSTs found no room at the TUN device. The kernel now counts the RSTs that it hands over. If the agent has read fewer, it asks every server, as after a restart.
  That costs a second parse of each reply in user space. Test: `test_so_does_one_that_the_agents_queue_has_no_room_for`.

## A probe that the client ignored

**Found by** the first test above, which failed by chance. With an absence of 750 ms, 14 of 50 clients were not told.

**Cause.** Linux answers one probe in 500 ms. The homes probe the clients of an absent agent, and no agent hears the answers. If the next agent's only probe came just behind one of theirs, it was ignored.

**Fix.** That probe is sent again after 510 ms, unless the tuple has a new connection by then. Then all of 140 were told, within 1.7 s of the agent's stop.

**Cost.** One more packet to a client whose server's RST may have had an old number.

**Test.** `OldReset.AfterARestartItsClientIsProbedTwiceAndOnlyThenGetsIt`.

### That probe hung the client's next connection

A regression of that fix, **found by** a model-labelled tester. Of 300 players behind a Linux NAT who came back from the same port, up to 21 hung for 14 to 18 s.

**Cause.** The second probe went to clients that had long been reset. One whose next SYN was on its way answered it with a RST, after which its NAT passed no more of the new connection.

**Fix.** No probe follows a RST by more than a moment. The RST that answers a question after an absence is kept until the client answers either probe, or for 510 ms after the second. Any other passes at once, with one probe.

**Failed.** To send that RST just behind the second probe: up to 63 of 300 hung. Presumably the client answered the probe before it closed, and the RST which that drew met its next SYN.

**Not chosen.** Only to leave out the second probe for a client that has answered. The hang showed as well when the first RST had the right number, and such a client has closed before the first probe comes.

**Cost.** After an absence, such a RST is later by a round trip, or by up to 1,020 ms for a client that answers no probe.

**A regression of this fix,** found by another model-labelled tester: a kept RST was lost in a handover or a second restart, and none of 40 silent players was reset.
The hold now says that one is owed, in a bit that was unused, and the next agent begins its probes again. After such a handover it also asks all its servers again.

**Open.** After an absence of 950 ms, a client whose firewall drops the probes was reset at 2.26 s, in place of 1.15 s: `KnownIssueOldReset.AClientThatAnswersNoProbeGetsItAtOnce`.

**Tests.** `OldReset.*`.

## Open: late on a busy host

A model-labelled tester suspected it. With 19,000 connections and an agent that was away for 0.5 s, the last resets came after 2.3 to 3.2 s, whether 100 sockets had closed or all.

*Failed attempt:* ask the first 50,000 at 50,000 a second. On two shared cores the last resets then came after 2.3 to 3.7 s. The agent spent 1.6 s in the kernel, which carries each question and each answer within its write.
In one of 18 runs live connections were reset too, probably since the starved host was taken for dead; that was not traced. So the pace stays.
A cure would ask only about the RSTs that were lost, which the kernel's hook would have to record.

Test: `KnownIssueLateQuestions.TheServersOfABusyHostAreAskedInTimeAfterItsAgentsRestart`.
