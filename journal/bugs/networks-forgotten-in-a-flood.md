# A long UDP flood made a forwarder forget its players' networks

**Found by** the tester of the core.

**How it showed.** After 10 to 20 minutes of a flood, first tries fell to 5%.

**Cause.** No UDP client renewed its network in a flood, while the set went on ageing.

**Fix.** A client renews a network that is already familiar. The tester's run of 11 minutes was not repeated.

**Cost.** A flood can keep a network familiar whose players have left.

**Tests.** `BesiegedByDatagrams.AFloodMakesNoNetworkFamiliarAndItsPlayersKeepTheirs`.
