# A client that meets a full accept queue twice is refused

**Found by** reading the cost of [the refusal of unanswered SYNs](unanswered-syns.md).

**Cause.** The agent refuses 200 ms after the client's second SYN, since every client is owed an answer within 2 s.

**Failed attempt.** It waited for the third SYN too. Each figure is one run with Linux at both ends.

| The queue | As it is | Waiting |
|---|---|---|
| Has room after 1.5 s | Refused after 1.24 s | Connected after 2.06 s |
| Stays full | Refused after 1.24 s | Refused after 2.36 s |

Both answers then miss the 2 s, so it was not kept. Nor may the host close, since a scan or a burst from outside gives the same evidence.

**Test.** `test_known_issue_a_client_waits_for_room_in_the_accept_queue`.
