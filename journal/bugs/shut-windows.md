# A window that reopens in a gap

**Found by** a model-labelled tester, with kernel sockets. Players stopped reading for 8 s, and read again just as their site was lost. Those of the lost site then waited 7.5 to 8.6 s for the server's next byte.

**Cause.** The window update is a bare ACK. It went to the dark site, and TCP never resends one. Neither end had unacknowledged bytes, so a nudge did nothing, and the server's next probe of the window was as far off as the pause had been long.
By reading, a server's own update is lost likewise while its agent is down, unless the kernel passes it.

**Fix.** A hold notes whether each end's last window was 0. The nudger probes such a client until it is heard again, and a restarted agent asks such a server. The answers carry the windows.

**Cost.** A segment with a window of 0 leaves the kernel's path. The reopening does not, so the mark can be stale, which costs one needless probe in a gap.

**Not chosen.** To probe every quiet client of a lost site: each answer is a moved packet, and millions would come at once.

**Tests.** `test_a_window_that_reopens_in_a_gap_costs_under_a_second` (3.4 s without the fix), `NudgerTest.OnlyAClientWhoseWindowIsShut...` and `NudgerTest.ARestartedAgentAsks...`.
