# Other programs' hooks, filters and qdiscs on a game host

**Found by** the tester of what the product assumes of its surroundings. The loss at a new device came from the project's own tests.

| How it showed | Cause |
|---|---|
| A tcx hook that passes everything made the agent reset all its players. | The agent's tcx link caught the replies, but left the test packets to a filter that no longer ran. |
| Behind an earlier ingress filter, a stall reset everybody under a healthy status. | Only the egress was put first, or checked. |
| A pod with a bandwidth limit closed its host, or could not start. | Its `ingress` qdisc and the agent's `clsact` exclude each other, and a veth with an address counted as a way to players. |
| A new device lost up to 4 ms of its packets. | Linux stops a device to add a qdisc. |

**Fix.** A program is attached by tcx or as a filter (`host/device_hooks.h`). Tcx is used at an uplink's egress, on devices that appear later, and wherever something is in a filter's way. It is attached with no link, so it stays while the agent is away. Without tcx, an earlier ingress filter is a fault, and a container's device is never one.

The next agent cannot open the last one's programs without `CAP_SYS_ADMIN`, so it cannot replace them in place. It puts its own first, sends a packet that makes the old ones pass everything, and removes them later. Filters in an unused chain of the TUN device tell it their ids.

**Cost.**
- Removing a tcx program, or its device, waits for an RCU grace period under the machine's lock on network changes: 37 ms on busy cores. So a restarted agent gives containers filters, and their qdisc still costs the 4 ms then. So does a new device before Linux 6.6. Both remain a known issue.
- Before Linux 6.6, a host with an earlier ingress filter now closes, as the manual always said.
- A routed pod's replies to players skip its bandwidth limit.
- Each packet meets a few more comparisons, and on any device but the uplink one more lookup.

**Failed.** Both of every uplink's hooks by tcx doubled the time for which an ending lab holds that lock.

Tcx treats `TC_ACT_STOLEN` as "next". The copies of replies that are shown to netfilter then reached the players, until they were dropped instead.

A tester of the fix found that tcx programs move with their device into a container, some of whose players then hung. The programs now stand aside on a device that has left the host. That tester also found that a deleted egress filter no longer came back, and that `--leave` missed a program whose TUN device had gone. And each failed start left its programs, until a list was full. A starting agent now removes all but the newest.

**Tests.** `test_other_filters.py`, `test_new_devices.py` and `test_without_tcx.py`. The last hides tcx by seccomp. No real Linux 6.1 was run.
