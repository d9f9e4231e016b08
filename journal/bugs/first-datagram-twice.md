# A first datagram came twice after a forwarder's pause

Found when `kernel.kernel_path` failed by chance, in 2 of 32 runs. It came with [two-way liveness](../both-directions.md).

**Cause.** A forwarder that is a last resort passes each new flow's first datagram to another site, and also goes on with it. For about 60 ms after a pause the others have yet to say that they hear it, which now made it one.

**Fix.** It passes a datagram at once only if it is isolated or held up, as before. Otherwise it does so when the round is overdue.

**Cost.** In a site that is unheard, a new UDP flow waits that much longer for another site. A datagram that is passed on can still arrive twice.

**Test.** `test_no_first_datagram_comes_twice_through_a_forwarder_that_has_just_woken` in `tests/kernel/test_neighbours.py`.

**Open flows too.** On a starved machine with 140,000 UDP flows, a server got up to 266 of 490,000 datagrams twice. Its forwarder had no room for their routes, so it treated them as [moved datagrams](moved-datagrams-twice.md), and sent its copy when the answer was late.
With a node paused for 20 to 120 ms three times a second, 4,766 of 840,000 came twice before that entry's fix, and 30 after it. Those had lost their place in the gate's memory, of resends or of `Admit`s, to another with a like hash.
Each place now has eight entries, which costs 512 kB more and a short search. Tests: `CrowdedDatagrams`.
The test of that many flows counted datagrams, so it then fell out of step for good and ran out of time, in most runs on a busy machine. It now reads until it has heard every sender. Its limits are unchanged.
