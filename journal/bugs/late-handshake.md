# A connection that opened in the middle of a cut was reset with its host's others

**Found by** `--seed 103005431` and `--seed 103004468` at commit 6ed565cc.

**Cause.** The server's first SYN-ACK was lost with an exit. Its second passed a cut that had lasted for most of a second. The verdict came half a second later, and the cut healed before the connection's own path had been out for a second.

**Not the judge's fault.** Counting the outage from the first SYN passes both seeds, but the ingress could know better: it had the client's repeated SYN, and then its ACK.

**Fix.** A case that begins while the tuple's SYN is still being opened at that ingress is not ended as dead or gone for 1,150 ms, and its homes are not briefed until then. A host that really dies as it sends its SYN-ACK
still has its client reset in time, since that ACK comes within a round trip. A client that the router moves between its last SYN and its ACK is not covered.

**Test.** `ALateHandshake.IsNotResetByTheVerdictOnItsHost`, with and without a cached route.
