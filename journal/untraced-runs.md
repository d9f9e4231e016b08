# Faults that were seen, and not traced

All were found by model-labelled testers, or in campaigns of the simulator. No fix has been tried.

| Seen | Test |
|---|---|
| A UDP flow is refused in the calm after one site's loss. | `sim.untraced_udp_refusal` |
| A TCP connection is refused after overlapping faults have ended. | `sim.untraced_tcp_refusal` |
| A live UDP flow is reset under overlapping faults. | `sim.untraced_udp_reset` |
| A node sends a datagram to an address that its site cannot reach, in 4 `long` runs of a campaign of 22,000. In the one that we looked at, it was a startup forwarder. | `sim.untraced_address` |
| With eight or more links cut one way, players hang in 9 of 300 random sets of cuts. | None |
| A host that loses 70 to 85% of what is sent to it stays alive, and a few players wait up to 11 s. | None |
| With most hosts and every seated forwarder dead, forwarders with new numbers get no seats until the hosts are retired by hand. This was only reasoned. | None |
| Four quiet UDP flows were reset up to 12 ms late, once, as a site came back 150 ms after losing power. | None |

A change to the protocol gives a seed another run. If one of these tests then fails, that does not show a cure.
