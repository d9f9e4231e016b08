# A few stray datagrams closed every host

**Found by** the tester of field setups. Five datagrams a second with a source in a container network gave every host the fault "NAT hides the players", and all new players were refused.

**Cause.** The kernel's program took one masqueraded packet as proof that the host masquerades its players. Docker and CNI's portmap masquerade by source, and a sender chooses its source.

**The same mistake elsewhere.** Every fault in `src/host` and `src/kernel` was read. Two more rested on packets that anybody can send, and both were shown on 0.5.0:

- A port that led back to one server three times in 4 s counted as spread. A rule that spreads only some sources, as kube-proxy has for pods, gave that fault.
- A forwarder tries its firewall with a SYN and an ACK from a fixed source, and has a fault if only SYNs arrive. Where it sends or passes no TCP trial, forged SYNs from that source gave it the fault.

The other faults come from devices, routes, filters and Linux's own verdict on a gateway.

**Fix.** The two faults of the host's NAT are gone, with their map, and such flows are served as the NAT leads them. A trial's SYN has a random sequence number, and no other counts.

| Not chosen | Why |
|---|---|
| Refuse clients whose route leads to a container | A rule may name any source, such as a cluster's whole pod network. |
| Raise the fault only if no other player passes | Strays would still close an idle host. |
| Confirm with a packet of the agent's own | A scan of the ports would find one that nobody uses and that is masqueraded, and close the host. |

**Cost.** A host whose NAT does masquerade all players no longer closes itself. Its connections last as long as netfilter remembers them. The same holds for the UDP flows of a spread port, as the tester of this fix showed, and that is a known issue. Two tests demanded the faults, and now demand that the players are served.

**Test.** `tests/kernel/test_strays.py`.
