# A full etcd stopped all resuming, and a forgotten copy came back

Two testers found the first. Forwarders that restarted at a full etcd deleted their saved copies, and only passed packets. A reviewer suspected the second: after a failed save,
a forwarder wrote its copy again though etcd had lost its history, and later resumed from it.

## Cause

A forwarder gave up resuming before it sent its registration, and never went back. The thread that saves the copy did not know that it had been removed on purpose.

## Fix

`WayIn::after` decides between registering, resuming and forgetting, with no thread or file. The copy is set aside while the one registration is under way, and put back after a definite refusal.
The saver writes only while the copy is in use.

`NOSPACE` alone is not definite, since etcd may answer so to a write that it has made. So every copy of the request must have had that answer, and a read must show that the key is not ours.
A try that timed out bars resuming for good.

## Cost

A forwarder that cannot resume asks a full etcd every 2 s. One that is killed while its copy is set aside cannot resume.

The tests are `WayIn.*`, `test_a_full_etcd_is_no_worse_than_none` and `test_a_copy_is_not_written_again_once_etcd_has_lost_its_history`.
