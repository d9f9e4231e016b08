# A yield undid the round that was about to win

## The problem

A UDP flow that the router moves as it opens runs two rounds, which may be for different hosts. Beside a dark site, and on long links, such flows were refused ([ties.md](ties.md)).
That entry put it down to the steps' outlasting the first datagram's 850 ms. So the plan was to give a tied flow more time, and to send its next datagram to the winner.

I built that first. Traces of the refusals that were left showed that most were no ties. Of four sites with one dark, one round had two votes, which are the witnesses', and was overriding the third.
The other round had one vote, took that for a tie, and asked the lower host to yield. If that was the winner's host, its gate rejected the `Admit`, and both began again, often more than once.

## The options

Each script draws three to six sites with one dark, and moves 16 flows between two of them before the first round can have been heard there. The first sweep has links of 4 to 190 ms one way, and the second of 88 to 175 ms.

| Change | Refused of 14,400 | Of 8,000 |
|---|--:|--:|
| None | 119 | 572 |
| A tied opening lasts 1,375 ms, and admits a later datagram | 44 | not run |
| That, and a lookup that finds two young votes waits as long before its bar | 22 | not run |
| A round that the witnesses deny for a running rival goes over to the rival's host (chosen) | 0 | 0 |
| All three | 0 | 0 |

The chosen change is one condition. The others needed a new field on the wire and a new time, and gained nothing beside it, so they are not kept. A true tie, in which neither round has the witnesses, is still broken by a yield.

A round may propose any host at any time, so the model is unchanged. It goes over only for votes under 850 ms old, since an older vote may be stale and its host no fit choice.

Tests: `Ties.OfFarSitesBesideADarkOneRefuseNobody` and `Ties.OfFartherSitesBesideADarkOneRefuseNobody`. Both fail without the change.
