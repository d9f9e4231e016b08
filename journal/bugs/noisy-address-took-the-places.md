# One address shut out all new players of its forwarder

**Found by** a tester of the core.

**How it showed.** One address opened 3,000 UDP flows a second, and sent each datagram twice to a server that ignored them. After 25 s every other new player at that forwarder was refused as `busy`, with the tables 6% full. Connections to a server that accepted nobody did the same to TCP.

**Cause.** An ingress's places for unconfirmed flows knew no addresses, and run out long before a table is crowded. Repeats from a familiar network could take every share and the overdraft.

**Fix.** The ingress counts its places by address, in two rows of shared counters. Once as many are in use as the common share has, or half of TCP's credit for repeats is gone, an address with 256 places and a 64th of all gets no more. It does not join a line either, where it would hold up the others.

**Cost.** Two hashes for each new connection, and 8 kB. One address gets a third of an ingress's room for flows that are never confirmed, in place of five eighths.

**Test.** `EachKindOfFlow.ANoisyAddressThatRepeatsItselfLeavesPlacesAtTheIngress`.
