# Lanes

## The problem

In 0.2.0 every forwarder talked to every host, and through offers, routes and moved flows to every forwarder too. Datagrams grew as forwarders times hosts, each carried
a packet or two, and 9 million connections never finished opening. Votes, not the hash, make a connection safe, so a forwarder may propose any host. A throwaway
prototype used that (forwarder n and host n in lane n mod L) and carried 20 million, but weights held only inside a lane, and a dead host's lane-mates took 17% more.

## Which hosts are in a lane

| | Verdict |
|---|---|
| Number mod L | Shares follow weights only if the lanes happen to weigh the same. |
| Each lane takes some slots of the Maglev table | For 10% a host needs ten slots or more, and so lies in ten lanes: ten times the peers. |
| Hosts on a line, each as long as its weight; a lane is an equal cut of each site's line | Chosen. A host may straddle lanes, so shares are exact, and each site cuts the line by its own number of forwarders. |

- **The pick is still Maglev's.** A plain point on the line would move half of a site's picks when one host is added. So it draws hosts from the site's Maglev table until one falls in
  the lane. That takes as many draws as there are lanes, and each forwarder has that much less traffic. It is 1.5% of a forwarder's time with 6 to 8 lanes.
- **A dead host does not move the line.** A pick that lands on it falls back to Maglev over all hosts, so its share goes to everybody and nobody's connections change lane.
- **A dead or draining forwarder does move the cuts.** If it kept its lane, with four forwarders a site, that lane's hosts would get 17% too little.
- **Connections outlast lanes.** So any peer that gets a 24th of a node's bytes is talked to directly, wherever it lies. That bounds such peers at 48, with no history of old lanes to keep.

On 18 machines with unequal sites, a crashed forwarder and a lost site, every host got 0.98 to 1.02 of its due.

## Lanes by ingress, or by shard

The rival ties the lane to the shard: the ingress passes every packet to the local home, which tunnels it. A rehash then changes nothing, at the price of a hop for every
packet. It is `experiments/lanes/by_shard.patch`, for commit 2f9eeaa. Both ran `experiments/lanes/uneven.toml` at `--scale 2` (1.2 million connections; sites of 4 to 12
forwarders; a crash with an ECMP rehash, then a site's loss), in turn, on 18 machines of 6 cores with a batch of 2 ms.

| Seeds 1, 2, 3 | By ingress | By shard |
|---|---|---|
| Forwarders' cores | 9.5, 9.5, 9.5 | 11.1, 11.0, 10.9 |
| Bystanders' delay, p50, ms | 13.0, 12.2, 12.7 | 19.1, 18.7, 17.7 |
| `fabric_delay_ms` p999 | 171, 352, 98 | 504, 115, 91 |
| Gbit/s out of the median machine | 0.44 | 0.54 |
| Late; unanswered | 1, 27, 0; none | 10, 0, 15; 26 in the third |
| Void, for packets lost between machines | none | first and third |

The tails are the test network's, which lost packets in all six runs, and decide nothing. By ingress is 14% cheaper and 6 ms quicker for everybody, and its worst case, a flow off its
lane, is the rival's usual one. The rival's patch does not prefetch for passed packets, so it could gain a little.

## Relaying

Whatever is off the lane goes through one forwarder of the sender's site, in the envelope that [broken paths](broken-paths.md) use. It is decided for each batch below the protocol, so no
message, retries included, can forget to. Inside a site the flow-table messages share the tunnel's datagrams. Nodes need not agree: a relay that a forwarder chose goes straight to the receiver.

## What failed

- **Lanes alone saved no CPU** in `many-hosts`: 447 s against 0.2.0's 425. The cost there is wake-ups, and lanes only make [longer rests](rests.md) fill datagrams.
- **An agent cannot work the lanes out,** since its membership has no other host. The unit test gave it all of them and hid that. It now talks to whoever talks to it.
- **1,200 forwarders on 18 starved machines collapsed** before any fault, and one crashed on a stale receipt for a deposit. Repeated pings multiplied the datagrams by seven. With those bounded, 24 machines and
  a batch of 8 ms carried it. All three changed at once, so the bound's own share is not known. Nodes also recruit more monitors when theirs answer late, and monitors all report to each other. That loop is still there.
- **The second after the loss** saturated forwarders at 83,000 connections each: `fabric_delay_ms` p99 was 237, with lookups of lost clients on top of the profile (18 machines; void for a stall between two of them).
  With [resets that need no case](lost-connections.md) and 62,500 each it was 49 to 53.
- **A site's own forwarders are still all-to-all.** With 200 and thin traffic, most datagrams carry one message.

## What now sets the missed deadlines

This explanation was incomplete: [the tail loss probe](loss-probes.md) is the cause.

We expected overload. But at 3 million, with forwarders under half busy, about 350 connections are late in every run. Those that the drill prints opened in the last 4 s before the loss. Their handshake
waited 100 ms or more for votes, Linux makes its first timeout three times the handshake, and no nudge works before a first timeout. The lab's TCP used to be kinder than that.
More machines will not cure it. Only a shorter wait at connect would, or a way to give the client one true sample of its round trip, and we found neither.

## Why not 30 million

It needs about 180 machines, since the test network carries 0.7 Gbit/s for each. Requests for 152, 40 and 13 were refused, and we reached 25 by adding a few at a time.

## Beside 0.2.0

One run of 0.2.0's nodes under today's lab, on the same 24 machines as the three runs of 3 million in [the table of that time](scale-before-the-trunk.md), which are of commit 077f3ca (the first thin run: 6a5ba52, a few commits before).

| | 0.2.0 | With lanes |
|---|---|---|
| Late; refused in a calm | 1,902; 768 | 343 to 370; none |
| Thousands of datagrams a second, median machine | 62 | 19 |
| `fabric_delay_ms` p50, p99, p999 | 23, 114, 198 | 24, 49 to 53, 72 to 80 |
| Bystanders' p999, ms | 676 | 62 to 91 |
| Cores of the product | 16.2 | 15.3 to 15.9 |

So at this size lanes buy a third of the datagrams and a shorter tail, and next to no CPU: relaying and the new messages for each connection take back what the system calls save.
