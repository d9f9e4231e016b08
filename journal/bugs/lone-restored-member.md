# A restored member of etcd confirmed commands and claims

Found by the model-labelled review of 0.5.0's limits. Only registrations checked the fabric's record of etcd's cluster. A command, a claim or a host's lease believed any member that
answered alone, though the fabric never heard of the write.

- All of them now check that record, as a registration does.
- A copy of a lone member's disk has the same ids, and passes that. So a command also asks the forwarders for the last write that each has read. It confirms only if one is at or past its own
  write, and its etcd has that very write. Revisions alone would not do, since the real etcd is usually ahead. The lists ask too.
- An agent knows from its views how far the forwarders have read, and writes no claim or release to an etcd that is behind that.

The costs: after `--force-new-cluster`, commands, new claims and leases wait for `etcd accept`. A command makes up to three more reads, and asks up to three forwarders of each site.
It fails if all that answer are cut off from etcd. With one endpoint, each checked read also asks for the list of members.

A restore that no node outlives cannot be noticed. That etcd is then the fabric's, so what it confirms does take effect.

Tests: `test_a_copy_of_etcd_confirms_no_command_and_no_claim`, `ResizedTest.AMemberThatWasForcedApartConfirmsNothingUntilItIsAccepted`.
