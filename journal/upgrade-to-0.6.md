# One wire version for 0.6.0, and no code for older programs

**Problem.** 0.5.1 ran beside 0.5.0, and paid for that with a second framing, messages that were really fields, and flags with two meanings. Sets of sites were raw 16-bit masks, also on the wire.

## What went

| What | In its place |
|---|---|
| The framing with lengths, for kinds from 90 on | One framing. |
| `Strained` and `SiteStrained` | Fields of `Beat`, `Report` and `View`. |
| `weightless` and `echoes`, borrowed to mark a relieved node | A field of its own. |
| The commands' fallback to tokens for nodes of 0.3.0, and its search for a port's owner | Nothing. |
| `follows_renames`, and the check for a view with no `dead_nodes` | Nothing. Stored values that have the first still open. |
| `uint16_t` masks | `SiteSet`, written as a number of any length. More sites need no other wire version. An agent's table still has four bits for a hold's site. |

**Which framing.** A later release must be able to add a message, and be rolled in node by node.

| Option | Cost |
|---|---|
| A length on every message | One more byte on each, where a `Grant` has three. And a message that is skipped must not move what the next are written against, so each would lose that saving too. |
| No length at all | Every new message would restart the whole fabric. |
| **No length on today's kinds. An unknown kind is read as a length and so many bytes.** | Four lines. A later kind has one field, of type `Bytes`, which is just that form. |

**What stayed,** though it looks like code for older programs: a new forwarder waits until most hosts run its release, and an upgraded agent removes a straggling old forwarder. [Without those](bugs/half-done-upgrades.md) a slip in any such upgrade resets half of the players.

## The steps

The upgrade to 0.5.0 installed the package first, and restarted later. An agent that crashed in between came back as the new program, which the old forwarders could not hear, so they reset its players. That was a known issue.
No release can change what old forwarders do, and to speak both versions is the code that was just deleted. So the order changed: the forwarders stop first, and only then is anything installed. The price is that packets also wait for `dpkg -i`.

These runs used 0.5.1's own build, on three cores of a crowded machine. On real sockets, an agent is killed before each step, and comes back as whatever is installed just then.

| Run | Went on | Reset | Refused |
|---|--:|--:|--:|
| Real sockets and BIRD, in the former order | 1,562 | **72** | 146 |
| The same in the new order, three runs | 1,485; 1,623; 1,549 | 0 | 152; 369; 268 |
| `tests/upgrade/run`, seeds 1 to 4: 24 nodes under load | 3,790; 3,597; 3,618; 3,528 | 0 | 94; 417; 371; 499 |

The last run of each of the last two rows also converted the ledgers. The slowest echo took 5 to 10 s, which includes the whole restart. The nodes' files, a weight and a claim were the same afterwards. In the last three drills, with the machine at its most crowded, 90, 61 and 134 of the refusals came in what the judge took for a calm. The drill exits with 1 for [the late answers in its gap](bugs/upgrade-steps.md#late-answers-in-the-gap).

`tests/node/released-0.5.1` has a table, a ledger, a `state_dir` and etcd's values, from a fabric of 0.5.1 that was killed. All open, and the ledger is converted.
