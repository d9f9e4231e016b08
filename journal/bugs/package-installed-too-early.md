# A package that was installed too early could reset a host's players

**Found by** a reader of the manual, and shown by a tester: an agent of 0.5.1 crashed, came back as 0.6.0, and was taken for dead.

**Cause.** The two releases cannot hear each other, and only the manual said to install nothing while an old forwarder runs.

**Fix.** The package refuses to replace a release from before 0.6.0 while a node runs on the machine, unless the old program lists no forwarder. A program that is copied into place by hand, as in the tester's script, has no such guard.

**Cost.** None.

**Test.** `test_it_is_not_installed_while_forwarders_with_other_datagrams_run`.
