# A host that was retired behind a cut shared its tuples

Found by a model-labelled tester. `backend retire` needs only a verdict of death, which a host behind a cut has too. The homes took any retired host for stopped,
and gave its tuples away while it still served its own side. A packet whose numbers fitted both connections reached the wrong server.

An operator's word now frees the host's name and claims, and its tombstone says that it may still run. Its votes block as a dead host's do, and it is not forgotten.
A steward clears that mark on either proof that retires a host anyway:

- A later host has registered at its address.
- For 120 s, every site has either read of the retirement or been dead to a quorum. No monitor can then have kept the host in touch, so it has stopped itself.

The model needs no new state: until the mark is cleared the host is one that is only dead, with fewer grants.

**The cost.** `retire` no longer opens a dark host's tuples or shortens a rebuild's wait. It starts the two minutes again, since nobody watches a host that is not registered.
`agent --leave` and a reboot are as quick as before. A tombstone of an earlier release has no mark.

**Not taken.** A command that waits: `--force` is needed whenever admin ports are on loopback, and would have had to skip the wait or lose its use.

Nor does the steward carry on the silence that it had timed before the retirement. A site that has not read of it yet may hear the host, and keep it in touch for 90 s more,
and the other monitors already report that host as dead whatever they hear. So the two waits do not overlap, and one that ends early gives a second server. That is from reading; it was not built.

Tests: `NearNumbers.NoPacketReachesAHostThatWasRetiredBehindACut`, `DeadHostsTuples.OpenAgainOnce*`, `RegistryTest.AHostThatAnOperatorRetires*`.
