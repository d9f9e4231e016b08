# Fragments in a handover

**Found by** a model-labelled tester: 30 handovers lost 3 of 1,844 datagrams of 2,000 bytes behind a slow uplink, uncounted.

**Cause.** A forwarder did not hand over the pieces that waited for the rest of their packet.

**Fix.** It keeps a copy of them for as long as they can be joined, and its successor joins them anew.

**Cost.** Up to 1 MB more. Pieces beyond that, as in a flood of them, are still not handed over.

**Test.** `Handover.ADatagramWhoseFragmentsComeOnBothSidesOfItArrivesOnce`.

The same tester found that the longest datagrams never pass: the joined packet and the fabric's header must fit one UDP datagram. The manual now states the limit.
