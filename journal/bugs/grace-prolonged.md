# Other hosts' outages prolonged a dead host's grace

**Found by** a reader of the code, and shown by a tester. With `reset_after_ms = 10000`, a host died as the forwarders lost their ledgers. Two others were then cut off in turn, and its clients were reset after up to 53 s.

**Cause.** While the homes cannot say who has a tuple, any silent host may. The ingress waited out the grace of whichever host had fallen silent last.

**Fix.** It waits only for hosts that have not denied the tuple. A case keeps those denials while the same homes wait for their rebuild, and lasts through the grace if its client may still be there. A connection that opens later has votes, which name its host.

A client whose first packet comes while another host is silent still waits for that host's return, or the end of its grace.

**Cost.** Such cases last longer, and ask every host again each 3.5 s.

**Test.** `Grace.IsThenNotProlongedByOtherHostsOutages`.
