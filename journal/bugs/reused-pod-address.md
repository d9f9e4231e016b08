# A deleted pod's players reached the pod that got its address

**Found by** the tester of claims and pods. It took an outage of the API server, and either a restart of the agent or a pod that had had no player.

**Cause.** Hardware addresses were kept only in memory, and only targets that players had used were watched.

**Fix.** A claim's target is watched from the claim's start, and the file `target-stations` keeps what is known of it. A starting agent checks those devices before it delivers a packet. Each claimed container now gets two ARP questions a second, also with no players.

**Test.** `test_a_claim_ends_with_its_container` and `test_so_does_one_that_has_had_no_player` in `tests/kernel/test_replaced_containers.py`.
