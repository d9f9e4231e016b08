# A judge that changed with the lean lab

Each connection now draws from its own dice, so a seed gives another run than before. `Checker.PerfectFabricIsNotChargedWhateverTheRouterAndTheLinksDo` then charged a perfect fabric with one late UDP flow. The test, its seeds and its limits are unchanged.

| Judge | Before | Now | Why it is as strict |
|---|---|---|---|
| The excuse for a UDP server's late goodbye | One trip from the first try that the emulator did not lose | Two trips, if the last loss was of a repeated goodbye | The judge was wrong. A server repeats its goodbye only when the client's next arrives, so a perfect fabric needs both trips. No other datagram is repeated, so none gains anything. `Excuses.AServersGoodbyeWaitsForTheClientsNext...` checks the case and its two neighbours. |
