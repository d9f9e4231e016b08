# A backend of weight 0 kept a client with a fixed port for ever

Found by a model-labelled tester. A TCP client that reconnects within 20 s finds its 5-tuple still held, and returns to the same backend. Only a drain put an end to that.

Weight 0 now counts as a drain does, for the ports that the backend has not claimed.

The cost: after five minutes such a client is refused for up to 25 s. Test: `PlayersTest.AClientThatKeepsItsPortLeavesAServerOfWeight0UnlessThatHasClaimedIt`.
