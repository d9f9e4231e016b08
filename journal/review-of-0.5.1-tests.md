# The tests that 0.5.1 changed

Two testers who wrote none of the fixes read the existing tests that had lost or changed lines, up to c5d90364 and 045e7be7. The verdicts are model-labelled.

| Tests | Verdict | What followed |
|---|---|---|
| `ADarkSiteKeepsNoFlowThatHasLeftIt`, `AnOrphanedHost.EndsIdleUdpFlows*`, `Ledgers.CloseNoTupleThatHadLapsed*` | Looser: they now need a time-out, or the site's retirement. | Kept. They demanded what [led to a second server](bugs/client-at-a-silent-site.md). The lost behaviour is a known issue, with an expected failure. |
| The tests of closed ports | They demand an end only with a time-out, on purpose. | `AClosedPort.Keeps*` covers the default. |
| `AUdpFlowOutlivesBriefClosuresOfItsServersPort` | It no longer guarded its rule. | It sets a time-out. |
| `tests/upgrade` | It follows the new steps, so it no longer restarts the whole fabric, and has three sites for six. | Kept. |
| `test_claimed_players.py`, `test_leases.py` | Each had dropped one check. | Both checks are back. |
| Two tests of NAT, and one of a warning | Reversed on purpose. | Kept. |

The others were as strict as before, and no scenario or judge of the drills had changed.
