# A handover on a full disk reset a container's players

**Found by** the tester of the operator's tools. It came with [the server records](../server-records.md).

**Cause.** A successor reads the servers, and the containers' devices, from files that a full disk had left out of date. A handover was refused only if the table was behind.

**Fix.** The same refusal covers those files, and names the one that is behind. The running agent writes them again as soon as it can.

**Cost.** A host with containers cannot hand over until its disk has room.

**Test.** `test_no_handover_goes_ahead_before_the_disk_has_every_server`.
