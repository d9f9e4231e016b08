# Any forwarder is a host's last exit

**Problem.** A host that found no exit for a second reset its players. Three of the four untraced wrong resets in 20,000 seeds came from that rule, and
with no majority in sight it did not apply, so players hung.

| Seed | Cause |
|---|---|
| 94016382 | The host's only monitor paused. Its last view had a dead forwarder for alive, so that one stood by, and its live sibling was never asked. |
| 94017894 | The outage was dated 500 ms back, also for a flow that was younger. |
| 94006105 | A `NoWayBack` was held up, and its error met the tuple's next session. |

**Options.**

| Option | Result |
|---|---|
| Count the loss of exits without a majority too. | Tried [before](subsets-of-exits.md). It ends the hang by resetting more players. |
| Use any forwarder as a last resort, nearest first. | All three seeds hold. But a site is left out of `exit_sites` because of a source check, and the simulator had none. With one at the two nearest sites and no probes to go by, 30 of 30 scripted runs fail. |
| Leave a last resort once its probes count as missed. | Not built. A miss needs two sound sites as controls, and lapses after 10 s. With one sound site left there are none. |
| **Prefer a last resort whose probe has got out.** | All 30 hold. It needs no controls and no new message. |
| Send each reply through several last resorts. | Not built: a UDP player would get it twice. |

**Chosen.** The fourth. A forwarder that could deliver the reset can deliver the reply, so the rule that reset players is deleted, with its backdating and its fault.
A listed exit that turns out to have a source check is now left for a proven one too, where the host used to close.

**Each change by itself,** in scripted runs of ten seeds that failed before:

| Change | Test | Failed before |
|---|---|--:|
| The last resort | `AnExit.ThatIsAcrossAnEvenSplit*`, `ThatWasTheLast*`, `ThatIsTheLastAndPausesForLong*` | 40 of 40 |
| A host with no views goes by whom it hears | `AnExit.IsFoundThoughTheHostsViewIsOld` | 2 of 10 |
| `NoWayBack` is dated, for hosts that lose their routes | `AHostWithNoRouteToPlayers.*` | 1 of 1 |

**Cost.** A host with one exit site asks one more forwarder at each beat, and probes through it once a second for each address. With `test_replies = false` it asks up to eight,
and may take one that has a source check.

**The judge** no longer demands a reset within 2 s of the last listed exit's death. It demands that the players go on.
