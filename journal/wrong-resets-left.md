# Wrong resets that stay

None of these has a fix that was built. This says how far each got.

**A handshake that ends at another site, in a cut** ([the part that is fixed](bugs/late-handshake.md)). It now has a script, `KnownIssueResets.ALateHandshakeThatEndsAtAnotherSiteGoesOn`.
The new ingress sees an ACK with the handshake's numbers, which is also what any idle, unused connection answers to a probe. Sparing all of those for 1,150 ms from their first packet
would make their resets late after a real loss. The age of the vote would tell the two apart, but no message carries it for a routed vote, and a new field restarts the whole fabric.

**`/dev/shm` is cleared between two agents,** and had the table.

| Way | Why not |
|---|---|
| Leave the table on the disk when `/run` has no room | That agent needs more CPU, and loses its players to a restore of `state_dir`, or to a disk that hangs in a restart. Those are no rarer. |
| Give systemd a descriptor of the table | It keeps one through a restart, but not from a stop to a start, which is when somebody tidies a machine. |
| Write the table back at a stop | It covers no crash, and puts up to a whole table's writing into every restart. |

**A served UDP player was refused once,** in `kernel.host_firewall` under [stolen cores](stolen-cores.md). No output was kept, and it was not reproduced.

**Two seeds of a campaign.** With handovers drawn and servers' RSTs demanded, 4,000 runs from seed 740000001 had no hang, and no finding that we could lay to a handover.
They had 12 wrong UDP resets at an isolated site, which is a stated limit, and two others. Both of those come with an operator's removal of sites, and were fixed later: [one](bugs/half-beside-a-removal.md), [the other](bugs/no-way-to-an-agent-without-etcd.md).
A late answer (740002716) and a refusal in a calm (740003843) also show in 0.6.0, and were not traced.
