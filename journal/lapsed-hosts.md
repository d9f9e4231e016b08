# A host is not forgotten while its UDP clients send

## The problem

A dead host's UDP tuple stays closed while its client sends, since no datagram shows whether it is of the old flow. But the host's tombstone went after 160 s whatever its clients did, and from then on no rebuild knew that anything was missing.
Four mechanisms each saved some of those votes: [a list of 2,048 tuples in etcd](bugs/closed-tuples.md), deposits for forgotten hosts, the "leftovers" of old ledgers with their waits of 10 and 30 s, and pages of presumed votes between homes that were behind.
Two expected failures showed the second server that was left: a full list beside late ledgers, and the loss of every node's memory.

## The rule

The tombstone stays until the homes say that no such client is left. A rebuild with no record of the host listens for 160 s, and takes every UDP tuple that it hears for that host's. All four mechanisms are gone.
`spec/forgetting.pml` came first. It is safe in 157,018 states with a pause of 3 ticks and 1,073,147 with 5, and each of its eight mutants gives a second server.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| What happens after 160 s? | The tombstone is marked `lapsed`. Claims and TCP votes go as before, and so does each UDP vote whose client has paused. | Keeping the tombstone as it is. One stubborn client would then keep the host's claims and all its other tuples for good, and a rebuild would refuse TCP for 180 s. |
| How do the homes tell the steward? | A Bloom filter of 64 bits, three to a host, in each heartbeat and report. With one sought host, another matches in 1 case of 10,000; with ten, in 1 of 19. | One bit for all hosts: one client would keep every later tombstone. A list of hosts: thousands after a site's loss, twenty times a second. |
| Whose silence counts? | That of a quorum of sites in which every seat has caught up and is heard. | Any site's. The model's `ONE_REPORT` and `BEHIND_REPORTS` break. |
| Is a deposit's vote in use? | Always, as a ledger's was. | Its flag, which is up to 5 s old and may predate the retirement. |

The first plan kept the pages of presumed votes. The model has none and is safe, because each new home listens for the whole 160 s itself.
A home's listening survives the restarts of the shard's other homes, which begin its rebuild again. Otherwise a rolling restart would keep the shard closed.

## What 0.4.0 stored

Each host that `closed-tuples` names counts as a lapsed tombstone, and forgetting it takes its rows out of the key. The ledgers have the tuples, and without them the rebuild listens.
A full list may have had no room for some host at all, so a ledger's UDP votes for a forgotten host go to a lapsed one while there is any.

Measured with real sockets and etcd, in one run: 0.4.0 had forgotten a rebooted host and listed its 12 clients, which went on sending.

| Then | Second servers | New TCP served | New UDP served |
|---|--:|--:|--:|
| 10 s after the upgrade | 0 | 8 of 8 | 8 of 8 |
| 10 s after every agent restarted and every ledger was deleted | 0 | 8 of 8 | 0 of 8 |
| 167 s after that loss | 0 | 8 of 8 | 8 of 8 |

## Cost

A shard that loses most homes, their ledgers and their deposits beside a retired host refuses new UDP flows for 160 s. [The earlier entry](bugs/closed-tuples.md) rejected that, but a second server is worse than a refusal.
A ledger that comes late still ends the wait, unless the holder in between has restarted too. The tombstone of a host with such a client stays in etcd, and is written twice in place of once.

One old refusal went with the machinery: an old ledger no longer closes a forgotten host's tuples again.
