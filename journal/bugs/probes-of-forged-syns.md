# Forged SYNs drew a minute of probes

**Found by** the model-labelled tester of the core's fixes. One of three sites was lost after 1,000 forged SYNs, and their addresses got 23 times the flood's bytes.

**Cause.** A home does not hear whether a handshake has ended. So it probed each forged SYN of the last 145 s like a silent player.

**Fix.** The gate tells the homes of a handshake that is unfinished 4 s after its last SYN (`HalfOpen`), and takes that back if it ends after all. A home sends those 50 probes a second in all.
A vote has no bit to spare, so the home keeps hashes beside the table. If the first message is lost, the address is probed as before.

We did not use `Finished` for this, since a client whose ACKs were all lost believes that it is connected, and would never be probed. Nor the budget for answers, which a lost site's real players would exhaust.

**Cost.** A new message, which 0.5.0 skips, and up to 4 MiB at a home. The gate's sweep visits unfinished handshakes in every lap.
In a flood, a silent client may go unprobed if its handshake took over 4 s and the homes have not yet heard of its end. It is reset at its next packet.

**What is left.** The SYNs of the host's last 5 s, which is the tester's own case. A real client may have connected in the host's last moment, and is owed its probes for a minute behind a slow router.
To announce every handshake's end would shrink the 5 s to a round trip, for one more message to every site for each connection.

**That was built later, and not kept.** With every handshake reported unfinished at once and taken back at its end, the test's flood drew no more than its SYNs. But with the 50 probes used up, as in a flood,
1 of 30 simulated losses of a site left a real client unreset 3.9 s after its server's death. A client whose handshake ends as its site dies is a forged SYN to every node that is left, and a hang is the worse harm.

**A third attempt** needed no message. Votes from a host's last 5 s kept their first four rounds, and their later ones shared the 50 probes a second. For 15,000 SYNs, of which a tenth were real,
the probes fell from 334,653 to 52,745, which still amplifies. And from 10 to 12 s after the death, 423 of that host's 443 real clients got no probe, where all had got one. Behind a slow router they would hang, so it was not kept.

**Tests.** `ForgedFlows.*`, and `KnownIssueForgedFlows.OfAHostsLastSecondsDrawNoMoreThanTheirSyns` for what is left.
