# The missed deadlines of 0.2.0

These figures stood in that version's guarantees. The kinds that remain are in [the manual](../docs/concepts/failures.md), and the runs in [the independent check](independent-check.md).

With stock TCP and a router of 0 to 1,000 ms, about 3% of moved connections were late: by up to 1.2 s on 40 ms links, and 1.75 s on Kestrel's.

| Situation | What happens |
|---|---|
| Every forwarder is killed while etcd elects a leader, or beside a lagging or dark site | Open connections go on, a few up to 1.5 s late, and new ones are refused until the forwarders have registered, a few after 2.1 to 2.3 s. If a host is silent too, as in a dark site, a new UDP flow waits for the registration. With no leader, new hosts and lagging membership together, delays and answers took up to 5.5 s. |
| A bypass's relay fails while TCP is backing off from the cut | A few connections are up to about 200 ms late. |
| A second fault within about 2 s swallows a client's packet | A client answers only one probe in 500 ms, and waits a second to try again. So a few resets and answers come at 2 to 3.6 s. |
| Three faults overlap, or two with three sites or in a split | [Thousands of resets have taken 3.4 s, and hundreds of live connections 4.6 s](independent-check.md). The worst reset and answer took 8 s, and the worst delay 18 s. |
| Every node stalls at once | The router then has no route. Nobody is reset, but after 500 ms TCP's back-off took about 300 of 1.8 million connections past the second. |
