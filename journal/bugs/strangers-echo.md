# A stranger could renew a host's lease

**Found by** reading the journal. A host's kernel renewed its programs' lease for any echo with the host's id, which is a small number. So a stranger could keep packets flowing for up to 4.9 s at a host that the monitors had declared dead.

**Fix.** The first half of a monitor's nonce is now a password, which the key gives for each host. The kernel still answers every question, but renews only for that. The datagram's form is unchanged.

A signature of each question would add nothing: whoever can read one can repeat it, and the kernel has no shared clock to tell its age.

**Cost.** While the forwarders are of 0.6.0, a newer agent's connections pause after the first 0.9 s of its restart. They are not reset.

**Test.** `LentHoldsTest.AnEchoRenewsALeaseThatHasNotEndedAndOnlySoFar` and `KernelEcho.AMonitorsQuestionHasTheHostsPassword`.
