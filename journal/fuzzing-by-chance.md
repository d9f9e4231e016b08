# Fuzzers that fail by chance

**The problem.** CI ran each fuzzer for 10 s. Twice in a row a tree passed that stage on one machine and failed it on the next. Both finds were real: a peer's packet for another player, and a damaged table whose site number indexed past an array.
But neither came from the change under test. The seed was fixed, which we had taken for enough. It is not: the number of inputs depends on the machine, and the mutations depend on addresses and on the order of hash maps.

| Option | Why not, or why |
|---|---|
| A fixed number of inputs in place of a time | The mutations still differ between runs. |
| Let the stage fail without failing CI | Nobody would read it, and the saved faults would no longer be guarded. |
| **Replay what a long search kept, and search with a separate command** | Chosen. The same inputs run every time, and they reach the code that minutes of searching reached. |

The `fabric` fuzzer tries about 25 inputs a second, so CI used to see 250 of them. The 184 that were kept from four minutes on two cores reach 14,645 edges. All ten archives take 80 KB.

**The price.** New code is fuzzed only when somebody runs `scripts/fuzz`, and saved scripts reach less of the engine once messages are renumbered. So it is run after each change of the wire, and before a release.

The fault itself: `HoldTable` now refuses a record whose site is out of range, as it did one whose backend is. These are the only two fields that index anything.
