# A host that loses most of what it is sent

**Found by** a model-labelled tester. At 70 to 85% loss the host stayed alive and healthy, and went on getting new players. Some of those were turned away, and others waited for seconds.

**Cause.** It is never silent for 200 ms, and nothing else was measured.

**Fix.** The agent counts the gaps in the numbers of its monitors' datagrams. If over 60% are missing twice in a row, it reports a fault and closes.

**Cost.** A fabric whose every site loses over 60% of its own datagrams refuses everybody.

**Failed.** To believe a site's only monitor. A model-labelled tester made that one path lossy, and the host closed though all its others were sound. It now takes two senders, or one and the like loss of the datagrams from other sites. Those alone close no host, since the links may be at fault.
Tests: `OneWay.OneLossyPathClosesNoHost`, `OneWay.NorDoLossyPathsFromEveryOtherSite`, `Ways.ALossyHostSaysSoThoughItsSiteHasOneForwarder`. Soundings within a site use another channel, so that a narrow host's lost ones do not count.

**Left.** The connections that it already has: `KnownIssueWays.NobodyHangsAtAHostThatLosesMostOfWhatItIsSent`.
Two cures were tried on that test, where 9 of 48 connections hang, and neither was kept. Resetting those whose server's bytes go unacknowledged for a second reset 14, and 8 still hung: the host never sees the segments that it loses. Resetting all of them after a second of the fault left none hanging, but reset 41.
A verdict by the rate of loss would reset the players who get through. Copies would have to be about twelve of each packet, sent to a link that may be losing because it is full.
Nor can one connection be judged in time. Take two runs in which its client's segment and first two resends are lost, as two in five are. In one the next resend gets through, and in the other none does.
Until then no node can tell them apart, and the first is owed no reset.

**Test.** `OneWay.AHostThatLosesMostOfWhatItIsSentSaysSoAndGetsNoNewPlayers`, which failed before.

## Two more attempts

The host cannot see what it loses, but it can ask. While it had the fault, it sent each TCP client an old byte every 50 ms, whose answer shows any bytes that are missing. Both forms were run on that test:

| | Hanging | Reset |
|---|---|---|
| As it is | 9 | 0 |
| A client with missing bytes is nudged, so that it never backs off | 2 | 0 |
| The same, and it is reset after a second without progress | 0 | 13 |

Neither was kept. The second resets 13 players to spare two a wait, and a flood at the host's link would be enough to cause it. The first cures only some, draws 20 more packets a second from every client into a link that may be full, and gives [a soft error](nudge-without-an-error.md) as often.
