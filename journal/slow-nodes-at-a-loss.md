# Slow nodes beside a site's loss

A stress test of 0.5.1 lost a site while others were short of CPU. All figures are from the scenarios' twins, in virtual time, with 2,750 players.

| Scenario | Before, seed 1 |
|---|---|
| `stuttering-neighbour`: both forwarders of the nearest site run for 100 ms in 500. | 25 late resets, 4 late answers of up to 4.2 s, 1 late delivery. |
| `starved-nodes-at-a-loss`: one forwarder runs for 200 ms in 500, and another and an agent for 10 in 100. | 4 late resets, of up to 2.3 s. |

**Cause.** A forwarder ends nothing for 200 ms after a pause, so one that pauses again by then never ends anything. Only relief takes its players away. That took six short pauses, and never came if its siblings paused too.

| Change | Its own gain |
|---|---|
| Each pause counts for 600 ms, so the third relieves. A site whose forwarders all keep pausing is relieved as a whole, if the other sites have time. | The neighbour: no late reset or delivery in 12 seeds, and one late answer in each of 3. The starved nodes: no late TCP reset in 4 seeds. |
| A dead site's UDP flows are ended by real time. A process that waits 90 ms for its core counted only 70% of it. | The starved nodes: 12 late errors in 4 seeds became none. |
| A forwarder that has just paused passes a later try of a waiting UDP flow to another site. | The neighbour: 2 of those 3 late answers are in time. |

With all three, each scenario held on 4 of 5 fresh seeds. The neighbour's fifth had a refusal after 2,008 ms, and a young TCP connection that was 1.1 s late. The other's had one silent client's reset after 2.2 s.
Those were not traced. The neighbour's seed 5 still answers one UDP flow after 2.1 s.

Only pauses relieve a whole site. One that is merely overloaded would hand all its load to the next.

**Not built.** A refusal under a bar needs no fresh view, and could be let through after a pause. But beside a dark site it also waits for the router, by the same clock.

## Behind slow routers

`flap-behind-slow-routers` has 16 late connections that nothing excuses. The two TCP connections that were traced went on with their first try after the route had moved, which came about a second later. The judge counts that since a nudge might have drawn an
earlier one. The two UDP flows had been routed to the dark site for 986 ms, and went on 42 and 57 ms after its power returned. Neither was changed.
