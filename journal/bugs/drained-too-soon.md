# `drain --wait` said "drained" while players still came

Found by a model-labelled review of 0.3.0.

**Cause.** It returned once the agent had heard of the drain and had no connection. Forwarders that had not heard, and rounds that had begun, still brought players. So did claims, which overrule a drain.

**Fix.** Claimed ports count as what is left. Once there are none, it waits until every forwarder in touch must have heard and its rounds have lapsed, and looks again.

**Cost.** An idle host's drain takes a few seconds. A host with a claim that never ends is never called drained.

**Test.** `test_no_player_arrives_after_a_host_is_called_drained` and `test_a_host_with_a_claim_is_not_drained` in `tests/control`. Both fail on 0.3.0.

**With `--threads`.** A model-labelled tester found that `forwarder drain --wait` counted only the named thread's packets, though the whole process shares the route. `undrain` and `list` overlooked a sibling's drain too.
A forwarder's status now says which numbers its process has. Going by the IP address was not taken, since separate processes may share one. Test: `test_a_drain_and_its_wait_are_those_of_the_whole_process`.
