# A false alarm just before a loss took the nudges away

Found by the README's test command, which failed once in 41 runs of `drill.site-loss` with one connection 1,031 ms late. Its second timeout had fallen just before its router moved it, and no nudge undid that back-off.

**Cause.** One flag said that a client was awaited, for whichever gap. A new gap skipped the clients that an earlier one still awaited, and the earlier gap's nudges cleared the flag when they were called off.
So after a false alarm in the second before, some clients got no nudge at all.

That run's output does not show whether it had such an alarm, so this is the likeliest cause, and not a proven one. In the drill's twin, with routers of 600 to 700 ms, a stall of that site's forwarders
550 ms before the loss made 19 connections late in the same pattern, and now none. At 350 ms before it, 146 became 1, whose handshake the stall had slowed. Without a stall none was late.

**Fix.** The nudger notes each client's latest gap. A later gap enlists it again, and only the latest may end the wait.

**A wrong guess.** A pause of the whole site a second before gave 69 late, and the fix changed nothing. The router had taken those clients away and back, so the agents looked for them at another site. That is a known issue.

**Cost.** Two bytes for each connection, and two sets of nudges for a client that two long gaps in a row have struck.

**Tests.** `NudgerTest.AFalseAlarmJustBeforeALossCostsNobodyItsNudge` and `test_a_false_alarm_makes_nobody_late_in_the_loss_that_follows`.
