# An address's first choice is told to all its homes

## The problem

With address affinity, only two forwarders knew an address's host until that host had spoken: the home that asked, and [the arbiter](bugs/first-choices.md). A host speaks of a TCP client only after its handshake.
If the arbiter died in that time, a second connection at a third site got another host. With placement anywhere there was no arbiter, so sites that differed on the hosts chose differently.

## Options

| Addresses with two hosts, of 40 | Before | Each choice is told to all homes | That, and an arbiter for every placement |
|---|--:|--:|--:|
| Nearest: the hosts' notices are lost, and an arbiter dies | 14 | 0 | |
| Nearest: an arbiter dies while the handshakes are unfinished | 13 to 14 | 0 | |
| Anywhere: the sites differ on a weight, and the connections are 20 ms apart | 12 | 0 | |
| The same, with both at the same moment | some | some | 0 |

The second column was chosen. It adds no wait, and costs a message and its answer for each other site, once for each new address.
A home repeats the message every 110 ms until it is confirmed, for 850 ms at most. The rule that passed over an arbiter which had never answered is gone too, since it served only 0.5.0.

The third column cures the last row, and was taken out for its cost. Six sites, placement anywhere and 2,355 newcomers, with one site lost, in the drill's twin:

| Round trip between sites | Median time to open | With the arbiter | Refused | With the arbiter |
|--:|--:|--:|--:|--:|
| 60 ms | 141 ms | 171 ms | 11 | 12 |
| 280 ms | 442 ms | 725 ms | 28 | 233, and one had no answer in time |

Every address would pay that, for the few that open at two sites within one trip while the sites disagree. No connection changes its server either way.

Not built: choosing by the address's hash alone, which gives up nearest placement and leaves the last row. And a quorum's vote on each address, which has at least the arbiter's wait.

## What is left

Two sites that choose before either has heard the other can still differ. That takes differing views of the hosts, or an arbiter that one of them does not hear.

**Tests.** `DyingArbiter.*`, `LostNotices.*`, `ChangingHosts.*`, and `KnownIssueAffinity.*` for what is left.
