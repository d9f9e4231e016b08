# A UDP flood made its own networks familiar

**Found by** the tester of the core.

**How it showed.** In a minute of 150,000 forged datagrams a second, players' first tries fell to 30%.

**Cause.** A forged datagram that met one of the flood's own flows passed for a moved client, and that vouched for its network.

**Fix.** In a flood, a UDP flow makes no new network familiar, whether it is confirmed or has moved.

**Cost.** None.

**Tests.** `BesiegedByDatagrams.AFloodMakesNoNetworkFamiliarAndItsPlayersKeepTheirs`.
