# A cheaper storm

## The problem

A site's loss nearly doubled each forwarder's work for a second. At a tenth of Kestrel that filled the forwarders, and 42,000 to 63,000 newcomers were refused.
The aims were a worst second of 1.3 calm ones, under 10,000 refused, and a `fabric_delay_ms.p999` of 20. **This work alone meets none of them.**

## Where the second went

A throwaway build counted each kind of message, for 600,000 connections on six forwarders in slow motion. Of those, 100,000 were lost and 84,000 moved.

| For each lost connection | Count |
|---|--:|
| Probes | 0.83 |
| `Lost` and `Finding` | 1 each |
| `Witness` and `Witnessed` | 4 each |
| `Moved` | 2.9 |
| `Query`, `Mine` and `Verified` | 1.4 each |
| Players' packets, beyond a calm second's | 2 |

So a moved connection sends 1.7 packets the slow way, and those are as many messages as the lost clients' own.
In the profile, the largest symbols were single loads that nothing had prefetched: the index of waiting clients, the client itself, the flood sieve's account, and the indexes of openings and cases.

**Why newcomers are refused.** With time to spare, that drill refused 1,200 and 1,270, which is 6,000 at a tenth and 60,000 for the whole. That is a quarter of a second of the SYNs that go to the lost site's hosts.
Their votes are cast before anybody can know, and no other host may have them. All further refusals are `busy`: rounds wait while the inbox is behind, and a SYN that may be a resend can wait only 425 ms.

## The changes

The figures are µs of the forwarders' worst second for each lost connection, by the symbols that each change touches. They are from the runs below, in which all the changes were on together.

| Change | Before | After |
|---|--:|--:|
| Packets take three stages in place of two, so that a stranded one's entries are loaded ahead. The clients' index has one line for each search. | 1.52 | 0.45 to 0.55 |
| The long queues lie on the arena's huge pages, which another thread fills. The figure is `malloc` and page faults. | 0.77 to 1.20 | 0.41 to 0.51 |
| In a storm only a shard's three minders are asked, and keep the client's number. The figure is the witnesses' code and the loading of votes. | 1.75 to 1.78 | 1.38 to 1.70 |
| Deposits wait for 2 s where two further homes could fail. | 0.15 to 0.21 | 0 |
| The last two also spare datagrams. The figure is the rest of the kernel. | 0.82 to 1.10 | 0.50 to 0.63 |

The first column is too low, since those forwarders were full and put work off. In slow motion, with time to spare, the deposits took 1.0.
The heap grew by 320 to 390 MB in the loss, in place of 520 to 600.

Neither shortcut is a new rule. `spec/ending.pml` already lets any set of homes answer, and the main model lets a home never deposit.
A late deposit has a cost all the same: if three of a shard's homes lose their ledgers within those 2 s, the shard refuses newcomers until the dead hosts have lapsed.
`tests/sim/reset/storm_test.cc` has that case and the other second faults, and two random runs in seven take every death for a storm.
With that forced on, 299 scripted tests of deaths, stalls and lossy links passed, and so did 100 random runs.

## Figures

A tenth of Kestrel in real time, on twelve forwarders and an idle machine of 32 cores, with `batch_ms = 3`. The site was lost after 12 s. The builds took turns, three times.

| | Before | After |
|---|---|---|
| The worst second, over a calm one | 1.54, 1.55, 1.66 | 1.38, 1.46, 1.48 |
| Refused in the loss | 53,649, 62,705, 41,756 | 23,719, 25,394, 21,990 |
| `fabric_delay_ms.p999` | 56, 52, 54 | 44, 43, 44 |
| The last reset, ms | 1,708, 1,725, 1,723 | 1,735, 1,834, **1,990** |

No answer was wrong. A calm second took 4% more in the later build, but so did that of its agents, whose work had not changed.

That build asked only the minders until 175 ms before the verdict. With nobody to spare, one slow home or lost datagram then means a second question, and we take that for the cause of the late reset.
So the limit is now 350 ms. Silent hosts are also reviewed twice a beat and not in every pass, and lie in arrays: with 240 hosts, those two had been 3% of a forwarder's storm.
These last changes were not timed.

## Not built

| Option | Why not |
|---|---|
| Reset on the ingress's cached route | It would remove every message between homes. But lost packets can keep a stale route fresh, and the kernel's tunnels have no receipts that would show it. |
| Homes compare sums of their votes | The probers would still need a message for each client, and a failed ingress's clients another probe. It saves two messages of seven, for a new rule. |
| The moved packet travels with its question to the gate | Three messages in place of six, and three rests in place of six, which is what a `p999` of 20 ms needs at `batch_ms = 3`. But a stale vote would bring a live packet to a wrong host, and the judge counts that as [a stray](bugs/strays.md). |
| Spread the first probes over a second | A client whose first answer is lost would be reset late. |
| Let SYNs that cannot be resends wait for their repeat | Only those of the first 0.6 s are known to be first ones, and their repeats would come in the next second, which is as full. |
| A larger stock of ready pages | It would add about a tenth to a forwarder's memory, to spare a thread that no packet waits for. |
