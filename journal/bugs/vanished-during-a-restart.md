# A container that vanished at its agent's restart hung its players

**Found by** the tester of claims and pods. They were told after 18 to 52 s, or never.

**Cause.** The new agent had never heard the target, and so waited for Linux's own verdict.

**Fix.** The file `target-stations` says which targets have answered, and behind which device. The same players are now told in 0.5 s.

**Test.** `test_one_that_falls_silent_while_the_agent_is_away_has_its_players_told` in `tests/kernel/test_replaced_containers.py`.
