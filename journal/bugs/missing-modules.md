# A host without a kernel module served on a guess

**Found by** the review of the manual. Without `udp_diag` any successor passed for a restart, with no warning. Without `nf_conntrack_netlink` a client could reach a published port's last container.

**Fix.** The agent looks for a socket of its own to test the first, and notices the second at its first use. The host is then not ready, names the module, and refuses the flows that rest on it. Without `udp_diag` it also ends the older ones.

**Cost.** Such a host served in 0.6.0, and now needs the module before its upgrade.

**Tests.** `tests/kernel/test_unknown_servers.py`, in which a preloaded library fails the module's questions. No kernel that lacks them was tried.
