# A rename lifted a service's blocks

**Found by** the tester of the operator's tools. The blocked network got in, `block list` still showed the block, and `block add` confirmed another for the old name.

**Cause.** A block names its service. Nothing followed a rename or a moved port, and the commands took a removed service's name for one in force.

**Fix.** A block follows [a rename](renamed-claims.md). `service apply` refuses to move a port out of a block's reach, and its write requires that no block has changed since it looked. `block add` refuses a removed service, and `block list` marks such a service's blocks.

**Cost.** One more read of etcd before and after a proposal.

**Test.** The first two of `tests/control/test_commands.py`, and `EachFieldOfAService.LiftsNoBlockUnlessTheCommandHasObjected`.
