# A random stream for each part of the simulator

## The problem

One generator served a whole run. Each datagram between sites drew from it, so one more message anywhere gave every later fault and player other numbers. CI's fixed seeds therefore met new runs after every change,
and scripted tests met new timings.

## The choice

The plan, the faults, the players, the game servers, the processes, etcd, the links and the soundings now each have a stream. A stream for each link and each client would isolate more, but a change to the product
also moves the times at which they draw, so their runs would differ anyway.

## What it showed

Two of 843 tests had passed by the luck of their draws.

- `KnownIssueNoMajority.AUdpFlowThatTriesTwiceASecondAsASiteDiesIsAnsweredInTime` showed its late answer at one moment of the site's death. It now tries ten moments.
- `Ties.OfFarSitesBesideADarkOneRefuseNobody` refused flows with four sites. That was the known bug of ties, in a case that we had thought safe, so the test stayed as it was.
