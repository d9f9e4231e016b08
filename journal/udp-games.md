# Telling UDP games that their server is gone

## The goodbye

ENet, QUIC and Minetest use unconnected sockets or ignore ICMP errors, and waited 7 to 30 s. With ENet's own "disconnect" as the
service's goodbye, a stock ENet client behind the lab's NAT left 1.23 s after its server's site lost power.

It was meant for resets only. But a forwarder cannot tell a moved flow that it has no route for from a new one, and ends it as a
refusal. So the goodbye goes with every ICMP error for the service, and rests on the same proof. The exception is the refusal for
overload, whose addresses are likely forged. With that and a limit of 128 bytes, it adds little for a reflection attack.

One fixed datagram cannot suit every protocol. ENet's header has a two-bit session number, which is 0 only the first time that
a server uses a peer's slot, and QUIC's reset needs a token for each connection. Having each game server give its agent a
goodbye for each flow would cover both, at the price of storing it with every vote. That was not built.

## The clients' time-out

A console with a fixed port was refused for 286 s after its server died: 120 s until the host is retired, and 160 s in which a
TCP client may still resend a SYN. The second part is needless for UDP once the clients' time-out is known.

| When a vote may go | Wait, with a time-out of 10 s | Verdict |
|---|---|---|
| The time-out after the host is declared dead | about 30 s | Unsafe. A dead host looks like one that is cut off with its site, and still answers that site's players. One of them who is moved later would open the same session on a second server. |
| The same, and a host that is out of touch ends such flows itself | about 45 s | Safe, but in an even split both halves are out of touch, and would end every match whose path is whole. |
| **The time-out after the host is retired** | 35 s after a reboot or `backend retire`; 155 s if it stays dark | Chosen. A retired host has stopped, by the rule that is there already, so no new timer guards safety. |

The first was the obvious reading of the wish, and was dropped on paper. A fleet manager that knows a machine to be off gets the
short wait by retiring it.

With real sockets, a time-out of 1 s and a lost site that is retired at once, the consoles were back after 23 to 25 s. That is the time-out, 15 s for an old packet on its way, 5 s of margin, and up to two laps of the audit.
