# Each new agent let an address pass its limit

**Found by** the tester of the operator's tools. With `flows_per_address = 3`, one address had 30 connections at a host after four restarts.

**Cause.** The limits were compiled, and the addresses counted, only from the first tick on. Waiting packets came before that.

**Fix.** The limits are compiled at once, and a packet that comes before the first count has ended hurries that on by 131,072 holds in each pass.

**Cost.** Counting millions at once would stall the agent, so with a larger table the limit is loose for a pass for each 131,072 holds.

**Test.** `EachKindOfFlow.ANewAgentCountsAnAddressBeforeItAdmitsMore`.
