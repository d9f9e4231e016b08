# A refusal after a flood and a failure

**Found by** the simulator: seed 97005653 (`race`) at commit f6a7d33.

**Cause.** Forged SYNs had used up one host's places for first SYNs, which they keep for minutes. Its gate then asks for a repeat. But within 1.75 s of a failure the ingress defers nobody, so it refused the client, though the repeaters' places were free.

**Fix.** The gate says whether half of those are free. If so, a SYN that cannot be deferred is sent again as a repeat. An ingress already lent its own places in that way.

**Cost.** A round trip to the host for those clients. A flood that runs through a failure can take half of the repeaters' places, and what is in flight; after that such SYNs are refused [until it is over](a-flood-through-a-failure.md).

**Tests.** `FloodOfSmallHosts.ThatIsOverRefusesNobodyAfterAFailure`. `ThroughAFailureLeavesRoomForSecondSyns` guards the other half.
