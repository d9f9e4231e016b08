# Tests that changed in 0.6.1

A model that wrote none of these changes read every test and judge that lost or changed lines since 0.6.0, so the judgements are model-labelled. It ran only two seeds of the simulator. No scenario changed.

## Weaker

| Test or judge | No longer checked | Forced? |
|---|---|---|
| The simulator's ceiling on messages, new since 0.6.0 | Seven kinds of lookups' and proposals' messages are exempt from the 200 a second about one tuple. Only the 5,000 of a kind remains. | **No.** Seeds 189 and 207 failed, one by a real storm of rounds, and the judge was eased for all seeds. The known issue has no expected failure. |
| `YoungMoves` (three tests) | Behind a quick router 4 FINs may be late, for 0. Busy forwarders may make 7 late, for 5. Of those that lose a write and their FIN, 350 may be late, for 40. Seeds and loads are the same. | Yes: the early SACK had to go. Only the limit of 40 is kept as an expected failure. |
| `test_two_lost_segments_arrive_whole` | The added delay of 1 s, which the strict run demanded. It is now only printed. | The count of SACKs had to go. The second could have stayed as an expected failure. |
| The drill's `wrong_refusals` | Each `timeout` refusal within 2 s of any node's overload cancels a needless refusal. They are counted, not matched, so a rightful one can hide a needless one. | The list of bugs asked for an excuse. This one is wider than its cause, and has no test. |
| The drill's verdict | After one stall of the relay of over 150 ms, a run with a violation is void, not broken. That includes a wrong reset, but no misrouted, stray or doubled packet. | Yes for lateness, not for wrong resets. No test passes by it. |
| `test_known_issue_both_outlive_the_loss_of_that_file` | That the second flow lives if `flow-ports` is lost. Its successor demands that it gets errors, and the known issue is gone. | An error is a lesser harm than mixed flows. But it ends a live flow, which no expected failure shows. |
| `test_a_server_that_claims_late_...` | That such a server keeps its players on a new socket. They must now get errors there. | Yes: it cannot be told from a successor, and a second server is worse. |
| The emulated clients | Their SYNs now look like Linux's. No drill, twin or random run has a client that goes without the aids. `FarEnds` checks those for harm, but not for delay. | Yes: the aids are for Linux alone, and the emulated TCP is Linux's. |
| `SilentSiteTest` (two tests) | That a silent site's far clients are asked, and how often. The checks of their windows stay. | Yes: that question had to go. |
| `test_targets.py`, `test_old_tuples.py`, `test_one_server_may_have_two_ports_at_one_target` | Claims with no name at one target. They now say `--shared`, in `test_targets.py` even those with a target to themselves. | Yes, where they share one. A new test demands the refusal. |
| Two `Agreement` tests, `without.early-sacks` | Deleted with the early SACK. | Yes. |

## The rest

| Judgement | Tests |
|---|---|
| Demanded a bug, and rightly replaced | A bookmark with too many keepers; a port's rule that is away; a minority of two in `Decision`; a timed block that ended a lasting one (two tests); renames without `--rename`; a removed service's name; an echo with no password; the keepalive's ack; `FullSiteStage`, whose refusal is still asserted. |
| Stricter | Five kernel tests without `speak_if_forgotten`. Four expected failures that now must pass: a visit across a split, stalled resets, affinity at two sites and nameless claims. The simulator allows no byte or FIN of the fabric's, demands a server's RST, bounds repeated messages and draws handovers; its two pinned seeds draw none. The drill counts a stalled relay's wait, and delay after an answer to the fabric. |
| As strict | `fabric_delay_ms`, which drops only samples that timed the wrong packet. `ChangingHosts`, the fragments' clock, the nudger's fixtures, the firewall's source port, the matchmaker's output, a message for a NUL, and helpers that were moved or renamed. |

These changed after that reading, and nobody else has checked them: `AHitchOfAllLinks.OpensFewCasesAndCopiesFewVotes` (a smaller crowd), `StackOf.KnowsTheOthers` (one SYN is unknown),
`test_without_conntracks_netlink_a_published_port_takes_no_newcomer` (it knocks until the agent has noticed, and each knock must be refused), a timed block of 8 s for 5, and a longer wait for the admin port in `test_leases.py`. All are new since 0.6.0 but the timed block.

## New tests

None is without an assertion, but `FarEnds.BearSecondCopiesAfterTheyHaveClosed` does not check that a second copy was sent. No test would show the stall in resuming again.

By reading, these could fail on a machine that loses half its CPU:

| Test | Why |
|---|---|
| `test_requests_that_wait_for_a_port_do_not_each_search_every_claim` | 200 threads each have 10 s for an answer, and a time-out is not caught. Its bound of 6 s of CPU lies between 2 and 9. |
| `test_a_container_that_comes_and_goes_while_the_watch_waits_passes_on_no_player` | Its fixture stops a live agent's threads in turn, and knows the watcher by 2 s of silence. |
| `test_a_timed_block_ends_by_itself` | It must see a refusal within a block of 5 s, after a command and every forwarder's status. |
| `test_known_issue_a_proxy_takes_over_from_a_dead_one` | It is a strict expected failure that asks once, after 2.5 s. |
| `Relay.CountsTheWaitInItsSocketsWhileItStalls` | The test must send within the relay's sleep of 400 ms. |
