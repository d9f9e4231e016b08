# Untrue answers to claims and releases

Found by a model-labelled review of 0.3.0.

| How it showed | Cause | Fix |
|---|---|---|
| A claim outlived its `--while` process. | The release was tried once, while the agent was away. | It is tried until the host would be retired. |
| Every claim got 503 while one member of etcd was dark. | After one slow answer, the wait before asking another member exceeded the claim's patience. | The wait is half of the patience at most, and a failure moves on. |
| A release on the wrong host said "released". | It did not look. | It is refused, with the owner's name. |
| `ttl=0`, for `ttl_s=0`, gave 30 s. | Unknown parameters were ignored. | They get 400. |
| A claim that `claims.json` had lost could not be released. | Only the book's claims were. | A release always goes to etcd. |
| After the agent's restart, a renewal needed etcd. | The file did not say that a claim was confirmed. | It does. |
| On a full disk a release got 503, and came back after a restart. | The file could not be written. | The file is renamed, which needs no room, and a renamed file vouches for nothing. |

**Failed attempts.** Storing `confirmed` alone gave a port two owners after a crash in a release, so the end of a claim is stored before etcd hears of it.
With that alone, no claim ended while the disk was full, as a model-labelled tester found. Another found that a release of a range was refused after it had taken effect.

**Cost.** One more write of the file for each claim and release.

**Test.** `tests/control/test_claims.py` has a test for each row, which fails on 0.3.0, and one for each failed attempt.
