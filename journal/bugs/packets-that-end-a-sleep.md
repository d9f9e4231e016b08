# A slow UDP client across a split got its error late, or never

Found by a model-labelled review of 0.3.0, which traced chance failures of the drills `partition-after-lag` and `partition-fast-resend`.

**Cause.** A sparse client gets its error only in answer to a packet that is at most 5 ms old. The age counted from a lower bound, the start of the loop's
previous read, so a packet that ended a sleep seemed up to 25 ms old. With `batch_ms = 10`, nine flows in ten got no error. The simulator's packets have exact ages, and hid it.

**Fix.** A UDP packet whose bound is within a beat is dated by when it was read.

**Cost.** A packet that really queued for 5 to 50 ms is answered too. On an overloaded forwarder that widens the moment in which an error can meet the tuple's next flow.

**Test.** `CutOffFlows.ASparseOneIsAnsweredThoughItsPacketsEndTheForwardersSleeps`.
