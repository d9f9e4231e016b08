# A GameServer kept an address that its pod had lost

`kernel.kubernetes` found it, in 1 of 16 runs under stalls.

**Cause.** The agent does not watch GameServers, and works out their patches from the pod's annotations. It sent both patches at once. If the pod's landed first, the other was no longer wanted, and was dropped.

**Fix.** A pod's writes go one after another, and a patch on its way is waited for. The pod is the first to gain an address and the last to lose one, so a restarted agent can tell what is left to do.
A patch that the API server refuses holds up no other, and is repeated until it is taken. Only a restart during such a refusal can still leave the address.

**Cost.** A GameServer gets its address one round trip later.

**Test.** `test_a_game_server_loses_its_address_though_its_pod_does_so_first`. It has Agones's kind of object, but not its controller.
