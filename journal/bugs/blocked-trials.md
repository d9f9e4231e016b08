# A usual list of blocks gave every forwarder a false fault

**Found by** two model-labelled testers, who blocked the private networks with the operator's own, and `::/0`. Every forwarder became a last resort, and blamed its firewall.

**Cause.** A forwarder tries its firewall with packets from a neighbour of its own address, or of the anycast address. The kernel's programs policed them like a player's.

**Fix.** Those packets already have a mark that spares them from shedding, and it now spares them from policing too. The only other packets with that mark have been policed at the card.

**Cost.** One more comparison for each packet at the TUN device, which was not measured.

**Test.** `test_no_forwarder_blames_its_firewall`.
