# A review of the code's design

The questions were whether a newcomer can follow a packet, whether each folder uses only those beneath it, whether each
file does one job, and whether any logic is written twice. The packet's way was followed from `docs/architecture.md`
through `node/forwarder_node.cc`, `fabric/forwarder.cc` and the ingress. The rest of the tree was searched, not read.

## Changed

| Finding | Change |
|---|---|
| `ingress/lookups.cc` mixed what the homes' answers mean with what to do about them. | The judgements are pure functions in `ingress/findings.cc`. 120 simulator runs gave the same digest before and after. |
| Nothing enforced the layers, and the gate included `fabric/agent.h`, which is above it. | `LocalBackend` moved to `fabric/settings.h`, and `scripts/lint` checks every include in `src/`. No other was wrong. |
| The simulator needs only the protocol, but was part of the lab's library, and was compiled again for the mutants. | It is the library `ff_sim`. |
| `lab/drill` and `lab/spread` included each other, and `lab/kernel` borrowed from `lab/drill`. | What they share is `lab/fleet`, and the layer check covers `lab/`. |
| A process's CPU time and memory were read in two places, and a duration became seconds in six. | `lab/fleet/usage.h`, and `in_seconds`. |
| The experiments had rotted: three patches no longer applied, and one design no longer compiled. | Mended. |
| An empty source file for layers with no source, and suppressions of checks that are switched off. | Deleted. |

A search of the headers for functions, constants and fields that are named only where they are defined found none dead.

## The second review

This one read `src/control`, `cli`, `bench`, the packaging and most of `src/packet` and `lab/` (not the checker or the
simulator), with the operator's pages beside them. A warning in those pages was taken for a possible fault in the product.

### What an operator could do by accident

| Finding | Change | Not chosen |
|---|---|---|
| "A second agent with the name retires the first." The first then registers again, and so on without end, and each turn resets a host's players. The example files all have one name and one number. Two forwarders do the same through systemd's restarts. | A node at another IP address waits until the name is free, and logs who has it. The price: a machine that replaces a dead one at a new address waits two minutes, or for one command. A forwarder always needs the command. | Ending the displaced node for good. That stops the loop, but the first host's players are still reset. |
| `backend retire` took a silent admin port for a stopped host, and a firewall is silent too. `site retire` looked only at the forwarders. | Both refuse while a forwarder still sends the host new connections. A host that is drained and unreachable still passes. | |
| The examples reached etcd by plain HTTP, though whoever writes to it can retire any host. | The examples and `init` show certificates. `config check` and a starting node warn of such an etcd, and of a key that all can read. | Refusing to start, which would stop fabrics that run today. |
| `/flow` refused an address whose colon was escaped, as HTTP libraries send it. | The query is decoded, by libcurl. | |

The node file, key file, scenario and hosts file were each written again in 24 to 29 ways: other line ends and encodings, numbers as text,
missing keys. None was misread, and each refusal named the line and the cause.

### Logic that was written twice

| Finding | Change |
|---|---|
| The list of cores, pinning, and "a quarter of the cores" were in four files. | `lab/traffic/cores.h`. |
| The benchmarks had their own seconds, memory reading, site names and test of readiness. | They use the lab's. |
| Two HTML escapers, two conversions to Asio's endpoints, three `nsenter` prefixes, two lists of events, three jumbo sizes, and exit statuses in five files. | One of each. |
| `Drill` both ran a drill and read its meters. | `lab/drill/meters.cc`. |
| A function that listed the relay's routes also raised the limit on descriptors. | The relay does that. |
| `replace_file` had its own descriptor and error handling. | `Descriptor` and `checked`. |
| `Distribution::sample` was used only by its test, and Google Benchmark was installed for nothing. | Deleted. |

### What the tests cost

clang-tidy 19 matches every check against the system's headers and then hides what it finds there. Version 22, which Debian 12 also has, skips them.
Four files took 49 CPU seconds with 19 and 19 s with 22. The whole tree now takes 1,250 s, where [an earlier run](linters-and-fuzzers.md) took about 3,300.
Every check that was on is still on.

