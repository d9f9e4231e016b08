# Long datagrams from a slow uplink were overtaken

**Found by** the tester of the core: 33 of 50 datagrams of 6,000 bytes, at 500 kbit/s. Release 0.5.0 kept their order.

**Cause.** An ingress passed an unfinished packet on 30 ms after its first piece, though more were still coming. Since it keeps no copy, the rest had to follow through other sites.

**Fix.** The wait counts from the latest piece.

**Left.** Under 400 kbit/s, full pieces are over 30 ms apart. A longer wait would delay every packet whose pieces the routers have really spread.

**Test.** `Fragments.FromASlowUplinkKeepTheirPlaceInTheFlow`.
