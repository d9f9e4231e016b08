# In a split, one datagram on the wrong side ended a live UDP flow

**Found by** the simulator: seeds 500001123, 520005054, 520007570 and 520019525 of 0.6.0.

**Cause.** When several sites fell silent together, any datagram at the majority drew an error. It could be a straggler, a short visit, or the last of a session whose port had a new one on the other side.

**Fix.** No deadline covers the loss of several sites, so the client must now stay. If it came before the router should have left those sites, its datagrams must span 950 ms with no gap over 1.2 s. Later they must span 250 ms, which rules out a lone straggler. After 16.5 s no straggler is left, and any datagram does.

Seed 520005054 still fails. There one site alone is cut off, so its clients' errors are due within 2 s, and the stated limit applies. Its cuts began at different times, which is why the judge does not recognise it.

**Cost.** If two sites die together, a UDP client is told up to a second later. One that sends less often than every 3.5 s is told only after 16.5 s. A newcomer whose first try died with them is refused a try later.

**Test.** `WaitingFlows.AUdpFlowThatVisitsTheMajorityInASplitGoesOn` and `WaitingFlows.ALateDatagramOfAPortsLastSessionDoesNotEndItsNextInASplit`.
