# A fabric with few hosts refused players while half empty

**Found by** the tester of stress.

**How it showed.** With one host behind four forwarders a site, 11,920 of 27,881 attempts were refused.

**Cause.** The capacity was clamped to the number of hosts times the forwarder's `max_flows`, whatever the agents' own.

**Fix.** The clamp is gone. Each gate keeps its own shares.

**Cost.** None known.

**Tests.** `test_nobody_is_refused_while_a_majority_of_the_sites_has_room[few-hosts]`: 6,308 refusals before, and none now.
