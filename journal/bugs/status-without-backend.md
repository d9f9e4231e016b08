# `status` said yes once a service's last host had died

**Found by** the tester of the operator's tools.

**Cause.** It asked only what a site's loss would make worse, so what was already lost passed.

**Fix.** [The one judge](last-exit-site.md) lists every shortfall, and `status` says yes only if there is none. A host's retirement leaves a mark for each of its services, so the answer stays no after that too. Backends of weight 0, which serve claims, now count for `status` and for drains.

The first attempt demanded a backend for every service. A fabric whose files list a game that is yet to be launched then never said yes. The tester of the fix found that a weight of 0 passed for a failing check, so that no such host could be drained.

**Cost.** Up to 64 keys under `once-served/` in etcd.

**Test.** `SafetyTest.ASiteCannotBeLostWhileAServiceHasNoBackend`, `BackendsThatServeOnlyClaimsCountToo`, and one in `tests/control/test_commands.py`.
