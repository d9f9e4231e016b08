# A datagram arrives once, by its name

**Problem.** The README blamed starved machines for doubled datagrams, but nothing counted them. With a check in the simulator, 22 of 200 `one-fault` runs (seeds from 9100000) doubled 91 datagrams.
The gate had two memories: one of `Admit`s, by their round, and one in which a moved datagram and its resend cancelled. A copy that changed its kind of message, its round or its ingress escaped both.
So did a second `Admit` after an agent's crash, and any copy whose place in the 65,536 entries had been taken.

| Option | For | Against |
|---|---|---|
| Send no copies | Simple | A dead relay or a held-up site then loses datagrams. |
| A copied datagram travels only in an `Admit`, which the gate knows by its bytes; a moved one is resent once (a prototype) | It removed the doubles of 1,050 runs. | It has a rule for each way. A copy is dropped when its flow turns out to be open. Two datagrams with the same bytes count as one. |
| **Each copied datagram has one name, in every message** | One rule and one memory, whatever the way. The same bytes may come twice. | About 11 bytes for a named datagram, and 2 for a SYN or a moved TCP packet. |

**Forgetting.** The first idea was that a gate which has evicted a young name drops resends for 1.7 s. But an original can come after its resend, and would then pass.
So a name has its time, and the gate drops any unknown name that is no later than the latest that it has forgotten. That needs no timer, and an agent's crash is the same case.
The fixed table would have made this a cause of loss: by calculation, 5% of datagrams that 32,000 others overtake. Two hash sets, which take turns every 5 s or 400,000 names, cost memory only under such load.

**The first datagram of a hold** is exempt, since a hold is in the mapped table before anything is delivered. So a crash refuses no new flow.

**Counting.** The simulator allows a datagram as many deliveries as the network brought copies, in rough runs too. The drill keeps only the gaps in each session's numbers, since a hash set would cost a cache miss a packet.
Its player links now choose the datagrams that they copy by a hash, so that the server can tell those.

**A relay that starts.** 1,200 fresh seeds of all kinds then had three doubles, all at a relay that had restarted. In two the network had replayed a datagram, which a new process cannot know, and the simulator now allows that.
The third was a bug: a startup forwarder relayed a packet, and kept the datagram for its forwarder, which relayed it again. It now keeps no datagram whose packets it has relayed. Other messages in that datagram are lost, and their senders repeat them.

Another campaign had three more in 1,750 seeds, all with links that hold datagrams up for seconds. In two, one copy reached a relay before its restart and one after. In the third a copy came 62 s late, from a forwarder that was gone, to an agent that had restarted without etcd.
To stop those, every datagram would need a name. They are copies in the network, so they are stated as a limit, and the simulator allows them in its rough weather.

**Busy flows.** A script whose clients send every 20 ms found one more, in 1 of 1,050 runs: a startup forwarder returned a moved datagram without its name. I had searched the ingress's folder for senders, and missed that one.
Campaigns have too few datagrams on their way to meet it, so a test now plays brief faults among busy flows. Its 20 seeds do not meet this bug either, which has a unit test. After the fix, 900 such runs doubled nothing. Nor had 3,000 fresh seeds of all kinds, just before it.
A drill with a short isolation, a pause and a site's loss doubled 3 datagrams before the names, and none after.

**A queue that never empties.** A starved forwarder dropped young packets as too old, since it dated all by the last time that its TUN device was empty. After 50 ms of that it now sends itself a dated marker through the queue.
A packet socket would need a capability that forwarders lack, and a marker to the anycast address could be forged, so it is link-local multicast. To empty the queue into memory would only have moved it. In the test, ages are overstated by 200 ms at most, where they had no bound below a full queue's.

**Result.** The same 200 runs double nothing. Runs with a late reset stayed at 3, and those with a late answer went from 3 to 4, all known issues.
