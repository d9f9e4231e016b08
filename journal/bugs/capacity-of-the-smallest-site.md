# One small site made every site refuse players

**Found by** the tester of stress.

**How it showed.** With one forwarder left in one of five sites, the four whole ones refused 3,955 of 20,915 attempts.

**Cause.** Every ingress took the fabric's capacity from the site with the fewest forwarders.

**Fix.** It takes that of the smallest site of the best majority.

**Cost.** A flood could then [fill the smallest sites](flood-and-a-small-site.md). A drill still excuses every refusal that a forwarder calls busy, so the test counts refusals itself.

**Tests.** `test_nobody_is_refused_while_a_majority_of_the_sites_has_room[few-forwarders]`: 7,036 refusals before, and none now.
