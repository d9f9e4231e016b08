# A wildcard UDP server's flows are never `established`

**Found by** a model-labelled tester. With a limit on new flows, 11 of 60 datagrams were echoed. Where only replies may leave, or with random masquerading of all that leaves, none was. A server that was bound to the anycast address lost none.

**Cause.** The kernel gives such a reply the host's own source, and it gets the anycast one only after netfilter. So netfilter tracks two flows, and neither has an answer.

**Open.** No cure was tried. The source would have to be right before netfilter, which takes a program at `sendmsg` in the root cgroup, or a NAT entry of the agent's own for each flow, made before its first datagram.
The first needs rights that a contained agent lacks. The second would put a netlink request into each flow's opening, and change what the host's own rules see.

**Test.** `test_known_issue_a_wildcard_servers_replies_count_as_established`.
