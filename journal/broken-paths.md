# Going round a broken path

## The problem

A host's health came only from its own site's monitors, and a pair of nodes has one UDP 4-tuple. When a firewall rule let only the local forwarder reach one host,
22 of 90 real connections hung for good, under a green status.

## Options

| | Verdict |
|---|---|
| Change the source port on silence | It cures one bad ECMP member, and not a filter or a bad route. It needs more sockets, and handing them over. |
| Every monitor hears every host | Beats grow as sites times hosts, and it still says nothing about the other forwarders' paths. |
| Acknowledge end to end, and try relays in turn | Each try costs a round trip, and the envelope needs its own acknowledgements. |
| Acknowledge each hop, and let each hop go round its own silence | Chosen. A relay uses other addresses and ports, so it covers the first row too. |

A ping is one byte in the header of a datagram that is leaving anyway, at most 20 a second for a pair, and the pong rides back likewise. An idle pair costs nothing.
The rule has no verdict in it: a peer that is merely slow is also gone round, which costs its messages a hop and nothing else.

The relay used to carry a whole sealed datagram, and send it on alone. That overran the MTU, and could not share a datagram with other messages.
It now carries plain messages in an envelope of about 30 bytes, and the relay puts them in its own datagram. All nodes share the cluster key, so no trust is lost.
The bypass of a cut link between sites uses the same envelope.

## Wrong guesses

- **"Any datagram can carry the ping."** With flow-table messages held up by 300 ms, sound paths looked broken, and the detours made five simulator tests miss their times.
  A ping on that channel now only draws a second one on the tunnel's channel, and only that one counts.
- **"Send a separate ping beside each flow-table datagram."** That doubled a thin pair's datagrams.
- **"One bit is enough: I have heard you lately."** On a long link an old pong then clears a newer lost ping, and a break is seen half a round trip later, or with thin traffic never. Pings are numbered.
- **"No timer is needed."** An agent that crashed with a pong unsent left an idle path marked broken for ever. An unanswered ping is repeated.
- **"Heartbeats have three monitors, and need no detour."** A monitor that could not hear a one-forwarder site suspected all of it, and its hosts held back replies: 12 of 1,000
  simulated runs were up to 4.8 s late. With heartbeats on the same rule, none of 2,000 was. In `scenarios/broken-path.toml` the worst delay is about 320 ms.
- **"A pong is sent once."** With the tunnel's channel held up it was lost there, and flow-table messages took needless detours. Every datagram now repeats it for 100 ms.
- **"Pings are too few to matter."** With 200 forwarders a site on starved machines every path in a site fell silent at once, and each drew 20 pings a second: a machine went from
  36,000 datagrams a second to 250,000, and the fabric did not recover. A node now repeats 30 pings a second in all.