The sanitized build is the next dearest. The protocol, the simulator and four test programs took 793 s to compile at `-O1` and 592 s at `-Og`, and
`test_fabric` then ran for 105 s and 119 s. On six files, Clang at `-O1` took 100 s, and GCC 144 s at `-O1`, 92 s at `-Og` and 85 s at `-O0`. These are single runs on a busy machine.

Not tried: unity builds, since the files' private names collide. Running more drills at once was rejected, since it changes what they are run under.

## The third review

This one read all of `src/fabric`, `src/node`, `src/membership`, `lab/sim` and `lab/check`, the registry's half of `src/control`, and the speed changes as they landed.
It checked each class's members against its `carry()`.

### Faults

| Finding | Change |
|---|---|
| A handover ended the defence against a SYN flood. In the test the successor admitted all of 100 forged SYNs, and it knew none of its predecessor's cookies. | The secret and the time of the challenges are carried. The counts are not: the cache that marks unfinished handshakes begins empty, so they would look like a flood. |
| A handover lost an agent's backstop and a forwarder's deputy. If the ingress then failed, its client was not refused or reset. | Both are carried. |
| The new joiner of TCP segments and the joiner of fragments were both `ff::Joiner`. Unoptimised, each gave a weak `ff::Joiner::~Joiner`, and the linker keeps only one. | The first is `SegmentJoiner`. A search found no other pair. |
| A lookup that began afresh kept the hosts' old denials. This was found by reading. | It forgets them. |

The first two have three tests in `tests/fabric/handover_test.cc`, which failed before.

### Design

After these, 300 simulator runs gave the same report and digest as before. That check also caught a slip in a mechanical edit, which had broken `Peers::isolated`.

| Finding | Change |
|---|---|
| Whether a node or site is alive was spelt out over fifty times, a quorum in sight eight times, and a count of sites a dozen. | `Peers::alive`, `Peers::has_quorum`, `Settings::count_sites`. |
| A set of sites had four forms, and the search for a shard's first live home two. | `common/site_set.h`; `Seats::first_live_home`. |
| `Home` also audited, and kept the ingresses that wait for a route. | `home/auditor`, `home/route_waiters.h`. |
| `Transfers` kept two flags for each shard, and a count that repeated one of them. | One standing for each shard. |
| Two flags in the forwarder told a message's handler about its letter. | The handler takes the letter. |
| The ingress included the rounds for one small function. | `patience_for` is in `common/clocks.h`. |
| `Lookups::conclude` had the care over an ICMP error in its middle. | `may_end_udp`. |
| `in_touch` and `fresh_view` were one idea. "Vouch" and "hand over" each had three meanings. | Renamed. |
| The checker tested "in force now" in four places, and "seen at this site" in two. | One of each. |

Every counter is used. `duplicates` found no repeated logic in the product, only lists of the same shape.

## The fourth review

This one read every change from 58cf912 to 2d08df4: the caretaker, bars, doubted routes, acquittal, the limits on lookups and the overlapping faults.

| Fault | Change |
|---|---|
| Bars lay in two generations, which a timer swapped. It fired twice in quick succession after a stall, and at once in a successor, so a bar could end early. | One map, from which only lapsed bars go. |
| An agent's handover lost its gate's bars. | They are carried. |
| A backlog expired packets only from its front. One that a caretaker had passed on could lie behind younger ones, and was tunnelled after its deadline (rule 2). | Every packet's age is checked. |

Each has a test that failed before. An acquitter's inquiries and the limits on lookups are not carried, and need not be: they only begin again.

| Design | Change |
|---|---|
| The caretaker's `Speaker` passed packets on, kept routes and dispatched messages, in one struct of 150 lines. One condition was written twice. | `caretaker/passer` and `caretaker/recalled_routes`; the `Speaker` only chooses between them. |
| `Home` also judged what it may have missed about a tuple. | `home/doubts`. |

400 simulator runs gave the same digest before and after.

## The fifth review

This one was made before 0.3.0 by a model that had written none of the code, and its findings are model-labelled. It read all of `src/fabric`
and most of the rest of `src/` and `cli/`, but of `lab/` and `tests/` only the layout. Its faults come from reading; none was reproduced.
It found no wrong answer to a player.

