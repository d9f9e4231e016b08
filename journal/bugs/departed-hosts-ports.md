# `any` gave out a rebooted host's ports within seconds

A tester of claims found this. A host rebooted or left. Two to six seconds later its matches' ports led to another host's new matches, so players who tried again reached strangers.

**Cause.** A retired host's ports rest only in that their keys stay in etcd for a while, and a host leaves out the ports with keys when it lists the free ones. But it keeps that list, and to its write a retired host was no rival.

**Fix.** A lease is refused if the port has any other host's key. The host then lists again. A claim that names the port may still take it at once.
A host that leaves with an empty table is still forgotten at once, with its keys, so its ports do not rest. None of them has had a UDP player for five minutes then.

**Cost.** None.

**Test.** `test_a_departed_hosts_ports_are_not_leased_at_once`.
