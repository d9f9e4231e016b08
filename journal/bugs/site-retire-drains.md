# `site retire` erased the drains and weights of the site's hosts

**Found by** the tester of the operator's tools. A drained host took new players as soon as its site returned.

**Cause.** The command treated the hosts as gone for good, though the runbook advises it for a site that will return.

**Fix.** It leaves their overrides. `backend retire` still erases them.

**Cost.** A key in etcd for each such host.

**Test.** `test_a_retired_sites_hosts_return_with_their_drains`.
