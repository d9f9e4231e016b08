# The example matchmaker hid its owner and crashed, and the package had broken links

**Found by** a tester in a studio's role. No game server could renew a claim, and a lost host ended the matchmaker with a traceback.

**Cause.** It printed no owner, and went on to another host only for a drain. The manual's links were those of the source tree.

**Fix.** It prints the owner, and passes over a host that is silent or answers 503. Installation leads each link to the installed file, or leaves plain text.

**Test.** `test_only_its_own_servers_get_claims` and `test_the_manuals_links_lead_to_installed_files`.
