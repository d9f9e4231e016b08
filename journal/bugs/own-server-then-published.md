# Flows moved from the host's own server to a newly published container

**Found by** the tester of clients and connectors. Once netfilter had forgotten them, ten of ten UDP flows reached the container. TCP was open to the same.

**Cause.** A flow with no target had no note, so nothing compared its server.

**Fix.** The kernel drops such a packet and tells the agent, which has the flow pass untracked from then on. That costs the flow one or two packets, and the `input` chain must accept untracked ones.

**Test.** `test_the_hosts_own_players_stay_when_their_port_is_published` in `tests/kernel/test_old_tuples.py`.
