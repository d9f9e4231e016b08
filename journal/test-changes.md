# Did the tests get easier?

When a fault test fails, the system is fixed. A test that is itself wrong is replaced by one as strict. A miss is excused only if the
emulator's record shows that a perfect fabric would have missed too. A model-labelled review, made apart from the changes, held each one since
0.1.0 (e178c9a) against those rules. Tests that were only added are not listed.

## 0.2.0: looser, and repaired

| Change | Why it was looser | Repair |
|---|---|---|
| e8da2ad: a late SYN-ACK, or a challenge in a SYN flood, costs its SYN when it is lost | For the first SYN this excused the fabric's own wait. Say the fabric holds that SYN for 990 ms, its SYN-ACK is lost, and so is the second SYN. With a perfect fabric the server sends its SYN-ACK again at 1 s, in time. Two new tests were excused wrongly. | The rule holds only for a resent SYN. |
| c7e42ce: a restarted forwarder has 100 ms to announce itself | Loading the program takes 26 ms on a busy machine. The rest is the product's own start. | 30 ms. |
| bbc800a: `rebuild-held-up` crashes its forwarder at 1.8 s, not 5 s | The fix left the old timing with too few refusals for its floor. The new timing tests the old case, but the old timeline no longer ran. | It is back as `restart-while-dark`, with no refusal in a calm: 0 now, 945 with 0.1.0. |
| 6282ed1: the test of a UDP flow with no quorum stops etcd | Likewise. | Both forms run. |
| bbc800a: the steward's test leaves its leader down for up to 1.2 s | The restart at once was tried only once in five. | Both forms run. |

The first repair shows a real miss. In a SYN flood with 3% loss, 21 of about 6,000 new connections are answered just after 2 s. The looser checker
counted 3. A challenge is sent once, because a second would double what a flood reflects.

## 0.2.0: the others

| Change | Verdict | Why |
|---|---|---|
| a260160: no route, while the drill has stopped every forwarder, is an excuse | Sound | It follows the drill's faults, and never a withdrawal. |
| e8da2ad: a resend can be on its way when a fault strikes | Sound | The first try was already treated so. The earliest retry is assumed. |
| e8da2ad: a client's byte behind a resend crosses a slow link twice | Sound | The resend crosses it, and then the byte. |
| e8da2ad, c7e42ce: only the stuck byte excuses a hang | Stricter | Any earlier stall did. |
| d6bfbcc: a lost answer to a SYN on a reused tuple is the new client's loss | Sound | The emulator lost it, and the perfect stand-in was charged. |
| ce9fa43: a loss within a long back-off keeps its note | Sound | It adds only what the emulator really lost. |
| 1091bae: TIME-WAIT acknowledges resent data | Sound | A test compares it with Linux. |
| 1253b8d: the simulator counts a UDP flow's delay from its acceptance | Sound, and stricter | The wait before has its own deadline. Flows that opened after the fault are now judged. |
| 0118644: a late refusal is excused for 400 ms, not 1 s; cuts are judged for calm refusals | Stricter | |
| 31f2ce4: a late refusal is excused only if it left before a server had the flow | Stricter | The time limit went, but the error's own way to the client now bounds it. |
| 9b31c1f: two new scripts begin their lookups with a stray RST | Stricter | They had come to pass without their fixes. |
| 0118644: 6% of seeds draw a long cut | The same | Each other kind loses up to 2 points, and some seeds change their kind. |
| 30010f3: a dropped test | The same | `HomesAbsentThroughAReseat` has its steps and its assertion, line for line. |
| b3d291b, 5e753e3: two new tests were changed | Stricter | One passed without its fix. The other now looks earlier. |
| 8c50acf: the independent check fails with the drill's checker, and skips an event that never happened | Stricter | A skipped event excuses nothing. It used to crash the judge. |
| Mutants 07 and 08 follow their code; one more 08 | The same | Race seeds 11, 96 and 1,380 find them. |
| b472324: the model's rebuild waits as the code does | Sound | Two runs went, and their forms with `UNAWARE=1` allow more. The dropped mutant was the code's own rule: it is the run marked `GAP`. The other runs assume that gap away, and say so. |
| `.clang-tidy` turns off eight checks | The same | Version 19 has none of them. |
| Tracing, helpers and moved code in the lab and the tests | The same | No limit changed. |

## Planted bugs

Each was put in a copy of the forwarder, and judged after the first repair. One run each.

| Bug | Drill | Charged | Excused |
|---|---|---|---|
| Drops all players' packets for 1.1 s in every 6 | `lossy-network` | 733 late, 11 unanswered | 1 |
| Drops SYNs for 1.3 s in every 6 | `lossy-network` | 56 unanswered | 3 |
| The same | A SYN flood with 3% loss | 568 unanswered | 26 |
| Sends no reset | `site-loss` | 1,557 blackholed, 7 unanswered | 0 |
| Starts 0.9 s late | `all-forwarders-killed` | 1,116 late, 57 unanswered | 1 |

