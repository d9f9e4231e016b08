# Drains that ran at once left no backend, or undid each other

Found by a model-labelled tester, in 13 of 77 rounds. A drain wrote first, looked again, and took its write back if nothing was left. A second drain of the same host saw the first one's write, found nothing to guard, and confirmed.
The first then undid both, or left the unchecked one in force.

Nothing is undone any more. A drain picks one other host for each service, and etcd carries out its write only if that host's overrides and the sites' drains are as it read them. Otherwise it reads again, and decides again.
One lock or one counter for all drains was not taken: a fleet manager's calls would each read the fabric once for every other.

The cost: drains of forwarders and sites that run at once take turns. Test: `test_drains_of_one_host_that_overlap_leave_one_and_undo_none`.
