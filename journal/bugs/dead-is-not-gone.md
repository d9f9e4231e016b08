# Commands gave up hosts for which players were waiting

**Found by** the tester of the operator's tools. With `reset_after_ms = 20000` and a host's link down for a few seconds, `service apply` removed a port with players and a claim there, and `site remove --wait` retired the host.

**Cause.** A host is declared dead after 1.15 s whatever its grace, and the commands took that verdict for its end. So did `backend retire`, `site retire` and the check of a host's exits. A forwarder also looked for dark sites only once, as it read a proposal, so a site that fell silent just before was passed over.

**Fix.** Forwarders list `hosts_in_grace`, and every command that gives a host up reads that. While a proposal stands, forwarders speak for silent hosts at every heartbeat. They are not ready while such a host is suspect, and object once it is dead with grace left or with a claim that would end. The move of a map and the retirement after 120 s were read, and already wait.

**Cost.** The longest grace of any service counts for every host. A dead host's claim holds up the removal of its port until the host is retired.

**Test.** `test_no_command_gives_up_a_host_for_which_players_wait`, `test_a_dead_hosts_claim_holds_up_the_removal_of_its_port`, `LiveServicesTest.ADeadHostHoldsUpAProposalUntilItsGraceIsOver` and `ASiteThatGoesDarkDuringAProposalHoldsItUp`.
