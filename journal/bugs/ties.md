# Two rounds that tie refused their client

Found by a model-labelled review of 0.3.0. A UDP flow that the router moves during its round runs two. With different hosts and half of the sites each, 64 of 160 such flows were refused, with no fault.
The witnesses' grants overrode only a dead rival's votes, though the model's `OVERRIDE` never asked for a verdict. They now override any rival's.

Two rounds with one ballot still tied, since neither was the later. The higher host's now is, in the model too. It costs nothing.

Tests: `NeedlessRefusals.ATieRefusesNobody`, `VotesTest.OfTwoTiedRoundsWithOneBallotExactlyOneGoesOn`.

## Beside a dark site

With an odd number of sites and one dark, each round may have half of the rest. The dark home may have made a quorum with either, so neither may override. Only the hosts know whether a round was admitted.

The runners now ask the lower host to yield. If it does not hold the tuple, it raises that tuple's floor to the present and releases its votes, and both rounds go on for the other host.
The model needs no change: its floor is one tuple's, and rises at any time. A restarted agent takes the latest such floor for every tuple's, so a round that was under way may be run again.

## Four far sites

Found in a campaign of the simulator. A UDP flow's first round gave up at its first denial, and the lookup that followed left no time for a second round and its override.
A first round that the witnesses have granted now overrides at once. If the denial comes before their grants, it still gives up, since the flow is more likely one that has moved.

## Far sites beside a dark one

Found by the simulator, in seed 140002651. The yield came only in a second round, after a lookup. With 206 ms between the two ingresses, the first had refused the flow by then: up to 26 of 32 in a script.
A denial now says whether the rival's vote is young and has no route. Beside a dead seat, a first round that meets such a vote goes on, and so breaks its tie at once. The rules of voting are the same, so the model is too.

Asking for the yield only once an override had been denied was tried first, and saved few. Between still farther sites the steps can outlast the 850 ms: at 258 ms, 16 of 896 flows were refused (`KnownIssueTies`).

Tests: `Ties`, `YieldsTest`.
