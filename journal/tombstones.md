# A closed connection's votes end as tombstones

A connection cost its six forwarders 17 µs from its SYN to its release, against a roofline of 2.5. In Kestrel's mix half of all votes were those of connections that had closed, and each kept its 37 bytes in
the table and 23 in the ledger for 21 s.

## What one life took

Counted from the code, for six copies, IPv4 and a host in another site. A line is a cache line of the votes' table, which no cache holds.

| Kind | Messages before | After | Bytes of each | Lines at a home before | After |
|---|--:|--:|--:|--:|--:|
| `Open`, `Proposed`, `Chosen`, `Offer`, `Admit`, `Admitted`, `Confirmed` | 7 | 7 | 10 to 90 | | |
| `Propose` | 6 | 6 | 23 | 3.5 | 5.5 |
| `Grant`, `Vouch` | 12 | about 1 | 3, 5 | | |
| `Routed` | 6 | 6 | 26 | 3.5 | 3.5 |
| `Finished` | 6 | 6 | 16, now 19 | 3.5 | 6.7 |
| `Release` | 6 | 0 | 12 | 3.5 | 0 |
| All | 43 | 26 | | 14 | 15.7 |

A home also appended two records to its ledger, and copied 320 bytes of it. Grants shrink only under load, when a datagram has many proposals.

## How a closed vote may end

| Option | Outcome |
|---|---|
| Drop it at the close | Unsafe: a late SYN reaches a second server. `VOTE_GOES_AT_CLOSE` in `spec/closing.pml`. |
| Let it lapse after 21 s, and leave the gate as it is | Unsafe: a late packet renews the hold, and two hosts then have the tuple. `SEALED_HOLD_RENEWED`. |
| Keep the tuple in 16 bytes, and keep `Release` | No new rule, but two thirds of the saving and no message fewer. Not built. |
| A watermark from each host, up to which its holds have ended | One renewed hold stalls it, and it costs a message for each pair of host and home. Not built. |
| Keep only the SYN's hash, and let any other SYN go anywhere | Only sequence numbers would keep late packets from the next server. Not built. |
| **The host promises its hold's end in `Finished`, and keeps that promise** | Built. |

The promise, the *seal*, is a release that takes effect later. So it needs a floor like a release, or a delayed `Finished` would bury the vote of the tuple's next connection. The gate's own floor is 2 s old, which would leave out
the 29% of Kestrel's lobby connections that are shorter. A floor at the close for every SYN would reject a client that reconnects at once. So the seal covers one ISN, up to a ballot that the gate can work out again from the hold's end.
The table's format is as it was.

With no release and no audit, a tombstone needs no tuple. It has 48 bits of hash, its host, the ISN for a stopped host's sake, and a byte of time. At the whole of Kestrel a shard has 7,600, so about one round in 4·10^10 meets another
tuple's, and follows it to its host.

A tombstone that always blocked overrides would have been simpler. But homes' tombstones end up to a second apart, and a round in that second would split three to three and be refused. One that never blocks them is unsafe
(`YOUNG_TOMBSTONE_OVERRIDDEN`). We had also guessed that a hold which has seen two ISNs must never be sealed. The model found no harm in it, since those votes are never buried. It is still not done, because they would wait for an audit.

The simulator catches a vote that leaves no tombstone in two of its first three seeds (`tests/sim/mutants/06-no-tombstone.toml`).

What it costs: a client whose last FIN is unacknowledged for 20 s is now reset then, where each resend used to renew the hold. And `Release` no longer makes up for a lost `Finished`, so that vote waits for its audit, as after a lost `Release`.

## Measured

Six forwarders and six agents in real time with `batch_ms = 3`, on a quiet EPYC of 32 cores. The builds of each table ran side by side, three times. Costs drift by a fifth between the runs, so compare within a column.

With 90,000 connections a second that only open and close, the forwarders took so many cores. About 0.28 of each figure is the cost of their passes.

| Six copies | First | Second | Third | Heaps and ledgers, MiB | Flow-table bytes a connection |
|---|--:|--:|--:|--:|--:|
| Before | 2.14 | 2.04 | 1.83 | 856 and 362 | 342 |
| Tombstones, with one message for each grant | 2.00 | 1.97 | 1.72 | 542 and 212 | 344 |
| **And one message for up to 64** | 1.97 | 1.87 | 1.65 | 542 and 212 | 310 |
| The same, with the ledger copying four bytes for each of changes, as before, in place of three | 1.97 | 1.92 | 1.70 | 542 and 199 | 310 |

So the tombstones and the ledger's pace save 4 to 6% together, of which the pace is up to 3, and the grants 2 to 5%. A connection takes 15 to 19 µs, where it took 17 to 21. Only the last 13 s of a run had releases before, so a longer one
saves about 40 bytes more. With three copies the cores were 1.69, 1.54 and 1.82 before and 1.59, 1.63 and 1.73 after, which shows no sure gain, and the memory fell from 729 MiB to 497.

| Kestrel's mix, 1.2 million connections, six copies | Before | After |
|---|--:|--:|
| The forwarders' cores in a calm | 2.42, 2.69, 2.54 | 2.21, 2.21, 2.43 |
| Bytes for a connection, with the agents and about 190 of fixed costs | 1,526 | 1,249 |
| The auditor's share of a forwarder's profile | 3.4 to 3.9% | 0.4 to 0.5% |

The auditor used to scan every shard after each change of the membership, and the mix changes a weight every 3 s. It now does so only when a node has failed or a host has come back. Its table is also half as large.
No run had a wrong answer. Both builds had late connections in the loss, from 102 to 1,122, in no order.

## What failed

The first build was a fifth **slower** than before. It wrote a tombstone to the ledger by building a tuple and a vote for the common writer, at about 40 ns a record, most likely because wide loads waited for narrow stores. Five direct stores cured that.

We had hoped for 9 µs and 1,000 bytes. Dropping 17 of 43 messages gave a tenth, because they were the cheap ones, and a tombstone costs more cache lines than a release did. The profile is flat, and its largest part is still the wait for those lines.

The figures above are of tombstones with one byte of their ISN. After a host's reboot, those refused one in 256 of the SYNs that reused its closed tuples, which a drill's twin found. The whole ISN adds 3 bytes in the table and 4 in the
ledger, so by count about 50 to a connection. That was not measured again.

Three leaks showed only in the scripted tests. A home that rebuilt could get a whole vote for a sealed hold, from a deposit or a hint, and no release would follow, so a hold that has been listed is released after all.
The ledger kept tombstones that had ended, and a home that lost its seat kept them too.

## What is left

- A proposal's search of the tombstones and a close's insertion take five lines. One ordered array with no tags would take about three.
- Each home still hears of a connection three times. Only fewer copies, or routes that go to fewer homes, would change that much.
- Of the 1,249 bytes, the agents have 300, half of them for sealed holds, which need far less than their 96 bytes. The ingress keeps a closed connection's route for 15 s.
