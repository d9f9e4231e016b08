# A route with no next hop counted as announced

**Found by** the tester of outside programs. A forwarder had no global IPv6 address, so BIRD sent no IPv6 route. Its sibling's drain was accepted, and 8 of 8 IPv6 players hung.

**Cause.** `show route exported` lists what has passed the filter, and BGP can drop a route after that.

**Fix.** A route counts only if its session's channel has a next hop, or the filter sets one. The first attempt looked for the filter's in `show route exported`, which does not show it; `show route export` does. The tester of the fix found that a link-local next hop alone must count too.

**Cost.** One or two more questions to BIRD for each session.

**Test.** `ExportWatchTest.ARouteCountsOnlyWithANextHop` and `ALinkLocalNextHopIsEnough`.
