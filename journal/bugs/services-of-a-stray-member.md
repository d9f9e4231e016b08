# A lone restored member of etcd was asked for the services

**Found by** the tester of the operator's tools. `service show` said that none had been applied, `claim list` named the wrong host, `flow` missed a live player, and a rebooted host's agent stayed dead.

**Cause.** Three reads lacked the check of the cluster. `service show` also ignored the mark of a lost history.

**Fix.** They have the check, and the commands heed the mark.

**Cost.** An agent with no copy of the services waits 3 s for etcd, in place of 2.

**Test.** `AStrayMember.IsNotAskedForTheServices`.
