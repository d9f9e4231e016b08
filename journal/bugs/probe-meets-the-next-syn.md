# The probe for an owed RST can break its client's next connection at a NAT

A tester of the fixes found this, in a change that had not been released. A client behind a Linux NAT got its server's RST, and connected again from the same port. A probe for the old connection then met its SYN. The client answered with a RST, which closed the NAT's new entry, and the new connection hung for 15 s or more.

**Narrowed, and not fixed.** A tuple that has had a whole connection since gets no more probes for the older one. A probe and the very next SYN can still cross.

| Option | Finding |
|---|---|
| Take the probes out | A listener whose RST died with an exit would again wait for ever, which needs no reused port and no NAT. |
| Hold back the SYN-ACK until the probe's answer is due | Not built. The kernel passes it, so the handshake would first have to be taken from the kernel. |
| Reset the new connection when that RST is seen | It would be a wrong reset for every client without such a NAT. |

The narrowing has no test of its own.
