# A reply came from another server's port

**Found by** repeating `kernel.shaper` on crowded cores. One socket asked two servers, and the first one's reply had the second's port, in 2 of 22 runs.
With 3,000 exchanges to a run it showed in most.

**Cause.** The program at the socket lookup kept its key in the scratch space that each processor's programs share. The agent's own question about
a listener runs that program too, with interrupts on. A packet that came meanwhile put its own key there, and the agent's port was then noted as
that player's question. The map showed it: the flow's note had an earlier question to the other port, and no target had been learnt.

**Fix.** A lookup with no packet in hand keeps its key on the stack, and one with no client's port notes nothing. No other program that uses the
scratch space can run with interrupts on.

**Test:** `test_each_of_two_servers_answers_one_socket_from_its_own_port`, by chance only.

**Repeated** later with 3,000 exchanges to a run on crowded cores: the fix passed 9 runs of each family. So did 0.5.1 in 11, so that stress did not provoke the race, and proves little.
