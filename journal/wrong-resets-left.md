# Three wrong resets that stay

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
