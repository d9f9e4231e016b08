# A server's window update was lost with its exit, or in a short cut

Found by a model-labelled tester of real sockets. Uploads waited for 11 to 17 s, until their clients' next window probes.

**Cause.** TCP never resends a window update. The agent asked a server whose window had been shut only after its own absence, and an exit's death was no gap at all for other sites' clients.

**Fix.** Such a server is asked three times after any gap of its client. On a host with exits, every gap counts.

**Cost.** Three needless ACKs in a gap for each connection whose window the agent last saw shut.

**Test.** `NudgerTest.AServerWhoseWindowWasShutIsAskedAfterAnyGapThatItsExitMayHaveHad`.
