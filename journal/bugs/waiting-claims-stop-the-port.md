# Claims that waited for a port stopped the admin port

A tester of suspected defects found this. A host had claimed all 20,000 ports, and 250 matches asked for `any`. Renewals and `/ready` then had no answer for 10 s.

**Cause.** Every 10 ms, each waiting request searched all claims twice or more, and the book then reviewed all claims. It held the lock that the admin port needs throughout.

**Fix.** One pass shows which requests are worth a search. The review runs only after news, or every 200 ms.

| Change | Worst renewal, one run each |
|---|--:|
| None | Over 10 s |
| One pass | 3.3 s |
| And fewer reviews | 0.6 s |

**Left.** A request for `any` still searches the claims as it arrives, so 250 that never stop asking take most of a core.

**Test.** `test_requests_that_wait_for_a_port_do_not_each_search_every_claim`.
