# A host that loses most of what it is sent

**Found by** a model-labelled tester. At 70 to 85% loss the host stayed alive and healthy, and went on getting new players. Some of those were turned away, and others waited for seconds.

**Cause.** It is never silent for 200 ms, and nothing else was measured.

**Fix.** The agent counts the gaps in the numbers of its monitors' datagrams. If over 60% are missing twice in a row, it reports a fault and closes.

**Cost.** A fabric whose every site loses over 60% of its own datagrams refuses everybody. So does a site's only monitor close the site's hosts, if it is the one that loses them.

**Left.** The connections that it already has: `KnownIssueWays.NobodyHangsAtAHostThatLosesMostOfWhatItIsSent`. No cure was built.
A verdict by the rate of loss would reset the players who get through. Copies would have to be about twelve of each packet, sent to a link that may be losing because it is full.

**Test.** `OneWay.AHostThatLosesMostOfWhatItIsSentSaysSoAndGetsNoNewPlayers`, which failed before.
