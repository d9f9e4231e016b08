# What a slow handshake costs later

## The problem

Linux makes its first timeout three times the handshake, and the handshake includes our wait for votes. Once the lab's TCP did that too, four drills with unchanged limits began to fail now and then.
We found the rates by running each drill, on its shipped seed, on 25 quiet machines. One run on one machine had shown nothing.

| Drill | Failed | Cause | Change | Then failed |
|---|---|---|---|---|
| `moving-routes` | 1 of 6 | Votes 300 ms late gave handshakes of 385 ms, and the site then died | A site lowers its route when its votes are 250 ms late, not 400 | 0 of 37 |
| `rebuild-from-deposits` | 3 of 6 | A moved packet died with a forwarder on its way, and waited for the client's next try | The ingress keeps 64 such packets, and looks them up if no route comes | 5 of 37, with late resets or bytes |
| `lossy-network` | 8 of 25 | Two chance losses in a row, with a timeout of 375 ms and not 296 | Datagrams between sites go twice while losses are seen | 6 of 62 |
| `seats-move-while-dark`, `agent-restart` | about 1 in 40, and 1 in 40 | A handshake waited out one crash, and the first data met the next | None | |

With these drills the suite failed by chance about one time in four. [Much of that was the emulator's fault](later-of-two-schedules.md).

Before these runs, and after `lossy-network` had first failed, the checker began to count the emulator's own jitter in an excused timeout. [That was looser](test-changes.md), and has been taken back.

## Options that we did not take

- **Excuse the wait for votes in the checker.** No fabric that keeps promise 2 can do without it. But it is ours, and it would hide nearly every late connection at Kestrel's size.
- **Hold a slow SYN back until its repeat,** which gives the client a true sample. A SYN does not say whether it is the first, so that can push the answer past 2 s.
- **Nudge young connections blindly.** It does nothing before a first timeout.

What is left in `lossy-network` is mostly two losses on the player's own link, which the fabric never sees. Waiting for two missing datagrams in 200 left 10 of 75 failing, against 6 of 62 for one in 100. That difference is within chance.

## A test's harness changed

The small in-memory fabric numbered all datagrams with one counter, which looked like heavy loss, and the benchmarks' stand-in hosts had one for all receivers. Both now count for each link. No assertion changed, but the first still gives a copy a new number,
so only `LossyLink` tests that a copy arrives once. The test of nonces took a copy for a second use of its nonce, and now compares only datagrams that differ. A second reading also found that a kept packet could be looked up after a pause, past its deadline. It is now dropped.
