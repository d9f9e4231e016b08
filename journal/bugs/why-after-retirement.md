# `why` missed a retired host's players

Found by a model-labelled review of 0.3.0. An agent that learns of its retirement resets its players and registers anew, and its counters and its log of endings went with the old id.
The process now keeps both, and the admin port shows them with the new ones. Test: `test_why_knows_of_a_retired_hosts_players_after_it_has_registered_again`.

**Cost.** The old id's counters and log of endings stay in memory.
