# Thirty container networks made a restart too slow

Found by a model-labelled tester: on such a host an agent's crash reset all its players, in 6 restarts of 6.

**Cause.** [The hook ahead of all filters](unusual-exits.md) was a link on every device with an address. The kernel waits for a grace period as it closes each, 21 to 51 ms on a busy machine, and the next agent starts only after the last.

**Fix.** Only four devices get that link: those of the default routes first, and then others with a gateway. All keep their tc filter, which outlives the process.

**Cost.** On any other device, an earlier filter for a port within a service's range goes unnoticed, as it does before Linux 6.6, and players hang: `test_known_issue_nor_does_one_on_a_fifth_way_out`. With one way out fewer that test passes.

**Test.** `test_an_agent_has_few_links_to_close_however_many_networks_its_host_has`.
