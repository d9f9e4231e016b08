# `why` missed a starting forwarder's refusals

Found by the model-labelled review of 0.5.0's limits. A forwarder that waits for etcd refuses players as another node of the same process, whose log was dropped at the registration. That log is now handed on, like the counters. It costs nothing.
The admin port still answers only once the forwarder has registered.

Test: `test_why_knows_of_a_refusal_by_a_forwarder_that_waited_for_etcd`.
