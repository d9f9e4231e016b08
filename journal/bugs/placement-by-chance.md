# `kernel.placement` failed by chance: the router lost the datagram

**Problem.** Just after a site's loss, a new UDP flow's only datagram sometimes got no answer.

**Trace.** A copy of the test failed in 2 of 24 runs of 0.4.0, both times at its first datagram, which left under 280 ms after the fault. The forwarders' counters could not settle it, since answers to probes move them too.
So the lab's router was made to log each UDP datagram that it gave to a dead forwarder. In 50 runs the test failed 8 times. Each failure had one such line, and none of the 42 passes had any.

**Cause.** The test waited until the forwarders took the dark site's hosts for suspect, which is 200 ms. The lab's router follows after 300 ms. Whether a flow met the gap depended on the time that `curl` took, and on its port's hash.

**Options.** No fabric can answer a datagram that it never gets. Resending in the test would hide a datagram that the product loses. Making `lab do site_down` wait would hide the gap from the tests that measure it.
So this test waits out the router's 300 ms, and still sends once.
