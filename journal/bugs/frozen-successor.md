# A successor that froze at once blocked every later handover

**Found by** a tester of suspected defects, who stopped the new process in its first milliseconds. The command waited 120 s, and later ones got 409.

**Cause.** A successor arms its own timer against freezing only when it calls the running node.

**Fix.** The running node kills a successor that has not called within 10 s. The successor forks, so its id is unknown. It is found by the socket on which it reports.

**Test.** `test_one_that_freezes_before_it_calls_is_killed`.
