# A stay rests on what the client's packets show

Found by a model-labelled review of 0.3.0. Under one split, a client that was across for 350 ms was reset, and about 3% of UDP flows on reused ports were.

| Guess | What replaced it |
|---|---|
| A TCP client had been here since its route's last use. | Only if it resends the very bytes that were last tunnelled. |
| It had been here between two packets up to a second apart. | Not if there is a hole in its bytes, its resends have moved on, or a probe that it was free to answer drew nothing. |
| A packet whose ack was within 4 MB was of the same connection. | Both numbers must be within 64 KB. A tuple's next connection had inherited the stay. |
| A UDP tuple's packets were one flow's. | Linux gives each connected socket its own IPv4 ids or IPv6 flow label. A jump, or a pause that skips an id, begins the stay anew. |
| A sparse UDP client that came during an even split would stay. | It waits 1,250 ms like any newcomer, and so for its third packet. |

Two late resets went with them. A UDP client that slows down was taken to have been away, and the very next IPv4 id now shows that it was not.
A newcomer's last probe was timed for a stay of 950 ms, which spent its one answer in 500 ms.

**Cost.** In 2,000 simulated `cut` runs, those with a wrong reset went from 6 to 0, and those with a late reset from 39 to 46. A TCP stack that answers no probe, and
resends less than twice a second, is no longer reset in a split. A stack with random ids waits two packets longer.
A sparse UDP flow that begins in an even split, on a 5-tuple that a host beyond still holds, looks like a newcomer, and its answer can be late (`cut` seed 28: 2,267 ms).

**Failed.** Dropping a route's last use altogether made resets late for clients with stock timers, as did a fixed limit of 730 ms between packets. That limit also never lets a client 220 ms away complete a stay.

**Left.** A client that leaves between two packets and gives none of these signs: IPv6 UDP, UDP with no marks, or TCP that is back before its probe.
An IPv6 UDP client that slows fourfold is still reset late. See [the forced resets](forced-resets.md).

**Tests.** `Stays.*`, `Stay.*`, `ShortVisits.AStayDoesNotBeginWithARoutesLastUse`, `ReusedPorts.ATuplesNextFlowOutlivesAShortVisitToTheLastOnesSite`.
