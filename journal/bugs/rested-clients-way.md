# A client that had rested got no help when its site was lost

Found by a model-labelled tester of real sockets. Writes were 1.24 s late behind a slow router, and a download whose window had opened in the gap waited for 37 s.

**Cause.** After 15 s an ingress has no route, so the packet comes by a forwarder beside the host. The agent took that for the client's way, and skipped it when its real site was lost.

**Fix.** Such a packet leaves the noted way as it is, if that forwarder lives. To name the ingress in the packet would be exact, but takes a new wire version, or one more message for each moved packet in a loss.

**What stays.** A second packet within the same round trip still hides the way until the next. A client that has moved in its rest is known by its next packet.

**Test.** `test_a_client_that_has_rested_is_in_time_behind_a_slow_router`.
