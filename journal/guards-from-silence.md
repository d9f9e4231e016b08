# Far clients are guarded from a site's silence on

## The problem

The whole load in slow motion had 1,031 and then 424 late connections, where the twin had 2 in a million. Most had moved to the two farthest sites. The twin's forwarders have no queues.
The whole load's add about 30 ms to a moved packet, and 75 to one in a hundred. They also add about 50 ms to a handshake, and so three times that to a young client's timeout.

So we gave [the comparison in virtual time](one-shut-window.md#what-each-change-gains) such a fabric: 8 ms for every packet, 25 more for the votes, and 40 to 80 for a moved packet with no route.
It then had the whole load's mixture, and we read each kind packet by packet. Figures are the late in a million lobby connections under 15 s old, with routers of 100 to 200 ms, among those that lose a segment and write again.

| Kind | Before | Cause | After |
|---|--:|---|--:|
| A lost write, and a second about 500 to 700 ms later | 231 | The window was shut just before the timeout. The second write had put the probe off until then, and its SACK had the far link to cross twice. | 2 |
| A lost write and FIN, with a near host | 13 | Both questions came before the router had moved the client. | 1 |
| The same between the farthest sites | 40 | See below. | 34 |

## What each change gains

Each rests on 440,000 to 1,100,000 connections.

| Change | Its own gain |
|---|---|
| The shutting reaches the client within 550 ms. | Late bytes: 242 to 34. |
| Within 450 ms. For a far host that takes guards which begin at the site's silence, 170 ms before the suspicion. | 34 to 3. The twin's `fabric_delay_ms.p999` falls from 185 ms to between 5 and 12, since few segments need keeping back. |
| The early SACK acknowledges nothing. With the SYN's number it opened the shut window of a client that had never written. | With the shutting at 450 ms, 71 to 18. It fits the untraced byte of the last entry, whose client had moved to its host's own site. |
| The SACK's own number is 8 kB ahead. A server that wrote since the question had made it an old segment, which TCP ignores. | Two of the three late connections in three twins, both matches. |
| The `Admit` says how long the votes took. The host had taken that from the ballot, but a site's clock may lag another's by their whole distance. | A host whose clock led reckoned timeouts of 1,200 ms for 850, and left its youngest clients unguarded. One twin of eight had 18 late for that. |
| The second question is timed for a router of 200 ms, and a third follows a slower router's first move. | With routers of 250 to 350 ms and half the queues, 646 to 195. |
| Canaries that are slow get 200 ms more, if most have answered. | Nudges for each client that lost bytes: 0.13 to 0.6 became none. |
| A busy client is nudged until its route has moved. | Routers of 2 to 30 s, one seed of the twin: 447 late and 1 hung became 12 late, and the worst wait's p99 fell from 47 to 30 s. With a site that flaps behind routers of 2 to 8 s, 16 became 5. |

With writes at random times nothing changed (190 and 209), nor with routers of 400 to 500 ms (2,894 and 2,847) or 650 to 750 ms (62,000).

## Which mechanisms stay

| Without | Late in a million |
|---|--:|
| Nothing | 36 |
| Early SACKs | 710 |
| The shut window | 13,570 |

Keeping a segment back no longer gains anything behind quick routers. Behind those of 400 to 500 ms it gains 15% (3,782 to 3,204), so it stays. The nudge, its canaries and the second copies each have a test that fails without them, and the brake serves resets.
So no mechanism went. The questions became steps of the guard, with one search and one reckoning of the timer, but the folder grew.

## What failed

| Idea | Outcome |
|---|---|
| The new site SACKs every moved segment, so that a second write draws the resend from nearby. | Late bytes fell from 242 to 128, and to 43 if it knew which were no probes. An earlier shutting does better, and together they gained nothing. Behind routers of 400 to 500 ms it spoils the server's SACK for a probe: 3,009 became 4,047. |
| Only one question, timed for the router. | FINs rose from 53 to 82. A client of the second farthest host needs the earliest answer. |
| The second question follows the first moved client. | That news comes through the queues. FINs: 83, against 32 for a fixed time. |
| Shutting within 350 ms. | A client that has moved near its host has its window back before its probe, and the held write puts that off. |
| A hitch of under 200 ms calls the guards off. | An idle site is silent for longer, and a client's ACK with bytes in flight then passed for a loss. We saw that by reading. Now any packet from the site calls them off. |

## The whole fabric

In the twin of `experiments/young_moves.toml`, eight fresh seeds had 3 late among 1,037,528, and five held. Eleven earlier seeds had shown the faults of the SACK's number and of the ballot. The twin has no queues, so it cannot show the main gain, and **the whole load has not run with this change.**
With all moved players going to the nearest site, none of 43,496 was late. For routers of 500, 750 and 1,000 ms the late in 10,000 went from 6.4, 365 and 1,563 to 5.5, 367 and 1,564.

[The scenarios with slow nodes](slow-nodes-at-a-loss.md) still hold on 4 of 5 fresh seeds each. One UDP flow was refused after 2,003 ms, one silent client was reset after 2.2 s, and a starved agent, which guards nobody, had one late client.
On sixteen sites 4 of 5 fresh seeds held. The one late connection that we traced there had a handshake of 408 ms and lost only its FIN.

With Linux's sockets on the kernel's path, over IPv4 and IPv6, each of eight clients that lost two segments got its early SACK. They were 0.90 to 0.92 s late on calm cores, and up to 1.9 s beside other labs.

## What stays late

- **A write and its FIN between the farthest sites.** The question, the write, its ACK and the FIN each cross a link of 171 ms, and Linux waits half a round trip before it believes that the SACK was wrong. We found no packet that shortens that wait, or that tells a FIN from a last byte.
  The homes of the new site could ask 100 ms sooner, but each would search its votes and ask five times as many clients, in its busiest second. That was not built.
- **A lone FIN after a write whose ACK is on its way.** That ACK starts the probe's timer again, at two handshakes and 200 ms. The table above leaves these out: they are 110 in a million, before and after. Only a shorter handshake helps.
- **A busy client that has sent over 64 kB, and loses a write and its FIN.** The early SACK carries the ISN, which Linux takes only within a window of its oldest byte. That was the one late byte of the eight seeds. Their two FINs look like the lone ones that we traced in earlier seeds.
- **A quiet client that first writes behind a router of seconds.** To reach those 12 of 834, every idle client would need an error twice a second.
- **A socket with `IP_RECVERR` behind a slow router.** Linux undoes a back-off only for an error that quotes the oldest unacknowledged byte, and an idle socket accepts that number too.
- **The median added delay** is unchanged, at 52 ms in the twin. A client that has lost nothing could keep its window if its answer went on to the host, which would cost four million more lookups in the whole load's worst second.

The whole load's `fabric_delay_ms.max` of about 5 s is not traced. One twin had 2.8 s, with no connection later than 1.3 s.
