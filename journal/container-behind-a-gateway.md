# A container behind a gateway is not missed (K64)

The review of the known issues listed this. It is open.

**The attempt.** The agent sent such a target an ICMP echo in place of each ARP question. Its silence counted only once it had answered. The known issue's test then passed: the listening client was reset within 2.5 s.

**Why it was dropped.** A container that then began to ignore pings had its busy TCP player reset after about 2 s, though its server answered every request. No firewall stops ARP, but any on the way may drop or ration pings. A wrong reset is worse than a hang.

**Next to try.** Let that silence only raise the suspicion of `DeafServers`, which asks each connection's own socket. It would do nothing for UDP.

Test: `test_known_issue_a_container_behind_a_gateway_is_missed_when_it_vanishes`.
