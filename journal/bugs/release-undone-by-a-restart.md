# A restart undid a confirmed release

The tester of claims, containers and pods found it. One of two processes released their shared claim, the agent restarted, and the other released it. Both got 200,
but the UDP flows went on and the next match got 409.

**Cause.** Each path had to remember to save, and a release that ended no claim did not. On a full disk, a repeated release of `any` was confirmed unsaved too.

**Fix.** The book knows whether its file is behind. A release that etcd cannot bear witness to, of a shared or a leased claim, is confirmed only once it is saved.

**Cost.** On a full disk those two kinds take effect, but get 503 until there is room. A named claim's release is still confirmed there.

**Tests.** `test_a_processs_release_of_a_shared_claim_survives_a_restart` and `test_nothing_is_confirmed_that_a_full_disk_would_lose`.
