# A refusal just after a claim's 200 did not come again

A review of claims once saw a player refused just after a 200, during a handover. It was never traced.

Six servers claimed, got a UDP and a TCP player at once, and released, side by side, while their agent handed over every second. Version 0.5.0 served all 1,948 players through 43 handovers,
and the new book all 1,990 through 42. By reading, a successor loads the claims' file before it reads a packet, and a claim is in that file before its 200.

So nothing was changed, and the cause is unknown. The step `claim_in_a_handover` of `tests/kernel/test_random_claims.py` fails on such a refusal.

## A longer search, on a crowded machine

About 2,500 more steps showed no misroute, and no refusal after a 200. But 18 runs failed, all at the step `restart_agent`, whose players were reset or refused. Agents then took 4 to 15 s to start, with many processes waiting for the kernel's lock on its network devices, so their hosts were most likely declared dead.
No run reached its end. The 10,000 steps need a quiet machine.
