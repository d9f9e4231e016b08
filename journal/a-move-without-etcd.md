# An agent that moved while etcd was down lost its players

**Found by** a model-labelled tester. The agent restarted with another port in `node.address`. It took up its table, was not heard, and all its players were reset.

**Cause.** The others learn a known host's address only from etcd, and an agent without etcd knows only those who speak to it.

**Fix.** A move within the machine is allowed only while the old address is there and free. So the agent first asks etcd for a quorum read and its alarms. If that fails, it stays at the old address, and logs why.

**Cost.** Such a start takes two round trips to etcd more, and 0.6 s at most. The move waits for the next restart, and until then a reload is refused and a handover finds no agent, as after any edit of `[node]`.
An etcd that fails just after its answer, or a move that was vouched for because the old address has gone, still costs the players.

**Test.** `test_a_host_keeps_its_address_and_its_players_until_etcd_can_record_a_move`.
