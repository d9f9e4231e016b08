# A refused UDP client that kept trying was shut out for good

**Found by** a tester of game servers' setups.

**How it showed.** A host refused a new flow, as during a release or for a silent container. The port then went to another host, or the first was drained. Clients that sent again from the same socket still drew errors after 480 s, while new sockets were served.

**Cause.** Each datagram's round followed the last one's vote, and renewed it. A release frees only the rounds that are 2 s old.

**Fix.** A gate that refuses a UDP flow which it does not hold yields at once, as it does to end a tie: it raises that tuple's floor to the present, and releases its votes. The next datagram chooses afresh. That is no new rule, since the model lets a floor rise at any time.

**Not chosen.** To let a vote with no route lapse, as for TCP. A home may lack the route of a live flow, and would then refuse that flow. Only the host knows.

**Cost.** One more `Release` for each refused datagram's round.

**Test.** `AGatesRefusal.KeepsNoUdpClientAtThatHost`.
