# A claim that failed took effect all the same

The tester of claims, containers and pods found three faces of this, each with no fault.

- A renewal of a lapsed claim got 409 (or 503, with etcd paused). Its ten UDP players then reached the backend's own target, and the next claim did not end them.
- An owner's wider range got 409, and still moved the owner's live port to the new target.
- Another server's range got 409, and still ended the players of a lapsed claim in that range.

**Cause.** The book ended predecessors, overwrote records and told the gate before it asked etcd. On a refusal it undid only a part.

**Fix.** A request is now a `Change`, worked out before any wait. The book notes the ports in its file, asks etcd, saves the book as it will be, and only then changes
its claims and tells the gate. `forfeit` is gone. The same reading found more of the kind:

- A refused range renewed the live claim in it. A request now only keeps that claim from lapsing while the outcome is open.
- On a full disk, a new `ttl_s` or target got 503 and took effect. Its repetition got 200, though a restart would undo it.
- The release of a lapsed claim ended its flows, and got 409 if another host had the port by then. It gets 200.
- A renewal with no `target` dropped a lapsed claim's target, so its players moved. The target stays.
- A stored claim that etcd lacked was dropped with its target, and its flows went on to the next server. It now lapses.

**Cost.** The gate learns of a claim one write of the file later than before. A player who comes before the 200 may still be treated as an unclaimed port's.
Making such players wait was considered and left out: while etcd is down, each failing claim would then hold up the port's players, which is a change too.
If the disk fills between the two writes, a predecessor's flows have ended though the answer is 503. etcd had granted the port by then.
`claims.json` has one more column. Older files load as they are.

**Tests.** `tests/control/test_claim_outcomes.py`, and `tests/kernel/test_random_claims.py` for the targets.

That file's seeded test fails on 0.5.0 at its tenth step. With the book and the records of servers it passed 10,100 steps of 24 seeds, 4,100 of them on a draft of those records.
It does not yet draw fixed client ports, full maps, reloads or changes of the services, and does not judge how soon a player is told.
