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

With no release and no audit, a tombstone needs no tuple. It has 48 bits of hash, its host, a byte of ISN for a stopped host's sake, and a byte of time. At the whole of Kestrel a shard has 7,600, so about one round in 4·10^10 meets another
tuple's, and follows it to its host.

A tombstone that always blocked overrides would have been simpler. But homes' tombstones end up to a second apart, and a round in that second would split three to three and be refused. One that never blocks them is unsafe
(`YOUNG_TOMBSTONE_OVERRIDDEN`). We had also guessed that a hold which has seen two ISNs must never be sealed. The model found no harm in it, since those votes are never buried. It is still not done, because they would wait for an audit.

What it costs: a client whose last FIN is unacknowledged for 20 s is now reset then, where each resend used to renew the hold. And `Release` no longer makes up for a lost `Finished`, so that vote waits for its audit, as after a lost `Release`.
