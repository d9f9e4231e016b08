# A new firewall rule does not stop a container's open TCP connection

The review of the known issues listed this. It is open. Three cures were weighed, and the first was built.

| Cure | Why not |
|---|---|
| Make netfilter's entry established, and leave the player's packets to NAT | After a flush, a segment that netfilter does not take up reaches the host's own stack, which resets a live connection. |
| Map the packets, and pass them through the firewall | Firewalls that accept only what their NAT has led would drop them all. |
| Show the firewall a copy each second, and end the connection when copies stop passing | A flush looks the same, so the agent must first make the entry again. This is the next to try. |

**The attempt.** After the handshake the agent made the entry established, and stopped mapping the player's packets. A packet that reached the host's own stack, or that the firewall dropped, made it restore the entry.

| Case | Mapped, as today | The attempt |
|---|---|---|
| A new rule drops the player | Goes on | Stopped |
| That rule stands behind `ct state established accept` | Goes on | Goes on |
| A flush | 10 of 10 go on | 10 of 10 go on |
| A flush after the port has been given to another container | 10 of 10 go on | 7 of 10 are reset |

By reading, netfilter takes such a segment up afresh, and leads it to the other container. That is a second server and a wrong reset, so the attempt was dropped.

Test: `test_known_issue_a_new_firewall_rule_stops_a_published_ports_open_connection`.
