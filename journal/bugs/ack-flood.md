# An ACK flood while a home is down

With no local home to vouch for it, each packet of an unknown tuple was looked up in the other sites, up to 200,000 a second for each forwarder. Nothing in one
packet tells a flood from connections that have moved, and those may come as fast.

| Option | Outcome |
|---|---|
| Credit that only found routes earn back, as for scattering | Not taken. At Kestrel's size 60,000 real lookups may be under way, so the credit would outlast a home's usual absence. Once it is spent, real clients must wait for their resend. |
| Look up only tuples seen twice | Not taken alone. Every moved connection would wait for its resend, flood or none. |
| Count the lookups that prove vain, and then challenge | Taken. |

A lookup is vain if a sure home has no vote, so clients of dead hosts cost nothing. UDP is left out: its unknown tuples are new flows, and leave the site anyway.
Past 100 vain lookups a second, a TCP packet waits up to 300 ms while its sender is probed. An open client answers with an ACK, and its lookup goes on. Probes that
go unanswered keep this up until a second after the flood. A flood that sends each tuple twice gets 200,000 lookups once, and then 5,000 a second. That reserve
is for a dead site's clients after a rebuild, for whom no home has a vote.

| | Before | After |
|---|---|---|
| Simulator: lookups that left one forwarder in 3 s of 10,000 ACKs a second, with half the homes down | 15,263 | at most 330 |
| Drill, two runs: 10,000 ACKs a second at every site, two forwarders crash, a site dies. All wide lookups | 56,902; 57,105 | 19,979; 19,636 |
| The same: added delay of moved connections, p99 and worst, ms | 307, 793; 307, 785 | 330, 786; 330, 786 |

The price is one client round trip for a connection that moves in a flood while its home is down, and a probe for each forged packet, as in a SYN flood. A client that has
answered another probe in the last 500 ms waits for its next packet.
