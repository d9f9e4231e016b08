# A ledger that outlives the forwarder

Found by a model-labelled review of 0.3.0. When a host died and most of a shard's homes crashed before they could deposit, nothing knew that host's tuples.
The rebuild waited, and [refused everybody for minutes](bugs/long-refusals.md). So it did after crashes that came too fast for [heirs](heirs.md).

## Which evidence will do

A SYN does not show whether it is a resend, and the last SYN that the host let in is the likeliest to be resent. So the record must be written before the host sees the packet, and somewhere that survives.

| Evidence | Why not |
|---|---|
| The surviving homes and ingresses | A round wins without them, and the host may die before they hear of it: `MUTANT=SURVIVORS_WILL_DO`. |
| A round waits for all homes | Every opening waits for the farthest site, and stalls with any. It does nothing when all forwarders crash. |
| A round waits for an agent's note | It survives a lost machine. But every agent's stall or death then holds up openings, and each restart leaves a gap that must be tracked. Not built. |

## The fix

A home that has caught up writes each change of a vote to a mapped file, before it sends anything. The next process on its machine reads the file only in a rebuild, and only for hosts that are dead or slow.
It is a deposit that is always complete, so only the tuples that the seat had voted to those hosts stay closed, and their silent clients are reset.

| Danger | Guard | Mutant |
|---|---|---|
| A grant leaves before its record | The record is a store to shared memory, in the call that makes the vote. | `LEDGER_WRITTEN_LATE` |
| The last writer still runs | A lock, which a handover passes on. | `LEDGER_UNLOCKED` |
| Another machine has had the seat since | The ledger's random id is in the registration. Each seating says since when a seat's holders have all had one ledger. | `LEDGER_IGNORES_LINE` |
| A process that is behind overwrites it | It writes nothing until it has caught up, so it may crash any number of times. | `LEDGER_NOT_READY` |
| A reboot, a copy, another fabric | The file names its boot, its inode and its fabric, and is otherwise blank, with a new id. | |
| No room | The shard's chain is dropped, and written again when there is room. | |

The votes' own table was not put in the file, since it moves entries and is resized, and a crash in between would lose some. The ledger only appends, and replaces a shard's chain by one store.

## Slow lists

A model-labelled tester found that a restart of every forwarder refused everybody for 8 s for each million holds on the fullest host, which lists them for every site.
The ledger now stands in for any host that has not listed a shard in 1 s. With one forwarder a site, refusals end 2.4 s after the kill for a million holds, and 5.6 s for 2.5 million, where they took 8.2 and 22 s.
What remains is the reading of the ledger, at 2 million records a second for each forwarder.

## Lapsed votes came back

A model-labelled tester found that a crash of every forwarder closed a rebooted host's UDP tuples again, for 30 s. The audit dropped their votes without telling the ledger.
Nor was it told when a tuple's other votes lost their route or their numbers, or were passed. It now is, and a recall takes only each vote's last record.
Tests: `UdpTimeout.TuplesThatHaveOpenedStayOpenThoughEveryForwarderCrashes`, `VotesTest.TheObserverHearsOfEveryChangeToEveryVote`.

## A forgotten host's votes were left out

A model-labelled tester found that a restart of every forwarder, with 150,000 holds a host, gave a rebooted host's UDP clients to another server: 60 of 60 at 250,000.
A forgotten host's votes came only inside their keeper's list, and the ledger, standing in for that slow keeper, was read only for the hosts that the rebuild awaited.
Every rebuild now takes the UDP votes for forgotten hosts from the ledger, so they also outlast a restart of all agents and forwarders at once.
A rebuild whose lists are all in time now reads its ledger too, at 2 million records a second. Test: `Ledgers.KeepAForgottenHostsTuplesClosedWhileTheirClientsSend`.

## An older copy

A copy that was written back into the same file passed for the latest, and lacked the newer votes, so their clients could reach a second server. We found it by reading.
Each write now puts its time in the file and in a witness in `/dev/shm`, like an agent's. A ledger that is behind its witness, or has none, is blank. That costs refusals at worst, and a look at the clock for each record.
Other nodes could not tell: the missing vote may be one that only dead nodes knew of.

## A sibling has the seats

A model-labelled tester found that half of all new players were refused for minutes if a site died, and one of another's two forwarders was away for 2 s.
Its sibling took its seats, and waited for the dead hosts. The ledger was whole, but on the wrong machine, and the seating no longer named it.

Now a seating names the seat's earlier lines, and the new holder asks whoever has their ledgers, as it would ask the former holder (rule 8).
No seat moves, and the holder keeps any votes of its own. The chain that it is lent has every vote that the seat gave before its tenure:

- Its writer had caught up, and every later holder of that line wrote there or dropped the chain.
- The lender has the lock and the borrower's epoch, so nobody still votes in that line (`MUTANT=LENDER_KEEPS_EPOCH`).
- The lines have no gap, and each later one's ledger says that it gave no vote (`MUTANT=ANY_LENDER`), also at that epoch (`MUTANT=PASSED_KEEPS_EPOCH`). A ledger notes each tenure before its first grant, and keeps that if the chain is dropped.

A first version named only the last line. That failed when two siblings crashed even at one instant: their verdicts came apart, and the first one's seats went to the second.

Random crashes of four siblings then still ended in refusals in 7 of 399 runs, and now in none (`LedgersOfSiblings`). A holder that had just fallen silent or been replaced is left out of its site's reports,
so the site looked caught up. The steward then added a forwarder, which drops the older lines, or a lender freed its chain. Both now ask that the reports include the holder, and so wait a little longer.

