# Floods, and one program for all threads

| Old test | New test | Why it is as strict |
|---|---|---|
| `Flood.AUdpClientThatSendsOnceIsRefusedInTimeAndItsNextTryOpens` had a client from a network of its own. | Its client is in the flood's network. | The old client now gets in, and its server's answer would have passed for the refusal. The limits are the same. |
| `Flood.AfterAFailureASynThatGetsNoTurnIsRefusedAndNotDeferred` had such a client too. | Its client is in the flood's network, and the answer must be a RST. `AfterAFailureAStrangerFromAnotherNetworkGetsIn` has the old client, who must get in. | Each keeps the old check, and adds one. |
| `LentRoutesTest` grew its table by lending a whole new memory. | It moves to a larger table in the same memory. | That is how the product now grows it. The checks are the same. |
| `TunnellingTest` loaded the programs itself. | It loads them through `ForwarderPrograms`. | The rows and checks are the same. |
| `scenarios/floods.toml` had only TCP. | It also has UDP players and a UDP flood. | Its expectations are the same, and cover more. |
