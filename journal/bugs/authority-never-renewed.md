# `certificates` never renewed the authority, and claims could fill etcd

Found by a model-labelled review of 0.3.0.

**Cause.** The authority ends ten years after `init`, and with it all that it has signed, however lately. And each port of a claim or release leaves 112 bytes in etcd's history:
at 250 changes a second, ranges of 11 ports passed the default 2 GB within the two hours that a retention of one hour can keep.

**Fix.** `certificates` signs the authority anew, with the same name and key, so old and new certificates go together. The settings that it writes for etcd keep ten minutes of history, and allow 8 GB.
By that figure, ranges of 100 ports then take 3.4 GB. This was calculated, and not run.

**Cost.** `etcd-ca.pem` must be copied again too. A node that has been away from etcd for ten minutes reads the fabric afresh.

**Test.** `test_renewing_certificates_renews_the_authority` in `tests/control/test_guards.py`, which fails on 0.3.0.
