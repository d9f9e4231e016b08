# A target has one claimant

**Problem.** A container outlives its match, and the next match claims another port for the same target. The agent saw the same claims and packets as for one server with two matches, and [guessed](bugs/next-match-at-a-target.md) by whether a player had found the target closed. So a quiet player reached the next match, and a server of many matches lost the players who sent during its restart.

**Choice.** The claim says which it is. Another server's claim of a target gets 409 while the first is in force, and ends its UDP flows once that has lapsed. Claims that all say `shared` do neither. The book decides this as it does for a port, so the flows have ended, in the file too, before the answer.

| Option | Why not |
|---|---|
| Only end a lapsed claim's flows, in `HostServers`. It takes 3 lines. | The next match still gets the players of a claim that is in force, and a server of many matches loses those of each claim that it lets lapse. Those lines stay for claims that the book has forgotten, since it keeps only 1,024 lapsed ones. |
| Let the newer claim end the older one at once. | A launcher's slip would end a live match. A refusal is the lesser harm. |
| Make sharing the default. | The default would send players to a second server. |
| Let one side's `shared` suffice. | A claim without it has said that nobody else is at its target, so a later one is a successor whatever it says. |
| Answer 409 at once. | Docker gives the next container the last one's address, and the agent may need 0.6 s to see that one go. So a contested claim waits for up to 750 ms. |
| Refuse a second claim that names neither owner nor process. | Such claims already count as one server's on a port, and an operator's fixed mappings are written so. For them alone the old guess stays, as the lesser harm. |

**Protocols.** The first form also refused a TCP service's claim for a UDP service's at the same address and port, and let it end that one's flows. Those are different sockets, so only services with a protocol in common meet.

**Stored claims.** 0.5.1 let any claims share a target, so a stored claim with a target opens as shared. A renewal never takes the flag away, since the old matches' launchers do not send it.

**A late claim stays a limit.** A server that claims after its players have come, and reopens its socket, still looks like a successor that claims before it listens. A claim's process does not settle that: a successor may have been started early, and the agent may not read which sockets a process has.

**Tests.** `test_target_claimants.py`, `test_a_pod_has_its_targets_to_itself`, and the step `replace_match` of `test_random_claims.py`.