| Fault | State |
|---|---|
| `flowfabric why` gave a false reason for three of the four refusals that count as `dead_host`. | Mended. |
| An agent's page said "not ready" without the reason. | Mended. |
| `site drain --wait` subtracted unsigned counts across a forwarder's restart. | Mended. |
| `backend add` ended the agent if its folder was full. | Mended. |
| `why` knows nothing of what a startup forwarder refused, or of anything before a handover. | Left. |
| A packet that is passed on counts in `player_packets` twice, and two rare drops of a backlog not at all. | Left. |

| Design | Change |
|---|---|
| `timing.h` said that it had every time that a promise rests on, but the nudge's, the brake's and several of the verdicts' stood elsewhere. | Fourteen have moved there, with four more assertions. |
| The sites were sorted by distance in three places. A packet's having a tuple, a cached route, the fence between stores, a protocol's name, a service's ports, a thread without signals and a mirror of one read were each spelt out two to eight times. | One of each. |
| Caretaker, heir, rumour, informant, glimpse, wish, debt, shun, wary and weed out. | Named for what they do. |
| `serves_v6` had no caller. | Deleted. |

100 simulator runs gave the same report before and after the changes to `timing.h` and the sort, and four gave the same trace.

The protocol was to shrink below 0.2.0's 11,204 lines, and has about 14,900. Tidying won fewer than 20: `duplicates` finds no repeated logic in it,
and every counter, setting and message has a user. The size is in mechanisms that share a job, each added for a measured miss.
At the time, eight looked after a slow or lost SYN, and five found routes after a restart. The review removed none, since that takes a campaign of its own.
It named two to try first: the second copies of a slowly opened connection's segments, which the deferral of a held-up SYN mostly covers, and `gate/route_push`, which saves one round trip of `home/route_fetch`.

Also left:

- Backstop, brake, steward, post, letter and knock are still metaphors. A deferred SYN is `challenging` in the metrics, which users have.
  Witness, round, keeper and claim each have several meanings.
- A moved packet, a dead host's client, an offer and a deferred letter each cost an allocation. The packet thread takes the arena's lock when
  a table grows, and the registry's, under which another thread may be logging. It also calls `fsync` when a backend is added.
- `ingress/lookups`, `ingress/openings`, `gate/gate` and `common/peers` each have several jobs. The prober and the depositor each have a filter of hosts,
  and the monitors and the lookups count the sites that fell silent together within different windows.
- The gate and liveness assert no invariant. Sites, services and shards are plain integers.

## Left by the earlier reviews

- A handover still loses the repeats of resets, unjoined fragments, the steward's waits, and how long a backend has been draining. The last two only begin again.
- `Gate` both checks packets and sweeps its holds. `Attempt` is a UDP flow in the ingress, and a TCP handshake in a hold.
  "Successor" is both the process after a handover and the one that takes a crashed forwarder's number, which `Seats` calls its heir.
- `Node::look_ahead` has a special case for pages. `Home` also sends stamps, tunnels scattered packets and notices its own absence.
- A question's id carries a bar or a sequence number in its top bits, so that 0.1.0 can read it. They belong in fields of their own.
- A caretaker cannot tell a forwarder of 0.1.0, which drops the packets that are passed to it.
- `Attempt` and `Stranded` are many timed special cases. Each has a test, but they do not follow from one rule.
- The rule for an even split is in both checkers, `lab/sim/check_split.cc` and `lab/check/split.cc`, over different records.
- `node/table_file.cc` has a `replace_file` of its own, without the `fsync`, since the packet thread calls it.
- `Lookups` is still the hardest class.
- There are two TCP ends, `lab/sim/tcp_end` and `lab/traffic/tcp_end`. Only the second is compared with Linux. A merge would give every
  recorded seed of the simulator another run.
- `bench/` starts its fabric with its own `Cluster`, beside the drill's `Fleet`, and the tests of `src/control` start their own etcd.
- The lab with real programs makes its own floods, simpler than the drill's.
- The TOML reader looks for UTF-16's mark, only to give a better message than the library's.
- `experiments/usual_designs/forwarder.cc` repeats a dozen lines of the product's forwarder, on purpose.
