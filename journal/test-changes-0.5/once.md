# Tests that changed with doubled and reordered datagrams

| Old test | New test | Why it is as strict |
|---|---|---|
| `kernel.placement`, `test_an_address_keeps_its_server_while_others_come_and_go`: sent each flow's one datagram as soon as site 0 had stopped choosing the dark site's hosts. | It first waits out the router's `convergence_ms`, 300 ms. | The old test was wrong: [the router lost the datagram](../bugs/placement-by-chance.md). Each flow still sends one datagram, with no retry, and must reach its address's server. They still leave long before the verdict. |
| `KnownIssueArrivals.AShortQueueThatIsNeverFoundEmptySeemsYoung`: an expected failure, on `ArrivalBound` alone, which demanded under 850 ms. | `Tun.AShortQueueThatIsNeverFoundEmptySeemsYoungButNoYoungerThanItIs`, on a real device | The same reads demand 200 ms, and that no packet seems younger than it is. |
| `TunnellingTest`: its `receive()` waited for the test's flow. | It waits for the test's client address, so that it sees fragments. The header is compared with its new field too. | The callers still compare the whole flow. |
| The simulator's new check for doubled datagrams at first allowed none. | In rough weather it allows one more delivery of a packet that a link held up on its way to a relay, or for over 5 s. | **Looser** than its first form, for [copies in the network](../named-datagrams.md) that meet a restarted receiver. Runs with one fault have no such weather. |
| `Checker.*`: `violations()` listed all five counts. | It lists the same five, and demands that the new sixth, `doubled`, is 0. | It demands more. |
