# A container behind a gateway is not missed

The review of the known issues listed this. It is open.

**The attempt.** The agent sent such a target an ICMP echo in place of each ARP question. Its silence counted only once it had answered. The known issue's test then passed: the listening client was reset within 2.5 s.

**Why it was dropped.** A container that then began to ignore pings had its busy TCP player reset after about 2 s, though its server answered every request. No firewall stops ARP, but any on the way may drop or ration pings. A wrong reset is worse than a hang.

**A second attempt: ask the socket.** `DeafServers` asks a connection's own socket, but resets only beside a failed resend, which a listening client never gives. A prototype dropped that condition. A switch stood in for the unanswered pings, and kept 50 idle connections to such a container under suspicion.

| The container | Reset, in one run each |
|---|--:|
| Vanishes | 50, within 1.0 s of the suspicion |
| Lives for 15 s, with no loss | 0 |
| The same, with 5% loss each way | 12 |
| The same, with 20% | 45 |

By reading, a socket answers such questions only twice a second, so two lost answers are a verdict. A container that has begun to ignore pings would lose players to ordinary loss. It was not kept.

**Next to try.** Let any socket's answer discredit the pings until they are answered again, and judge the container by all of its sockets together. With one connection that still rests on two answers, or takes over 2 s. It would do nothing for UDP.

Test: `test_known_issue_a_container_behind_a_gateway_is_missed_when_it_vanishes`.
