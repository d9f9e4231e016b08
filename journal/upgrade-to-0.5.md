# The upgrade from 0.4.0

The wire's version changed, so the whole fabric restarts once. The changelog's steps were followed with 0.4.0's own build, on three cores.

| Run | Result |
|---|---|
| `tests/upgrade/run OLD NEW`: 24 nodes under load | 3,413 connections survived and none was reset. 470 new ones were refused while the forwarders rebuilt, and it exits with 1 for [the late answers in its gap](upgrade-steps.md#late-answers-in-the-gap). |
| Real sockets, BIRD and tc programs: six forwarders, three hosts, 96 sessions of TCP and UDP, half of them quiet | All went on, with a worst delay of 1.3 s. A weight and a claim were kept. |
| The same with the forwarders killed, with one left running, and with `state_dir` on a disk | All went on. |
| The same with published ports behind a firewall like Docker's, with `redirect`, with a service that lists the agent's port, and with `udp_timeout_ms` added | All went on. |
| The same with the forwarders stopped for 100 s | **All 96 were reset.** |

## The 90 s

A host that hears no forwarders for 90 s resets its players, unless etcd gives it a lease. It got none while the fabric's record named an earlier version, since 0.3.0's forwarders knew of no leases.
The test was for any earlier version, so raising the version brought the limit back. The forwarders of 0.4.0 honour leases, and only a record with no version now bars one. With the forwarders stopped for 130 s, all 96 sessions went on.
Test: `AdmissionTest.AnUpgradedHostGetsItsLeaseBeforeAnyForwarderIsUpgraded`.

## What 0.4.0 stored

`tests/node/released-0.4.0` has a host's table and `state_dir`, a ledger and etcd's values, from a fabric of 0.4.0 that was killed with open connections, claims, drains and a retired host.
It also has the files that its `init` wrote, and two that use nearly every key of its manual. All opened with no change to the product. The ledger's stamp names its inode and the machine's boot, so the test puts in its own.
