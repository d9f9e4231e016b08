# The question with an old byte, and the early SACK, harmed connections

Found by two model-labelled testers, one with real sockets and one with other systems. To save a second lost segment, [an agent asked far clients](../one-shut-window.md)
with one byte from before the server's SYN, and a home answered with a SACK whose ack was the client's ISN. Canaries asked in the same way.

| It showed as | Cause |
|---|---|
| A Linux NAT from before 6.1 reset every canary in a plain drain. | It calls a byte from before its window invalid, and its own TCP answers with a RST. That had the question's ack, which was exact. |
| A client read a wrong byte at 4 GiB. | "Before the SYN" was judged by a number that wraps. |
| A client freed bytes that its server never got, at 4 GiB. | The same for the SACK's ack. |
| One moved listener in 8,192 stood still for two minutes after a message of one byte. | The ingress dropped every ACK that looked like an answer, and the server's resends drew only such ACKs. |

**Fix.** Both are gone, and so are the two places that dropped what looked like an answer. A canary gets a keepalive with no data, whose ack is two behind.
Linux takes a RST that is one behind once it has had a FIN.

Such an answer looks like any ACK, and a cut-off site would probe and then reset its idle sender. So an isolated site does not probe a client for a single bare ACK,
unless the homes are probing that host's clients anyway, or the ACK came before any canary's could.

**What failed.** Ignoring every single ACK without a quorum made resets late in nine tests, since the homes' probes and a handshake draw such ACKs too.
Asking only once some client of the site had moved would have nudged a host's idle clients after every short gap.

**Cost.** In the twin of `experiments/young_moves.toml` at a scale of 0.002, seeds 9101 and 9102, 2 of 86,331 that moved are late, both FINs, where none was.
That is with [the new way to shut a window](forged-windows.md), and as many as with only the SACK switched off. In the test of young moves, 4 FINs of 30,000 connections are late where none was, and with busy forwarders 7 writes where the test allowed 5.
Of 3,000 far clients that lose a write and their FIN, 335 are late where under 40 were. A canary now uses its client's one answer in 500 ms.

**Tests.** `FarEnds.*`, `CanariesTest.*`, which checks each question's numbers, and `Decision.AnIsolatedSiteLeavesAloneAClientThatMayOnlyHaveAnsweredItsHost`.
The testers' scripts pass, the first also with Debian's Linux 5.10 as the NAT.
