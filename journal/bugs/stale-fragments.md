# A datagram ended with another player's bytes

**Found by** the tester of the wire.

**How it showed.** Of 40,000 fragmented datagrams from behind one NAT, 32 to 384 came with another player's tail.

**Cause.** A piece that was passed to a home also stayed behind for 850 ms, at the ingress and again at the local home. It was joined to the next datagram with its IP id.

**Fix.** A piece is in one place at a time. A lone piece waits at its ingress for up to 30 ms. Once four like it from its address have waited in vain, it leaves at the next tick. All 40,000 then arrived whole, with threads and with a scattering router.

**Failed attempts.** At first only a first piece waited, and not after one vain wait. The tester of the fixes showed that reversed pieces, and the datagram after a lost piece, were then overtaken. Only removing the piece from the ingress would have reordered every datagram that straddles a tick, and a fixed wait of 30 ms would have widened the time in which two ids can meet.

**Cost.** An address's first four scattered datagrams are 30 ms late. A piece whose rest the network has lost can still meet the next datagram with its id, as in any IP stack.

**Tests.** `Fragments.OfADeliveredDatagramNeverJoinTheNextWithItsId`, over 576 pairs of ways, and `Fragments.KeepTheirPlace*`.
