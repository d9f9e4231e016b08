# Eight missed deadlines of 20,000 seeds

All are at commit 6ed565cc, in virtual time. None is a wrong answer, and none was fixed. Each is now in the trigger of a known issue.

| Seeds | Miss | Cause | Known issue |
|---|---|---|---|
| 103014168, 103006952 | A reset in a split, after more than 2 s | The server changed exits, so its last ACK came 0.4 s or more into the split. The client's next resend began at a later byte, as if it had been served, and with no IPv4 ids its stay began anew. | `quiet-tcp-in-a-split` |
| 103002191, 103014971 | The same | A client with no ids read its server's FIN during a pause. The judge allows for that, but its next packet takes the allowance back. | `quiet-tcp-in-a-split` |
| 103005575 | A UDP answer after 2,052 ms | The first try came 3 ms before its site died, and another site's votes lagged. | `first-datagram-dies-with-a-site` |
| 103006021 | A refusal after 2,009 ms | The service had affinity, and no round began for the repeated SYN. That its arbiter was in the site whose messages lagged is inferred. | `far-arbiter` |
| 103010802 | UDP, 1,001 ms late | The host's site lost its only forwarder. After 525 ms for the router and the next datagram, the lookup took four trips of 124 ms. | `slow-routers-and-long-links` |
| 103013684 | UDP, 1,112 ms late | With three copies, one voter was dark and another's messages lagged. A flow that had just opened moved to a site that had not heard of it. That site ran a round for 850 ms before it asked the hosts. | `two-sites-of-a-panel` |
