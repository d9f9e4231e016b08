# A forwarder with an old file added a removed service back

Found by reading the code. After `service update` has removed the last service, a forwarder that starts with the old file wrote it into the fabric's record again.

**Cause.** A service is added by starting a forwarder that lists it, and `Store::enter_fabric` could not tell the two apart.

**Fix.** `service update` records the last 64 names that it has removed or renamed, in a new field of the fabric's record. A forwarder adds none of those, and is refused like any whose file differs.
Any other service is still added by starting a forwarder, as in 0.3.0.

**Cost.** That forwarder cannot restart until its file is corrected. To bring a removed name back takes `service update`.

**Test.** `AdmissionTest.ARemovedServiceIsNotAddedBackByAForwarderWithAnOldFile` and `...AForwarderStillAddsAnotherServiceAfterARemoval`.
