# Forwarders that rebooted without etcd announced no applied address

**Found by** a tester of the operator's tools. The address's connections hung until etcd was back.

**Cause.** The only copy of the applied services was in `/run`.

**Fix.** A forwarder keeps a second copy in `$STATE_DIRECTORY`, which its unit now has, and reads it if the first is gone. One that is started without that variable is as
before.

**Test.** `KeptServices.OutliveAForwardersReboot`.
