# A quicker build

## The problem

Building the program took 27.5 core-minutes on the machine at hand (an AMD EPYC virtual machine; 35 on a slower one), and 19.8 of them without the lab, which the target `flowfabric` always pulled in.
Ninja's log showed no slow file, only many: a file of `src/fabric/home` took 6 s on average, whatever its length. Nearly all of that is the same headers, parsed and instantiated again.

## Options

These are sums of the compile times in ninja's log, one run each, on a machine that had other work. Differences of a tenth mean little.

| Core-seconds | One file at a time | One unit a folder | And precompiled library headers |
|---|--:|--:|--:|
| `ff_core` | 490 | 202 | 188 |
| `ff_control` | 338 | 150 | 142 |
| `ff_lab` | 300 | 111 | 111 |
| `ff_node` | 167 | not measured | 26, with no precompiled header |
| `test_sim` | 381 | not tried | 216, one file at a time |
| `test_fabric` | 374 | not tried | 224, one file at a time |

With both, the product takes about 7 core-minutes, and 10 with the lab.

We expected precompiled headers to halve the units' time again. They gave under a tenth, since a unit parses its headers only once anyway, and what is left is instantiation and optimisation. The lab has none.
The tests are the other way round. Their files have many private fixtures of the same names, so they stay apart, and a precompiled `stage.h` or `wired_fabric.h` takes two fifths off. The largest [became units later](ci-time.md#thirty-five-minutes).

## What it cost

- Twenty private names had to change, and a new one must be unique in its folder. A clash is a compile error.
- The experiments replace `rounds.cc`, `agent.cc` and `forwarder.cc` at link time, so those three stay units of their own. Allowing double definitions would have linked, but a unit may inline the original.
- clang-tidy needs one command for each file, and cannot read GCC's precompiled headers. It uses the preset `edit`, and so also notices a file that compiles only thanks to its neighbour's includes.

Thirty simulator seeds gave the same report before and after, but for the digest, which covers the wire's new version number.