A home that has caught up from a ledger alone also probes for a dead host's clients, as [every seat that catches up](bugs/silent-clients-through-restarts.md) now does. Test: `SilentClients.AreResetThoughTheirVotesComeFromALedger`.

The cost is up to eight lines for each seat that has moved, in a seating that every node reads, until the site next adds a forwarder.
At the limits, with 1,024 forwarders and no two seats alike, a seating is 683 kB, and etcd accepts 1.5 MB (`RegistryTest.TheLargestSeating*`).
Tests: `Ledgers.SpeakThough*`, `Ledgers.Lend*`, `Seating.*Lines*`. The tester's script had 28 to 34 of 60 refused, and now has none.

## The ledger came after the rebuild

A model-labelled tester killed every agent and forwarder while a forgotten host's UDP clients still sent, and brought each site's second forwarder back 2 s after the first. 25 of 59 clients reached a second server.
The deposits had gone with the agents, and the sibling that took the seats rebuilt at once, since nobody waits for a forgotten host.

For 30 s after a restart, an agent's lists now say that it may have lost a deposit. A rebuild that hears this, finds no deposit and lacks the seat's last ledger waits up to 10 s for its lender, and votes on TCP meanwhile.
If the machine is gone, that costs 10 s of refused UDP flows on its shards. Nothing waits if every UDP service has `udp_timeout_ms`.
A first version passed in the simulator and failed the tester's script, because an agent answers for an empty shard by a shorter way.

Tests: `Ledgers.KeepAForgottenHostsTuplesClosedThoughAgentsRestartAndSiblingsComeFirst`, `.ThatNeverComeBack*`, `.Are*Awaited*`. In 1,000 simulated runs, the refusals and broken promises were the same as before.

## An early vote hid the record

A model-labelled tester found that this wait refused UDP for up to 8 s after every forwarder was back, if the seats moved twice, and suspected worse. A script then showed a second server for 8 of the dead host's clients, in two ways.
A holder that waits votes on TCP. It dropped its chain for that, though the seat might have come back to the only ledger with the forgotten host's votes.
And a line that has voted early can neither lend nor be passed, so nobody asked the lines before it, not even the waiting holder's own next process.

The wait had borrowed the rule for lending, which must prove a chain complete. It needs no such proof, since one more vote only makes a home stricter.
So an early vote now sets the chain aside: it loses its tenure, as a dropped one does, and keeps its records. A rebuild that lacks the deposit asks all earlier lines at once, and itself, for their *leftovers*: the UDP votes for hosts that are not alive, without routes.
Each answers, with none if it has none. The wait ends with the last answer, or after 10 s.

The model is unchanged: leftovers count toward no catch-up, and its `ROUTE` step already adds any vote at any time. The file's format is the same, and an older program takes such a chain for a dropped one.
The cost is that a line whose machine is gone holds UDP up for those 10 s even if a later line that voted early has answered.

Tests: `Ledgers.KeepAForgottenHostsTuplesClosedThoughTheirOwnHolderVotesEarly`, `.*AWaitingSiblingRestarts`, `.HoldUpNobodyOnceTheyAreAllBack`.

## An old ledger closed tuples again

A model-labelled tester found the price of recalling a forgotten host's votes. A ledger that is minutes old brings back votes that the other homes had let lapse, and beside a dark site one is enough to close its tuple again.

We first dropped such a vote when a refresh found that the other home lacked it. That was taken back: a home also lacks the votes of rounds that it missed in a cut of 100 ms, and in such a run the rule dropped the last record of clients that still sent.

A sole witness has missed none, and a new home with no ledger goes by its copy alone. So if a ledger has lent such a vote, the holder now gives the sole witnesses their round trip to answer. If one does, it drops those that only the ledger had.
The cost is that wait, of a round trip and up to 160 ms, in the shards that have such a vote. Tests: `Ledgers.CloseNoTupleThatHadLapsed`, `.ThatAreOldOpenNoTupleWhoseClientStillSends`.

## Cost

A record is about 45 bytes for IPv4 and 70 for IPv6, and a chain is rewritten when it has doubled. So the file takes two to three times the memory of the table, and never shrinks. It leaves half of its file system free, or 1 GB.
A connection writes four records in its life. Open connections' packets write none.

## Results

`scenarios/death-beside-crashes.toml`, one run each: 552 refusals in the calm and 18 clients that hung, and now none. In 1,000 simulated runs, refusals fell from 21,194 to 17,992, and the same two runs broke a promise.
Three simulated runs in ten have no ledgers, so that deposits are still tested.

Tests: `Ledgers`, `Ledger`, `LedgerFileTest` and `Seating.ALine*`. The expected failures that they replace now lose the forwarders' machines.

## What is left

- Forwarders that lose their machines, or their files, within half a second of the death (`KnownIssueLostHomes`).
- The same holds for any sibling that has had the seat in between, and for a seat that has passed through more than eight.
- An old ledger still closes a lapsed tuple again if no other home is witness enough, as when they have restarted too (`KnownIssueOldLedgers`).
  To trust [etcd's list](bugs/closed-tuples.md) over the ledger would cure that. It was not done: the list may have been full, or the one home that heard the client may have lacked etcd, and a wrong guess is a second server.
- If the agents restart too, and the ledger comes more than 10 s after a sibling began to wait, only [etcd's list](bugs/closed-tuples.md) keeps a forgotten host's UDP clients from a second server. So it is if the rebuild begins over 30 s after the agents' restart.
  `KnownIssueLateLedgers` shows it with the list full. To wait until the ledger comes would refuse every UDP flow whenever a machine is lost for good.
