# The lab damaged replies through another site's exit

**Found by** the model-labelled tester of the core. With `replies = "forwarder"` and a drained site, about half of that site's replies reached their clients with wrong checksums.

**Cause.** A network card finishes the checksum of a tunnel's inner packet. The lab's relay did that for packets to a server, and not for replies. The nodes were not at fault.

**Fix.** The relay finishes both. **Test.** `Relay.FinishesTheChecksumOfAReplyOnItsWayToAnExit`.
