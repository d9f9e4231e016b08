# The baseline

`baseline` is commit `1ab2fb97bb9d0165be82349ad7b30f3bdc636237`. All later speed is measured against it. It has the
whole protocol, the short way to admit and the nudge, and no tuning.

## Kestrel at a hundredth

`scenarios/large/kestrel-one-machine.toml --scale 0.01`, cut to 14 s with the site lost at 8 s: 300,000 connections and
15,000 new a second. Three runs on a quiet 32-core AMD EPYC virtual machine.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Violations, `young_lost`, `refused_calm` | 0 | 0 | 0 |
| `connections.moved_survived` | 41,795 | 42,197 | 42,219 |
| `fabric_delay_ms` p99 / p999 | 2.1 / 16.9 | 2.0 / 19.6 | 2.2 / 23.7 |
| `bystander_delay_ms.p999` | 10.0 | 4.1 | 4.3 |
| `reset_ms.max` | 1,642 | 1,643 | 1,415 |
| `setup_ms.p50` | 264 | 264 | 264 |
| Forwarders' / agents' CPU, s | 62 / 40 | 60 / 37 | 61 / 39 |

## What was not shown at the tag

The tag was set before these runs, because tuning was waiting for it. The ten seeds of `site-loss` and `slow-router` had
held on an earlier commit. The full 60 s and the uneven variant were run on the tag afterwards, and
[held](performance-0.2.0.md#a-site-loss-at-300000-connections).

## A wrong guess

Half an hour went into looking for a stall in the product, because the same drill on the development machine gave a p99 of 60
to 160 ms, or collapsed. Most of it, and perhaps all, was compilers: each forwarder ran for
3 s and waited 12 s for a core, while the lab, which runs at a higher priority, saw no lateness and so did not void the run.
That was not the whole story: two later runs there collapsed beside only six compilers, with the lab itself seconds late. The cause was
not found; that machine's kernel packs work onto few virtual cores. Every run on the quiet machine held.
