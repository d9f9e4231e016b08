# Refusals amplified a flood 7.6 times

**Found by** the tester of the wire.

**How it showed.** Empty datagrams for an unclaimed port each drew an ICMP error and a goodbye, at 50,000 a second.

**Cause.** Only ports of no service had a limit. The same held for every other refusal, for each datagram of an ended flow, and for a gate that refused each repeat of one SYN's `Admit`.

**Fix.** `AnswerBudget`, in the notifier. A flow's datagrams pay for its answers, at three quarters of their size. The rest comes from small allowances for each network, and shared ones. Known networks need no shared allowance for a first refusal, and the end of an open flow is always told. The same flood now gets 0.30 times its bytes.

**Failed attempts.** At first a tuple that was anywhere in the log of resets paid for its next one. The tester of the fixes showed that half of 18,000 listeners with fixed ports then missed their second host's death. Then a tuple that had been told in the last 15 s paid. The tester of the core showed that 409 of 2,000 players of one /24 got no goodbye when they tried again after 10 s. For a dead host's tuples that time is now 5 s. One bucket for everybody would let a flood silence the refusals of a lost site's players.

**Cost.** Two lookups in small tables for each UDP answer, and one for each datagram with no route; up to 5 MB a node. In a flood, a refused player with short datagrams may need a third try and get no goodbye. A TCP vote for a host in doubt still draws its probes, whoever sent the SYN.

**Tests.** `Floods/Reflection.*`, `Refusals.OfAFullHostComeOnceASynInAFlood` and `NotifierTest.AnEndedFlowThatGoesOnSending*`.
