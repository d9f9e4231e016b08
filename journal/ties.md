# Two rounds that tie refused their client

Found by a model-labelled review of 0.3.0. A UDP flow that the router moves during its round runs two. With different hosts and half of the sites each, 64 of 160 such flows were refused, with no fault.
The witnesses' grants overrode only a dead rival's votes, though the model's `OVERRIDE` never asked for a verdict. They now override any rival's.

Two rounds with one ballot still tied, since neither was the later. The higher host's now is, in the model too. It costs nothing.

What is left: with an odd number of sites and one dark, each round may have half of the rest. The dark home may have made a quorum with either, so neither may go on.
A runner could take back its own home's vote, if it could show that no collector had counted it. That was not built.

Tests: `NeedlessRefusals.ATieRefusesNobody`, `VotesTest.OfTwoTiedRoundsWithOneBallotExactlyOneGoesOn`, and `KnownIssueTies`.
