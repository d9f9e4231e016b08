# What could be deleted from the core

**Problem.** `src/fabric` had 36,145 lines, and a review thought that 2,400 could go with no promise weaker. All figures here are from virtual time.

**Result.** The aim of 34,779 lines was missed. About 160 lines went, narrower interfaces added about 100, and with new features the core has about 37,600.

## Deleted

**Pushed routes (82 lines) and route waiters (58).** The review had credited the push with a gain that the fetch gives just as well.
The twin of `all-forwarders-killed` ran six seeds, with 3,000 connections, 1,000 new a second, and 2 packets a second each.

| Off | Bystanders' delay at p99, ms | At worst, ms | Late |
|---|--:|--:|--:|
| Nothing | 40 | 97 to 131 | 0 |
| Both | 38 to 40 | 111 to 128 | 0 |
| Both, and fetched routes | 63 to 69 | 173 to 191 | 0 |

So the fetch shows a gain by itself, and stays. Six other twins ran one seed each, with and without the two, and without heirs as well. Five had the same delays: `site-loss`, `udp-and-ipv6`,
`nearest-blip`, `forwarder-churn` and `site-return-empty`. In `restart-while-dark` the bystanders' p99.9 rose from 10 to 22 ms, which is four connections, and the worst stayed at 66.
`RouteFetchTest.AgentsListTheRoutesUnasked` only checked that a push is sent, and went with it. The tests of what clients see are unchanged.

**Three messages of address proofs became one (19 lines).** `Proven`, `IsProven` and `Resent` each said or asked that a challenge had been answered. `Proof` names the subject by its hash. The exchange is the same.

## Deleted, and put back

**[Heirs](heirs.md) (about 140 lines, two messages and a part of the model).** They let a deposit outlast forwarders that crash again within 400 ms of their start.
[The ledger](ledger.md) came later and covers the same case, so we deleted them, and gave ledgers to the one test that needed them. Every other script passed.
That was a wrong call. A crash that loses the ledger is a fault that the fabric is to bear, and without heirs all 48 of that test's newcomers are refused.
A test whose workload must change to fit a deletion shows that a promise got weaker.

## Looked for, and not found

**Dead code.** The core was built with `--coverage`, and run under the simulator's scripts, the unit tests of the fabric, the lab and the kernel's tables, and over 200 random seeds.
Of 15,439 executable lines, 345 did not run. We read them all, and none was dead.

| What did not run | Examples |
|---|---|
| Code that only a real process calls | Tunnels to an exit, the kernel's copy of the limits, `/status`. |
| Guards against a full queue or a damaged file | `Deposits::give_up`, a full inbox. |
| The first line of a class or function, which the compiler had folded away | |
| A home's answer to a question for a proof | It now has a test. |

Reading did find one function that nothing called, `SlowRunners::tick`. That was a small leak, and it is called now.

**Copied code.** A search for runs of four equal lines found 12 pairs. The longest are lists of members and their constructors.

## Read, and not tried

| The review's idea | Why not |
|---|---|
| One policy for a slow SYN, 400 lines | Leaving, passing, the backstop and last tries each answer another failure, and each has a test in which clients are late or refused without it. Only the two records of a recent failure overlap, in about 15 lines, and the line for a storm now uses both. |
| Paths measured once, 300 lines | Sealed datagrams and tunnels already share the test of loss, and a tunnel has no sequence number to share more by. `PortWidths`, 85 lines, could go if every trial tunnel were padded. But a narrow port would then come back every 30 s and lose long packets again, or every port of a large fabric wait its turn for a long probe. |
| The startup forwarder, 900 lines | Resuming needs the ledger. When every forwarder reboots while etcd is down, only the startup forwarder keeps the players. |

**So the estimate was wrong.** It counted mechanisms that random runs hardly reach, but nearly each has a script with a fault that needs it. The core can get much smaller only by giving up some of those faults.

## What narrowing cost

Classes now take a read-only `Knowledge`, and each part that they act through. That added about 100 lines. To pass settings, clocks, peers and the rest one by one would have added some 8 lines to each of 40 classes.
A class can still change a `Peer` that it finds, since `Peers::find` gives one that is not const.
