# A new firewall rule does not stop a container's open TCP connection

The review of the known issues listed this. It is open. Three cures were weighed, and none was built.

| Cure | Why not |
|---|---|
| Make netfilter's entry established, and leave the player's packets to NAT | After a flush, a segment that netfilter does not take up reaches the host's own stack, which resets a live connection. |
| Map the packets, and pass them through the firewall | Firewalls that accept only what their NAT has led would drop them all. |
| Show the firewall a copy each second, and end the connection when copies stop passing | A flush looks the same, so the agent must first make the entry again. This is the next to try. |

Test: `test_known_issue_a_new_firewall_rule_stops_a_published_ports_open_connection`.
