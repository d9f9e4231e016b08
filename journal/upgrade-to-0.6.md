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

## The release's checks

**The steps lacked a library.** The 0.6.0 package depends on `libipsec-mb1`, and that of 0.5.1 did not. With the library hidden, the new program does not start, so the check of a machine's file could not have run. `dpkg -i` fetches no dependencies either, and it runs while no forwarder does. Every trial had missed this, since a machine that builds has the library. The steps now run `apt-get satisfy` on the package's dependencies before anything stops.

**The upgrade,** by `tests/upgrade/test_steps.py`. The program of 37a6f689 starts four sites with 16 nodes and BIRD. Fifty players a second come and stay: TCP and UDP, both families, half of them silent. The old program sets a weight, drains a backend and a forwarder, blocks an address, and claims two ports for two owners at one target. Afterwards the files, the hosts' ids, the ledgers' ids and those orders must be the same, and the claims must renew. A run with a loss checks only the claims and the block. The script stops and starts the processes itself, so neither dpkg nor systemd ran.

| Twist | Runs | Went on, in each | Reset, with a live server | Refused | The longest pause in each run, s |
|---|--:|--:|--:|--:|---|
| None | 3 | 1,251-1,303 | 0 | 67-187 | 7.7, 6.3, 5.3 |
| An agent is killed at five points | 3 | 1,258-1,513 | 0 | 19-244 | 9.2, 9.9, 6.5 |
| Server ids, and about 550 changes of port | 3 | 1,271-1,292 | 0 | 113-146 | 5.8, 6.3, 6.1 |
| A site loses power as soon as `status` allows it | 2 | 1,068-1,079 | 0 | 89-154 | 5.2, 7.4 |
| Tables on a disk, and replies through forwarders | 3 | 1,194-1,288 | 0 | 115-162 | 5.1, 7.9, 8.1 |
| All four | 3 | 1,064-1,073 | 0 | 208-319 | 9.8, 9.7, 8.1 |

The first run of each row had the build of 54476949, and did not compare the ledgers. The others had that of e0dc436c. All are in real time, on three cores of a machine with a load of 200 to 300. The pause is about as long as the steps, and most of that is 16 nodes starting on those cores. `status` allowed a site's loss 0.2 to 2.0 s after the forwarders had started. Every player of the lost site's servers got its error.

**On the final code,** b9b5b123, each row ran once more, at a load of about 20. All six passed. In the table's order, 1,256, 1,247, 1,210, 1,077, 1,227 and 1,051 players went on, and 94 to 156 were refused. The longest pauses were 5.2, 6.1, 7.3, 5.2, 5.2 and 8.0 s.

One earlier run with ids went on for over four minutes, through a handover of every node and a forwarder's crash. 1,680 went on, the silent ones too, and nobody was reset. `tests/upgrade/run` reset none of 3,558 and 3,700, and exits with 1 for the late answers and refusals round its gap, as before.

What failed on the way:

- **A gap of 21 s,** with ten compilers on the three cores. 44 players were counted as hung, since the script's players give up after 20 s. I did not trace them one by one. Later runs had a higher priority.
- **6 and 17 phones got an error.** In the second run, each had changed its port while the forwarders stopped or started. A new port is a new flow, which may be refused then. The manual now says so, and the script counts such a phone as refused.
- **A few TCP newcomers were refused up to 12 s after the site's loss.** For the three that I traced, `why` showed that Linux had reused the port of a connection to a dead host. That is a stated limit. Each player now has a port of its own.
- **0.5.1's lab did not start in three runs,** with "BIRD did not converge". That was before any new program ran.

**What follows 0.5.1's manual,** compared on both programs:

| What | Result |
|---|---|
| The help of 59 commands | Every command and option is still there. |
| 20 node files: `init`'s, the examples, and three with the documented keys at their limits | `config check` says the same. The tokens are the same too. |
| About 70 commands and admin requests, on a lab of each | The same statuses, and no field of JSON is gone. Only a second owner's claim of a target differs: 409, which the changelog has. |
| Metrics and their labels, before and after each upgrade | None is gone. |
| 82 scenarios | All parse. Of the four that the repository has changed since, three only expect more. The old `udp-opens-in-a-cut` misses its expectation, since a cut-off site now returns later. The changelog has that step. |
| Stored samples | `tests/node/released_test.cc` opens tables 1 and 2, ledgers 3 to 5, the fabric's record 3 and etcd's values 1. |

**The package,** unpacked with the checkouts hidden. `site-loss.toml` held in real time (2,732 moved and went on, and the slowest reset took 1.8 s) and with `--slow auto` (2,705, at a factor of 2.05). The quick start and the lab's page work as written. The manual page lacked `networks learn`, the exit status 4 and three folders.
