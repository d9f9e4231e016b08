# The drills that failed by chance, run again

After the fixes of 0.4.0 for [lost datagrams](bugs/lost-datagram-at-return.md), [lost offers](bugs/lost-offers.md) and splits, eight drills that used to fail now and then were run one at a time, on three cores of a busy machine.

| Drill | Runs | Failed |
|---|--:|--:|
| `lossy-network`, `rebuild-from-deposits` | 11 each | 0 |
| `all-forwarders-killed`, `forwarder-churn` | 10 each | 0 |
| `partition-after-lag` | 9 | 0 |
| `partition`, `partition-fast-resend` | 6 each | 0 |
| `slow-router` | 10 | 1 |

They ran with `--allow-known-issues`, as in CI, and most runs of the three splits needed it. Samples this small cannot show a rate of a few in a hundred.

`slow-router` has 50 ms to spare. In the run that failed, two connections stalled for 1,032 ms, which was 3 ms over the promise. A compiler shared its cores, and the lab's own relay was up to 22 ms late, against 16 at most in the others.

## Two findings of the independent check, tried again

- `drill-315006`, whose silent clients were reset after 9.8 s, held in one run. Its cause was never found.
- `drill-411003` still had 863 refusals in a calm. They were timeouts, for nearly half of the newcomers, until the run ended. A forwarder had crashed, its site had been cut off, and another site had come back empty.
  That fits a rebuild that waits for a dead host, but it was not traced.
