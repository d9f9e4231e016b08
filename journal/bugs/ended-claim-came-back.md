# Without etcd, a restart revived an ended claim

A tester of claims and pods found this. With etcd down, the agent restarted, a container was replaced, and the agent restarted again. The ended claim was live again, and newcomers reached the next container.

**Cause.** Ends were saved only on the way to releasing them in etcd. After a restart, an earlier call to etcd failed in each turn, so that step was never reached. Each kind of end also had to remember to ask for a save.

**Fix.** Before any call to etcd, and once more as it stops, the book compares the claims that are over with those in the file, and saves if they differ.
A crash within 1.5 s of an end can still lose it, if the book's thread was waiting for a silent etcd.

**Cost.** One more pass over the claims in each turn.

**Test.** `test_a_claim_that_ends_without_etcd_stays_ended_through_restarts`.
