# What the linters and fuzzers cost, and what they found

The tests must pass on two cores within 90 minutes, and about 280 source files are each compiled twice and linted once.
All times here are CPU seconds on a 32-core machine that was busy with other work.

## The stages

One run each, from empty folders, with more busy processes than cores:

| `release` | `lint` | `spec` | `sanitize` | `fuzz` | Together |
|---|---|---|---|---|---|
| 1,730 | 3,351 | 82 | 2,207 | 674 to build, 125 to run | 8,169 |

That would be 68 minutes on two such cores, before the `tests` and `kernel` stages, so the margin is thin. It has not been
run on two. The next savings to try: `-fdelayed-template-parsing` took clang-tidy on `mirror.cc` from 11.6 s to 9.0 s, and
the fuzzers build all of `src/control` though they need only its parsers.

## clang-tidy

With whole families of checks switched on, `--enable-check-profile` gave:

| File | All checks | `performance-unnecessary-value-param` | The next dearest check |
|---|---|---|---|
| `fabric/home/home.cc` | 14 | 0.9 | 0.6 |
| `cli/simulate.cc` (CLI11) | 41 | 18 | 1.4 |
| `control/admin/server.cc` (Beast) | 54 | 28 | 1.2 |

That one check is off, with four that cost about 0.5 s a file and look for mistakes that this code hardly can make. The
static analyser was not tried. In the first part of the first whole run, 107 of 138 findings were `return f();` in a void
function, which the state machines use on purpose, so that check is off too.

## The sanitized build

Four files took 47 s to compile at `-O3`. With ASan and UBSan they took 73 s at `-O1`, 51 s at `-O0`, and 64 s with Clang
at `-O1`. A precompiled header of the standard library, Abseil, Boost and fmt took three other files from 13.2 s to 9.3 s.
That promise did not hold. Tried on the whole sanitized build, it took `home.cc` from 9.4 s to 8.2 s, `mirror.cc` from 7.6 s
to 7.2 s and `report.cc` from 15.9 s to 15.4 s, and each library paid for compiling it, so it was taken out again. What
stayed is that the stage builds only what it runs: not the command, the benchmarks or the experiments.

## Fuzzers

Arbitrary bytes never pass a tag, and seldom name a flow or an id that a node is waiting for. So the `fabric` fuzzer runs
three whole sites, seals whatever it makes up, draws flows and numbers from small sets, and alters real messages in flight.
The price is speed: 30 to 160 inputs a second, against over 10,000 for the message parser alone.

libFuzzer lengthens its inputs slowly, and at that speed it was still trying 4-byte scripts after 30 s, with 5,022 edges
covered. With `-len_control=0` it had 6,846 after 45 s more.

They found three faults: a prefetch that added to the null pointer of an empty table; a damaged flag in the agent's table,
read as a `bool`; and a damaged backend number there, which was refused only by `vector::at`, with its message. The packet,
frame, message, etcd and TOML parsers gave none in one to three minutes each.

Longer runs before 0.2.0 found four more. CI's 10 s had met only the first.

| Fault | Found after |
|---|---|
| A reference to a packed vote's host | 600 scripts |
| toml++ casts a float to an integer before it checks the range, so `1e20` was undefined | 113 s |
| An introduction of a known node was not checked for its site, which then indexed past an array | 450 s |
| The time between two ballots from the wire overflowed, in two places | 480 s on 8 cores |

The last two need the cluster key. After the fixes, 420 s on 8 cores found nothing.
