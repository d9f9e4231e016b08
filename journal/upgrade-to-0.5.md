# The upgrade from 0.4.0

The wire's version changed, so the whole fabric restarts once. The changelog's steps were followed with 0.4.0's own build, on three cores.

| Run | Result |
|---|---|
| `tests/upgrade/run OLD NEW`: 24 nodes under load | 3,413 connections survived and none was reset. 470 new ones were refused while the forwarders rebuilt, and it exits with 1 for [the late answers in its gap](bugs/upgrade-steps.md#late-answers-in-the-gap). |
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

## Again, for the release

These runs had five cores of a busy machine, and 0.4.0's own build.

| Run | Went on | Reset | Refused | Answered after 2 s, and not excused |
|---|--:|--:|--:|--:|
| `tests/upgrade/run`, seeds 1 to 3: 24 nodes | 3,884; 4,013; 3,990 | 0 | 0; 1; 0 | 9; 3; 6 |
| `test_the_changelogs_upgrade`, three runs: 16 nodes, real sockets and BIRD | 1,276; 1,540; 1,274 | 0 | 162; 83; 94 | Not judged |

The second trial stops each node with SIGTERM, in the changelog's order. Its slowest echo took 4.4 to 7.3 s, which includes the whole restart. The nodes' files, a weight and a claim were the same afterwards.
Its BIRDs are not Debian's, so their forwarders ask for `routing.socket`, as step 5 says they may.

**The late answers** took 2.07 to 2.09 s, and are [the known gap](bugs/upgrade-steps.md#late-answers-in-the-gap). Each client's second SYN came 0.14 to 0.32 s after the new forwarders were started, which the judge no longer excuses.
But the forwarder whose log we read announced its route only after 0.48 s. The third SYN was answered at once. One open connection was also judged late, for a stall of 2.07 s across the gap.

## One more kind of message

`tests/upgrade/roll` builds a release in which a message of a new kind follows every other that leaves room for it. Each of nine loaded nodes hands over to that build in turn, and then back.
All nine heard the new message. Of 8,843 connections none was reset, refused or moved, and the worst added delay was 13 ms.

## One site to six, on real sockets

`test_one_site_grows_to_six_and_loses_three` adds five sites, goes to three copies and to five, and loses and removes three sites. All 885 players whose server lived went on, and their slowest echo took 0.53 s.
The other 803 saw their resets within 2 s, and 3 newcomers were refused.

Its first runs seemed to reset silent TCP players of live servers. The trial was wrong: it polled `SO_ERROR`, which also returns the soft error that a nudge leaves on a healthy socket. It now peeks with `recv`.
