# "Can lose a site" said yes of the only relay

Found by a model-labelled tester. With the link between two of three sites cut and gone round, `status` counted three voting sites. Losing the third then stopped the fabric, and reset live players.

A forwarder knew only its own ways, and the relay's own are all direct. A site's view now says which sites each one reaches, and `status` objects if any two live sites are joined by one other alone.
The cost is a field for each site in a view. Tests: `SafetyTest.ASiteCannotBeLostIfItAloneJoinsTwoOthers` and `VerdictsTest.TheViewSaysWhomEachSiteReaches`.
