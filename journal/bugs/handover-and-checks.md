# An agent's handover closed its backends until their first check

Found by a model-labelled tester, with a check that took 300 ms. New players were refused meanwhile, or went to another host and so lost their address's affinity.

A successor began with no verdicts, and a backend with none takes nobody. It now makes its first checks before it takes over.

The cost: the handover begins later by the slowest check, 20 s at most.
Test: `test_a_backend_with_a_slow_check_takes_players_throughout_a_handover`.
