# A dead host's silent clients hung when forwarders restarted

**Found by** a model-labelled developer, with random scripts: a host or site dies, and most forwarders crash within a second of it, for up to 4 s or for good.
In 6 of 2,000 some silent TCP clients had no reset after 20 s, though a majority of the sites had forwarders.

| Cause | Fix | Test in `SilentClients` |
|---|---|---|
| A home plans its probes when it first doubts a host, for the seats that it has then. It planned more after a rebuild or a ledger, but not after a copy from the other homes. If they restarted in turn, nobody was left with a plan. | Every seat that catches up while a host is in trouble begins its own rounds. | `AreResetThoughEveryHomeRestartsInTurn`: 14 of 48 hung |
| A home that got no witness's answer gave the client's packet back to its ingress, and still took the client for heard. That ingress crashed before it had briefed the homes. | The home keeps a copy, as after a brief, and takes over if the ingress fails. | `AreResetThoughTheIngressOfTheirAnswersCrashes`: 10 of 48 hung |

Each test fails with only the other fix. `AreResetThoughTheirVotesComeFromALedger` fails without [the earlier fix](../ledger.md#a-sibling-has-the-seats) for ledgers.

**Cost.** While a dead host's votes last, a seat that moves may probe its clients again. In `site-return-kept` and `site-return-empty` that was about a fifth more probes, in one run each. It was not measured at a large scale.

**Left.** Of 7,000 such scripts, those that still leave clients hanging all have forwarders that never return. Nearly all leave too few sites for a verdict (`KnownIssueDeadlines.SilentClientsAreResetWhenTwoOfThreeSitesDie`).
If the homes lose their ledgers as the host dies, no node has a record of its clients, so there is nobody to probe: `KnownIssueSilentClients.AreResetThoughEveryHomeLosesItsMachine`.