## What is left

These are as in 0.1.0. The checker does not follow a server's own resend of a SYN-ACK, so a prompt SYN-ACK and the next SYN, both lost,
still excuse a miss. So does a lost answer to a challenge, with the next SYN. A restarted agent still has 100 ms.

## Since 37c6271

Another reviewer, who had written none of these, read every change to the tests, checkers, scenarios and benchmarks up to the last commit of 0.2.0.
No scenario or limit was changed; one scenario was added.

| Change | Verdict | Why |
|---|---|---|
| 7ddc7d4: the test of a table's growth fills and empties the table first | Looser, and repaired | The first filling was no longer tested. Both are now. |
| 1e4a7c0: a forwarder that restarts alone is a last resort, not withdrawn | Sound | That is the change itself, and the test is as exact. It hides a cost, which [the independent check](independent-check.md#the-check-of-020) found. |
| 0963f36: the test of a device left with no offloads is gone | Sound | So is the code. Nothing tests the changelog's step for going back. |
| `--pin` and its test | The same | They came and went. |
| a7ecb2d, 2b96aaf: the checkers' conditions move into functions | The same | Term for term. |
| Mutants 08 and 10 follow their code; the model scatters packets | The same, and stricter | Each mutant makes the same edit. The model has one more step and one more mutant. |
| e4adec6: the sanitizers build at `-Og` | The same | The same checks are on. |
| 8c38d38: the wire rig gives each core a veth pair and senders | Fair | The bare relays get them too, and one core is measured as before. **The gain is the rig's:** the relays went from 4.4 to 6.7 times. So scaling may not be compared with 0.1.0's figure. |
| 0377ca6: the bare relay gathers as many datagrams as the forwarder | Fair | It would otherwise have been the slower for it. |
| 0089228: `bench/run` sets one more of glibc's tunables | Fair | For every contestant, and as the systemd units do. |
| 2c00db5, 3c9c3d0: `bench/bulk` uses CUBIC, and the lab's devices have offloads | Fair | The old nodes were measured again in the new lab. Bytes are still checked and counted by the receiver, but packets are now the agent's own count. |
| a88efe1: the lab takes its pages before a drill | Sound | It removes the lab's own stalls and subtracts nothing. But a delay measured before it may not be compared with one after. The 4.2 ms in [the slowest packets](slowest-packets.md) also ran without the huge pages that the units turn on. |

The reviewer made one change of this kind, which a second reader found sound. In f2a6b18 the independent judge takes a server for dead if its first packet came up to
10 ms after the death's stamp. One had come 0.2 ms after, and the judge had called its reset wrong. A restarted server takes none for 20 ms, and the reset is still timed from the stamp.

## From 58cf912 to 2d08df4

A reviewer who had written none of these read every change to the tests, the simulator and the lab. No scenario or limit was changed.

| Change | Verdict | Why |
|---|---|---|
| The waiting room's four tests became the caretaker's | One was looser, and is repaired | A caretaker that handed its packets over as new passed them all. `ASynThatIsHandedOverKeepsItsDeadline` catches that. |
| `Scatter.AFloodSoonSpendsItsCredit` counts challenges beside wide lookups | As strict | That line only shows that the flood arrived. With endless credit 30,048 packets are scattered, and the limit is still 10,000. |
| The spokesman is gone | The same | Its tests judge what clients see. All are still there, and only a comment changed. |
| The simulator runs a caretaker, and half of etcd's outages are elections | Stricter | Both stop every write, as before. A forwarder counts as running only once it has joined, as before, and now draws packets sooner. Each seed with such an outage has another run. |
| The lab waits until the other members know of a replaced etcd member | Sound | It prepares the lab's own etcd, and judges nothing. |
| 0e2966d: an isolated site has 1.5 s to refuse a UDP flow, not 0.5 s | Looser, on purpose | That is the change itself, and it is within the promised 2 s. A new test guards the flow that only passes by. A client that sends just once there is no longer answered. |

The reviewer made one change of this kind. The checker took a dark site for a way round a cut link. A packet with no other way now counts as lost if the cut lasts over a second,
and otherwise as held until its end, since a perfect fabric would keep it. With three sites, one dark, and a one-way cut between the others, one run each:

| Cut | Late, before | After | Excused, after |
|---|--:|--:|--:|
| 1,200 ms | 145 | 0 | 165 |
| 800 ms | 10 | 9 | 0 |

So the misses in the short cut are the product's: [its sender suspects nothing](overlaps-traced.md#what-is-left), and keeps no packets.

## From b99f9ba to e731f6b

Read by an independent tester who had written none of these.

| Change | Verdict | Why |
|---|---|---|
| 88bba6a: the fuzzer's "shortest form" check reads each message as it came | As strict | The old check was false for a valid short form. It is unchanged for every other message, the full forms keep their round trip, and the short forms gain one. |
| e731f6b: `AnswersNothingElse` sends a damaged UDP datagram, not a sound one | As strict | Silence toward a new flow was the fault that c1bd02b repaired. What it guarded, that no error ends a live flow, is now held by the test of lapsed bars and two simulated ones, with a silent host and an unlisted one. |
| 7f07eae: `ASiteThatStalledJustBeforeKeepsItsOwnSidesClients` shares a helper with a new test | **Looser** | It had 30% UDP and a router of 100 ms. It now has no UDP and 400 ms, and the new cases try UDP only at other times. The old file still passes on e731f6b, so nothing was hidden, but both forms should run. They now do. |
| 453ed71: the independent judge lets a drained site serve while the last undrained one is cut off | Right, but looser, and repaired | [Operations](../docs/operate/maintain.md) promises that. But a cut also excused a connection that had come in before it. Only earlier cuts count now, and a new forgery, which the old judge passes, holds that. |

## 0.3.0

Each change was read against its commit by a reviewer who had not written it (model-labelled). A test is wrong only if it has a twin: a run that looks the same to the node,
in which the answer that it demands ends a live connection. Renamed tests are not listed.

### Looser, and repaired

| Change | Why it was looser | Repair |
|---|---|---|
| A UDP flow whose hosts could not be asked before a split is refused after its next tries, not by 2 s | The scripted twin skipped one packet, so the ingress could tell the two apart. With that packet added, 35 of 48 live flows were reset. | The fabric was fixed, and the test has the true twin. |

### Weaker, with no twin

These follow from a choice in the product. Each stays within the promises.

| Change | What is no longer demanded |
|---|---|
| A site whose table messages are held up no longer prompts its connecting clients | That they connect through another site. They are refused in time, because the prompt closed their NAT's mapping. The split test that relied on it now has clients that resend quickly. |
| A first SYN in a flood or an overload waits for its repeat | An answer within 1 s. Two tests wait a second longer, and still allow no refusal. |
| The flood tests' shares follow a new formula | That a repeating flood takes 50% of a table; it takes 45%. These tests were an hour old, and pin the formula, not a promise. |

### Sound

| Change | Why |
|---|---|
| A second try at another site is refused after a third | It demanded an ICMP error on one packet. The replacement runs the open flow too, and allows 150 ms more. |
| Two losses under a second apart that leave no majority: 2.2 s from the second | Twin: a split in two steps, with clients that pass by. Losses 3 s apart keep their limit. The 2.2 s includes 500 ms for a lost answer, so it may not be the earliest. |
| `rebuild-held-up` became `rebuild-from-deposits` | Same faults and traffic. It demanded 500 refusals; now it allows none in a calm. A script covers a rebuild that must wait. |
| The checker's "prompt" stand-in announces after 25 ms, not 50 | The checker excuses 30. It had passed only because no resend fell in between. |
| The stand-in refuses a resent SYN whose server has died | It dropped it, so it was not the perfect fabric that the test claims. |
| A burst waits 50 ms, not 10; an isolated site's clients move at 650 ms, not 700; tables are filled in waves | Set-up only. The order and the answers that they demand are the same. |
| A UDP socket on a game-server host binds the anycast address | The test asserted the fault itself: that the host's own traffic was taken. |
| The probe tests' servers finish their handshakes; a capture moves from the TUN device to netfilter | Set-up only, with the same times and limits. |
| The new check for harmful probes allows an ISN that a server really used on that 5-tuple | The allowance came after a seed failed, but no sender can rule out such an old duplicate. |
| Gone with their mechanisms: the SYN challenge, short messages, question ids, doubted routes, the acquitter's planted bug, `forward_replies`, talking to 0.1.0's programs | The flood, stray and stored-data tests, and two new planted bugs, cover what remains. |

### Changes to the judges

Their author made this table; a second reader's verdicts follow it. [The rule for resets](strict-oracle.md) gives the reasons.

| Change | Direction |
|---|---|
| A reset needs the connection's own outage. Strays and calm refusals fail. The excuse of a late refusal is gone. | Stricter |
| Three forced grounds: returned, unheard, inherited | Looser than the rule, stricter than before. Each has a twin. |
| A silent client may be reset in a split that it sits across, with no packet to show it | Looser than one line of a unit test |
| A split's 2 s begin again at each new site | Looser. Twin: a client that comes from a whole path. |
| A new UDP flow that meets both a split and a table lag is counted if late, and does not fail | Looser, with no twin: it is two faults. 0.2.0 missed it in 2 of 3,000 runs. |
| With three sites, a forwarder's crash within 500 ms of a site's loss allows refusals | Applies only to a new kind of run |
| The emulator's jitter counts in the handshake from which excuses are timed | Looser by up to 9 times the jitter, in the first timeout. The fabric's own delay still does not count. |
| A tail loss probe after a slow handshake | Kinder for one lost segment and harsher for two, as Linux is |

### A second reading

By a reviewer who wrote neither the product nor these tests, from the code and the commits (model-labelled).

| Change | As strict? | Why |
|---|---|---|
| A late refusal is no longer excused; a stray fails the verdict by itself | Stricter | |
| A silent client that sat across a split may be reset during it | Looser, and sound | Its own path had been out for 3.9 s. The other four lines of the test stand. |
| Grounds *returned* and *unheard* | Looser than the rule, and sound | Each needs an outage of over a second, and 1.5 s of it to have passed. The tests pin both sides. But only the simulator counts the grounds: a drill's report does not. |
| Ground *inherited* | **Was looser than its twin; narrowed** | It passed the reset of any reused UDP tuple at its first packet across a long split. Now the outage must be 900 ms old, and the flow must come within 2 s of its tuple's last. That changed nothing in 800 simulated runs, none of which used the ground. It still does not ask that the last flow was at that site. |
| A split's 2 s begin again at each new site | Looser, and sound | The twin is real. A client that keeps hopping has no deadline at all, as the guarantees say. |
| A new UDP flow that meets a split and a table lag may be late | **Was looser, with no twin; restored** | It turned a failure into a count. The fabric was fixed, and only [three cases](second-tries.md#what-no-fabric-can-answer-in-time) are now timed from the second try. |
| Three sites may refuse if a forwarder crashes near a site's loss | Wider than listed, and left | The code also allows a crash up to 1.2 s *before* the loss, when the forwarder is down or just back. It is the same race, and only the new kind of run uses it. |
| The emulator's jitter counts in the handshake | Looser, and sound | The sample is capped at the path and three links' jitter. Up to that cap, a delay of the fabric's can pass for jitter. Drills with no jitter are unchanged. |
| The tail loss probe | Sound | Three tests compare it with the kernel, on both sides of the ignored SACK. An excuse is timed from the probe where that is sooner. Linux also probes after quick handshakes, which no test compares. |
| The split test became a test of the rule; the checkers' fixture is a stall | Sound | It still denies a ground to a client that the fabric itself sent across. Judged from the new test alone. |
| A refusal on a dead server's claimed port is not a calm one | Sound | The port is that server's alone, and the 2 s still hold. It had no test; one now shows that a live claim and another port get no allowance. |
| The simulator never draws `nearest` with tiny tables | A gap, not a loosening | The option is new. But no random run now has `nearest` with a full table, even for wrong answers; only the check of recovery needed to be spared. |
| Lanes in a third of the simulator's seeds | Stricter | Both ways run. Those seeds now take other paths, so a seed that once showed a fault may no longer. The simulator's fabrics are small; drills with over 48 nodes are in `tests/independent`. |
| Two tests of short forms are deleted | Sound | There is one form now. The test of each series of ids keeps its bytes. |
| The probe tests' fixture; the count of nudges; the true twin of a UDP flow | As strict, and the last is stricter | The same times and limits. The eight ICMP errors are still counted. |
| The check for harmful probes allows an earlier server ISN | Sound | It is a new check, and the allowance does not cover the connection's own ISN. It has no time limit, though only a probe in flight needs it. |
| A held-up site refuses, and a flood's clients wait for their second SYN | Weaker for players, as listed | The old tests pinned mechanisms that are gone. The new ones still demand an answer in time, and in a flood no refusal. |
| The split test's clients resend their SYN quickly | **Was weaker; restored** | Clients with Linux's SYN timing were refused there. A held-up site now passes them on or defers them, and the test runs both kinds. |
| A repeating flood takes 45% of a table, not 50% | As strict | The number is the flood's share, not the players', so less is safer. |
| A kernel test waits for its host to take players again | Set-up only | The refusal that led to it was not traced. |

The independent check's own capture read the TUN device, which no longer sees an open connection's packets. It would have passed a misrouted one.
It now reads netfilter, and a run fails if the capture misses over 2% of the connections that a server answered.

## From b88c03c to the release of 0.3.0

By a reviewer who wrote none of the product, from the differences in the tests, checkers, lab clients and models (model-labelled). No scenario changed.
Nothing here was run again unless its row says so.

### Looser than a twin or Linux can justify

| Change | Why | Now |
|---|---|---|
| The drill follows a perfect fabric's resends through a cut (`loss_behind_cut`) | The idea is sound, but it puts the tries at P, 2P, 4P, and the emulated client resends no sooner than P, 3P, 7P. In its own test, a split of 600 ms, that client would get through at 840 ms; 1,600 ms is excused. It needs a client that never moved, and it excuses only delay. | **Left** |
| `test_every_packet_of_an_open_connection_skips_both_processes` | Four sockets share one count, and the test is "at least". TCP's bare ACKs can make up for UDP packets that left the kernel. It waits 20 s for one good round of 10 exchanges, and waited 2 s for 20. The program's own tests still try each protocol. | Each socket has its own count again. **The 20 s are left.** |
| The simulator allows refusals once a quorum of seats has lost its votes | The model shows that they are forced. But two crashes in one site count as two seats. By its draw that is under one overlapping run in 1,000. | **Left** |
| A new UDP flow that meets a cut is timed from a later try (`try_that_counts`) | Each of its three cases has a twin. But it gives a whole second where the fabric mostly needs 0.2 s, and takes any reused tuple, however long ago. The drill had no such excuse. `missed.answer` still counts them. | **Left** |
| The simulator times a client from its second try if two died with a site | Sound for a packet in flight, as in the drill. It adds 250 ms to that, and does not ask that anything held the round up. | The 250 ms are gone. The published campaign still had them. **The rest is left.** |
| The simulator's TCP always takes its first resend for a probe | Linux sends none while it recovers from a loss, and the drill's client knows that. It was not listed. | **Left** |
| Ground *inherited* took in a host's loss from before the flow | It passed any reused UDP tuple, though its twin needs the earlier flow on the same host. | Narrowed to that. It still has no time limit, and it [passes real wrong resets](independent-check-0.3.md#wrong-answers). |
| The test of a slow handshake first let the forwarders run for 2 s | It failed without that, once the second copies were deleted. | The mechanism and the old test are back. |

### Looser, and sound

| Change | Why |
|---|---|
| The emulated TCP resends at the later of Linux's time and the plain one | Two new tests compare it with the kernel, and another shows that it is never sooner than either. |
| In a split, a quiet TCP client is owed its reset 1.45 s after its first packet, and a UDP client must show a stay of 975 ms | Each has a twin that the old demand reset, and a test of both sides. Promise 3 is weaker for it, as the guarantees say. |
| The simulator takes a client's site before a split from its last packet | The drill does too. It is stricter for a client that had been shifted. |
| A half that lacked a site for over a second may have sent its players away | It has a twin. A stall of under a second excuses nothing. |
| An isolated site refuses by 1.9 s, not 1.5; a slow pace is believed after two gaps | Each has a twin, and the promise is 2 s. |
| Three scripts lose the packets that a held-up site passes on | Otherwise their flows now open, and there is nothing to refuse. The demands are the same. |
| A bare RST with exactly a session's number is that session's | **The reviewer's own change.** A client with no socket sends the same bytes. [The check](independent-check-0.3.md#two-alarms-that-were-the-labs) has the trace. Its test still faults another number, or another flag. |

### Stricter

- The ground *returned*, the allowance for jitter in a handshake, and the one for a split with a table lag are gone.
- The emulated timeout falls as slowly as Linux's. The split test has clients with Linux's SYN timing again, though its fabric is 500 ms older.
- The model of a cut allows a reset only when the client is there again a stay later. There are new models of an opening and of the kernel's routes.
- The simulator's quick set has 260 runs, with crowds. Its old kinds lose one or two runs each, and most seeds now draw another kind.
- The kernel's site loss has newcomers, and must show that the kernel carried the players. Most kernel tests no longer have the machine to themselves.

### As strict

- The flood tests warm up with UDP, and have a fabric for each NAT. So no kernel client tries a flood from a familiar network.
- The broken path's test counts dropped packets, in place of a least delay. The captures allow for newcomers.
- The tests of nonces and of the dissector follow the padded header. Two planted bugs have new search texts.
- `slow-router` and `all-forwarders-killed` now run alone, with the same limits. That is kinder to their timing.
- The tests of AF_XDP, of the unasked UDP error and of the assumed stay went with those mechanisms. Their successors have tests.

## 0.4.0

From model-labelled reviews, made apart from the fixes. A demand may give way only to a graver one. That takes a twin that is run,
in which the old answer is wrong, and the old demand stays as an expected failure. Changes that are as strict, or stricter, are not listed.

### Weaker, with no twin

| Change | What is left of the old demand |
|---|---|
| `independent.drills` passes two young, far TCP connections that are up to 1.6 s late after a crash. Without that it [failed by chance](restarts-together.md). | An expected failure with a site's loss, not this fault |
| Two `Attempts` scripts give a UDP flow that tries early in a split one more try, in three timings each. | `AUdpFlowWhoseSecondTryIsEarly...` and `...WhoseLastTryIsEarly...` fail in all six. |
| The judges know more such late answers as `AUdpFlowThatOpensInACut...`. Two drills pass 10 of them; up to 6 were seen. `sim.quick_seeds` and `sim.cut_seeds` pass 3 and 2 runs. | That expected failure |
| `sim.cut_seeds` passes one run with a late answer on a tuple that a host beyond the split still holds. | `ASparseUdpFlowOnAHeldTuple...` |
| A demand that no release had went with [its fix](sent-away.md): that a pause of twice the usual gap ends a UDP client's stay. It spared a wrong reset, and made others late. | `AClientThatVisitsACutOffSiteTwiceGoesOn` shows that kind of reset. |
| The expected failure behind a slow router passed by chance at 600 ms. It now has 750 ms, nearer sites, and two early writes from each of 24 clients. | The same demand, in a harder run. No test has the old run, or its control: one write is in time behind a router of 600 ms. |
| Four `YoungClientsTest` cases follow [the later shutting](loss-probes.md#shutting-it-only-once-the-client-is-heard). None demands a shut window before the client is heard, and one demands it at 800 ms, not 900. No release had the old demands. | `test_a_young_far_connection_is_under_a_second_late` is unchanged. |
| The lab's UDP clients write Linux's marks, which a fix needs. | `udp-without-marks` and half of the seeds run without. `AUdpFlowWithNoMarksInheritsNoStay` shows what the fix then misses. |
| Two expected failures demanded that a young client without SACK, or with a delayed ACK, is at most 1 s late. As ordinary tests they demand that the agent sends it nothing, and a delay under 2 s. In six runs on a busy machine the first was 898 to 993 ms late, and the second 960 to 1,024 ms. | Nothing. The old demand would pass or fail by chance, so it can be neither kind of test. |
| With 140,000 UDP flows, the server read 250 datagrams a round. It now reads until it has heard the round's 250 senders, so [datagrams that come twice](bugs/first-datagram-twice.md) no longer fail the test. Its limits and its demand on sources stand. | `CrowdedDatagrams` covers the cause that was traced later, and `KnownIssueFirstDatagrams` one that is left. The test also has a lab of its own now. |
| `test_a_firewall_behind_a_shaper_is_noticed` waits 0.5 s for the agent to find the shaper. As an expected failure it did not wait. | Nothing. No test has a firewall in a shaper's first moments. |
| The test of a forwarder on a full btrfs demanded that it had a ledger there. It now demands that it has none, since [one stalled it](bugs/state-dir-faults.md). No release had the old demand. | It must still live and serve. The new form fails on the code that kept the ledger. |

### Weaker, with a twin

| Change | Twin | Expected failure |
|---|---|---|
| A death that a second fault hides is timed from that fault. | `FalseDeaths.ThreeShortFaults...`, `ANewMonitor...`, `NorAreAnIsolatedSites...`; all fail on 0.3.0 | `ADeathThatASecondFaultHides...` |
| A sparse client in a split is reset later. Three drills and two campaigns pass a bounded number. | `Stays.ABareAck...`, `ASparseUdpNewcomer...` | `ASparseClientAcrossASplit...`, `ATcpClientThatIsQuiet...` |
| So is one with no ids at an isolated site: by its seventh datagram, not its fourth. | `Stays.FourSparseDatagrams...`, which fails on 0.3.0 | `ASparseClientThatIsLeft...` |
| The lab's TCP clients write Linux's IPv4 ids, which a fix needs. Without them `partition-after-lag` failed 3 runs of 3, and with 0.3.0, 2 of 3. `partition`, `partition-fast-resend` and half of the seeds still run without. | The clients that are away in `Stays.AnAnswerToBytes...`, and in the expected failure | `AnIpv4TcpClientWithNoIds...` |
| A dead host's TCP tuples stay closed after its verdict, and after `retire`. `test_fixed_ports.py` reboots the site that it used to retire. | `DeadHostsTuples.AreRefusedAtOnce...`, `NearNumbers.NoPacketReaches...` | Both of `KnownIssueDeadHostsTuples` |
| A dark site's UDP flows stay until `site retire`, and not for 300 s (5f1be7f2). Its author dropped the old demand, which was put back later. | The isolated site in `LongSplits.AUdpFlowOutlastsItsClientsStay...` | `ADarkSitesUdpFlowsEndAsIdle` |
| In a flood that repeats its SYNs, only players who answer a challenge must be served. The old tests' players answered nothing, and shared one address. | `RepeatingFlood.AnswersInTimeAPlayerThatNoChallengeReaches` | Both `...RefusesNoPlayerThatNoChallengeReaches`, in which all 20 are refused |
| A claim for an ended process is refused only if it names its `pid_namespace`. No release had the old demand. | `test_a_process_that_the_agent_cannot_see_ends_no_claim` | `test_known_issue_nor_does_one_that_names_no_namespace` |
| A dead host's UDP tuple stays closed while its client sends. | `ADeadHostsUdpTuple.IsRefusedWhile...` | `...ServesAClientThatKeepsTrying...` |
| A lossy host must say so only if its site has two forwarders. The old demand had been dropped, and was put back. | `OneWay.OneLossyPathClosesNoHost` | `KnownIssueWays.ALossyHostSaysSoThoughItsSiteHasOneForwarder` |
| An older table in the same file, with no witness, is given up only if it is a heartbeat older. Its test now waits 0.3 s. That wait had reached the test of another file too, and was taken out there. | `OlderTable.TheLatestIsKept...` | `KnownIssueOlderTable.IsGivenUpThoughItHasTheLastBeat` |

### Wrong, and replaced

| Old demand | Now |
|---|---|
| No answer to a flood of SYNs that each come twice, at a silent server. That is how a firewall looks, whose clients must be refused. | No answer if each comes once. The limits on packets and bytes stand. |
| No message at all to a node that nobody reaches | One question from each forwarder, and then none for 2 s |
| No payload in a TCP packet that the fabric makes | One byte with the SYN's number. The simulator's client fails if it takes that for data. |
| The simulator took an overtaken packet for a client's return to its last site. | Packets count in the order of their sending, which moves an outage's ends by under a trip. CI's simulator tests pass either way. |
| A SYN that comes again after its server has closed is taken. | It could reach a second server. `ReopenedGates` demands the client's reset. |
| Under 50,000 errors for a dead site's UDP flows, so that the live ones come first | All get theirs in time, and under 20,000 come before the last live one. |
| A restored etcd gives no id twice. | It still does. The second holder has another nonce, and gets and frees nothing. |
| In `EvenSplit.ASilentClientThatSendsJustAfter...` nobody is reset. It failed once the run had shifted: a server closed 2.2 s before the repair, so its client sent across the split. | The 8 of 48 whose servers close are left out. No other is reset. |
| `test_status_keeps_its_quorum...` waited until `status` did not count the dark site, which was the bug. | It waits for the new revision, and demands the same. |
| `LentHoldsTest.OnlyThatForwardersToken...` sent the same bytes again after a change of key. A resend now goes to the gate whatever its token. | It sends new bytes, so the token alone decides. |
| `test_a_server_sees_no_error_while_its_agent_is_away` restarted two agents in any order, and awaited one. It failed now and then on busy cores. | The awaited one goes last. The demands and waits are the same. |
| The answer to a probe must not reach a server that may have only a SYN cookie. | It must arrive with the one number that the cookie takes. A test with Linux shows that nobody is reset. |
| `Burst.ThatFillsTheRouteCache...` told bare ACKs apart by their numbers, which the gate now sets before a server has spoken. | Each carries a byte. The demand on servers and order is the same. |
| The kernel tests' echo server had the usual buffer, and [its own drops](bugs/lost-datagram-at-return.md#scattered-losses) counted as the fabric's. | It has 16 MB, and still no datagram may be lost. So no test shows that a forwarder's backlog can overflow a server with the usual buffer. |
| `test_a_node_that_returns_while_a_guard_waits...` needed a node to start within the guard's 2.5 s. | The command is stopped meanwhile. All four cases still fail on 44b07a5e. |
| The expected failure of a client that resends seldom would have passed after a handshake of 200 ms. | It resends 100 ms sooner. The limit of 2 s is the same. |

### Emulations that kept old tests as they were

- Forwarders now have [ledgers](ledger.md), which would hide a fault in the deposits. So the tests of deposits, and four drills, run without them. With ledgers off, every simulator script still passes but four of `Ledgers`.
- The simulator draws the monitors' soundings from a random stream of their own. With the shared one, `Unvouched.AConnectionThatMovesInAFlood...` and `Twins.OfADeathThatItsSitesDeathHides` had failed, and the second was not traced. At 7403397a both pass either way, so they depend on their seed.
- Two `StrayMemberTest` cases erase the cluster's id from their stray, since a node now refuses one that has it. They keep their demands for a snapshot that is older than that record.

### Tests that were written after their fixes

Each fix was undone by itself at 856002ac, and each time its test failed.

| Tests | Undone |
|---|---|
| `LargeRestartTest` | Indexing in steps; the heartbeats meanwhile; hearing only liveness; the limit on the kernel's flows; their order |
| Three of `ResizedTest` | Following a cluster that has shrunk; the end of a guess once it is proven; the check before each claim |
| Three of `StrayMemberTest` | The check of the cluster; marking nothing after being misled |
| `SafetyTest.ASiteCannotBeLostIfItAlone...`, `...TheLastBackendIsNotClosed...` | The only relay; a backend in a site with no forwarder |
| `Backends.WhatWasVotedFor...` | The choice of the last that was open |
| `Handover.ADeadHostsClients...` | One count for a TCP client; carrying the counts; carrying the logs; an abandoned handover |
| `Handover.OnlyAnAgentThatWasAway...` | The questions after a restart; none after a handover |
| `TableFileTest.OpensOnAFullDisk...` | The second try when XFS refuses |

These were undone one at a time at 68673a80.

| Undone | Tests that failed |
|---|---|
| Leaving a narrow path | `NarrowPath.IsLeftForTheOnlyRelayThatIsWider`, `OneWay.NobodyHangsOnOneNarrowPath` |
| Leaving it only for a relay that is known to be wider | `NarrowPath.IsKeptIfNoWayIsWider` |
| Two senders before a host calls itself lossy | `OneWay.OneLossyPathClosesNoHost` |
| Soundings on another channel | None. `NarrowPath.LostSoundingsDoNotMakeAHostSeemLossy` was written for it, and fails. |
| A narrow link left out of the view | `VerdictsTest.TheViewLeavesOutANarrowLinkThatIsGoneRound` |
| The way round a ring of cuts | `LongWays.NobodyHangsBehindSixCutsAmongFourSites` |
| A site that votes without etcd, in `status` | `Steward.ASiteWhoseMonitorsAllLackEtcdIsSaidToVoteOnceItsSeatsAreFilled` |
| A flood that yields | `StarvedFlood.CostsNoPlayerAtAForwarderWithAThirdOfACore` |

### Kernel tests need their cores

With three or four labs on two cores, 15 kernel tests failed. Most restart an agent, which then took so long that its players were reset; 44b07a5e did that in 16 restarts of 16.
In one a first datagram came twice, and in one a guard refused a drain. Those two were not traced. With one lab on those cores a restart cost at most 0.22 s.
The lab of twelve nodes takes half of two cores while idle. There `test_a_server_sees_no_error_while_its_agent_is_away`, whose agents are away for 0.5 s and then start, failed 4 of 8 cases even alone, and 5 of 8 on 44b07a5e.

### The last changes

Read by a model-labelled tester who had written none of them, from b7d8a69 to d1815ad. All are as strict. `KnownIssueLateLedgers` now brings its ledgers back after 15 s, and its old 3 s are an ordinary test.

From d1815ad to 70022b4, a model-labelled developer read every change that others had made to an existing test. It ran only the dissector's.

| Change | Verdict |
|---|---|
| A firewall that drops a UDP player's datagrams need not be noticed while its server goes on sending. | **Weaker,** with a twin: `test_a_spectator_whose_keepalives_are_dropped_goes_on`. The old demand is an expected failure, for one of its four cases. |
| A client that may ignore its server's RST is probed twice only after its agent's restart. With no absence the RST passes with one probe (`OldReset`). | **Weaker** with no absence, where the old test demanded two. Stricter after a restart. |
| `KnownIssueRestored.NoForwarderServesWithAMembershipThatLacksALiveHost` is gone. | `RestoredEtcd` demands that nobody is reset, which was its purpose, but with no real etcd. |
| The two tests of flows that share a closed port's errors are ordinary, and are told of each datagram that finds no socket. | As strict, if the kernel tells. `AClosedPort.ThatSendsNobodyAnErrorEndsNoFlow` is their twin. |
| The tests of late ledgers fill etcd's list of closed tuples, and the small fabric has no list. | As strict: the list would hide a fault in the ledgers. The old expected failure is `ListedTuples.StayClosedThoughAgentsRestartAndLedgersAreLate`. |
| The stray member's test waits until its node is disowned and 2 s more, not 30 s. | It would miss a mark that came later than that. |
| The dissector's tunnel was to show site 4, when its version had become 4. | **Wrong,** and it failed. Its input has the new version now. |
| Expected failures that became ordinary: a removed service or address, a lost drain, a claim with no namespace, a BGP session that was never up, datagrams that came twice, no BTF, a lossy host, an old ledger | As strict or stricter. What is left of the drain, the claim, the session and the ledger has new expected failures. |

### Drills on three cores

`agent-restart` and `lossy-network` held in 4 runs of 4. `slow-router` failed 4 of 9, and 3 of 5 on 68673a8; `all-forwarders-killed` failed 4 of 9, and 0 of 5 on 68673a8. The machine's load average was about 35.
The failures that were read were deadlines missed by up to about 100 ms, and once four refusals in a calm. Both drills run alone in CI, and need more than three cores. Their failures were not traced further.
