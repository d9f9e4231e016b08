# An ended match's id led to the next match

**Found by** a tester of games. A match was released, another claimed its port on the same host, and the first one's phones changed ports.

**Cause.** An id named a host and a backend, so all matches had the same.

**Fix.** Behind a TUN device a service has one backend, so the byte for its rank is free. It now carries a tag. The agent notes which tags each port's claimant may have been given, and the port refuses those for 10 to 20 minutes after that claimant. The file `match-tags` keeps them. Older ids and older forwarders work unchanged.

| Option | Verdict |
|---|---|
| A hash of the owner as the tag | It needs no state, but one successor in 224 has its predecessor's. |
| More bits, taken from the check | An older forwarder would not know such an id, and would place its flow anywhere. |
| Accept only the present claimant's tag | It refuses the ids that users hold, and those of a server that asks with no owner. |

**What is left.** An id that was given while the host had no claim, or that has 4 bytes, names the whole backend. So does one that is asked for with no owner, once 128 matches of the host have ended in that time.

**Cost.** A server that asks before its port's last match has ended must ask again, or its phones cannot move. The file is rewritten at each match's first question and at its end.

**Tests.** `tests/kernel/test_match_ids.py` and `MatchTagsTest`.
