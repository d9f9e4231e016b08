# A host that loses most of what it is sent

**Found by** a model-labelled tester. At 70 to 85% loss the host stayed alive and healthy, and went on getting new players. Some of those were turned away, and others waited for seconds.

**Cause.** It is never silent for 200 ms, and nothing else was measured.

**Fix.** The agent counts the gaps in the numbers of its monitors' datagrams. If over 60% are missing twice in a row, it reports a fault and closes.

**Cost.** A fabric whose every site loses over 60% of its own datagrams refuses everybody.

**Failed.** To believe a site's only monitor. A model-labelled tester made that one path lossy, and the host closed though all its others were sound. It now takes two senders, so a site with one forwarder gets no such report (`KnownIssueWays.ALossyHostSaysSo...`).
Test: `OneWay.OneLossyPathClosesNoHost`. Soundings within a site use another channel, so that a narrow host's lost ones do not count.

**Left.** The connections that it already has: `KnownIssueWays.NobodyHangsAtAHostThatLosesMostOfWhatItIsSent`. No cure was built.
A verdict by the rate of loss would reset the players who get through. Copies would have to be about twelve of each packet, sent to a link that may be losing because it is full.

**Test.** `OneWay.AHostThatLosesMostOfWhatItIsSentSaysSoAndGetsNoNewPlayers`, which failed before.
