# A host closed again just after its carrier returned

**The problem.** `test_a_host_whose_players_card_loses_carrier_closes_and_resets_them` failed in 2 of 15 runs. The host opened, called its gateway silent 0.4 s later, and opened again after another 0.4 s. A UDP player who had just joined got an error. In 0.5.1 the test waited round this.

**Cause.** Linux begins to seek the gateway while there is no carrier, and asks only once a second. `GatewayWatch` counted that time towards its 1.5 s.

| Option | Verdict |
|---|---|
| Count the 1.5 s from the carrier's return | Not built. Linux's last question may have been lost in the dark, so its search would still fail, and replies would wait for up to a second. |
| Seek every gateway when the carrier returns | Tried. It closed the host over an unused IPv6 gateway that had really gone. |
| Delete the neighbour's entry | Tried, and passed 4 of 4 runs. But a new agent must do the same, since it cannot know when a search began, and that would drop the packets that wait in a sound search. |
| **Begin a search again if one is under way or has failed** | Chosen. Setting the entry's state to none stops Linux's timer and keeps its queue. It is done when the carrier or the route returns, and when an agent first sees the gateway. |

**One question was too few.** The test's IPv6 case then failed in 2 of 5 runs: the host had sent its question, and the router, whose end of the link was not ready, had not got it. With Linux's usual timer, replies would wait for a second. So the search now begins again at each look, for the first 1.5 s.

**Tests.** `test_a_host_stays_open_once_its_carrier_is_back` stretches Linux's wait between questions to a minute, so only the agent's questions count. Its four plain cases (either family, with and without a restart) fail on 0.5.1. In two more, the gateway loses the first two questions. The older test has lost its wait, and checks IPv6 too. Its router used to lose its IPv6 address with the link, which was the gateway that had really gone.
