# `any` gave a console the port at which its old flow still lasted

A tester of claims and pods found this, with no fault. Clients with fixed ports played a match. After 125 s their next match on that host got the same port of 10,000, and all were refused.

**Cause.** A port rested for two minutes, its flows last for five, and the lowest spare port was given out first.

**Fix.** A port of a UDP service rests for 320 s. A host that can lease no other, or has waited 750 ms for one, takes the port that has rested longest, if that is over two minutes.
A longer rest alone was rejected: a range that was sized for two minutes would have run out.

**Cost.** Where ports are plentiful, nearly three times as many rest.

**Tests.** `RestingPorts`.
