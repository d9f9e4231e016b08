# A host behind a source check hung its players

**How it showed.** A router dropped what one game host of three sent from the anycast address, as clouds do. 62 of 180 players had neither an answer nor a refusal for 8 s, and every status was green.

**The difficulty.** A test that errs closes every host at once, since they share their network's habits. And packets from the anycast address are dropped for good reasons on the way to a forwarder:
by its reverse-path filter, by a border's rule against spoofing, or by a VPN between the sites.

| Option | Why not, or why |
|---|---|
| A probe that is never heard is a fault | It closes all hosts of a fabric whose forwarders have `rp_filter=1`. |
| Handshakes that never end are a fault | Forged SYNs close an idle host, a closed host has no players to clear it, and UDP shows nothing. |
| Catch probes ahead of the forwarder's filter, at its card | It cures one of the three causes, and needs a new hook. |
| **A probe with controls** | The same witness must hear the host's own address by the same way out, and the anycast address from a forwarder of the host's site. |

A whole site may be behind the check. A third site's forwarder then serves as the control, but only if the witness's packet from the anycast address also gets *into* the site, which a filter between the sites would stop.
The controls use `ForPlayer`, which existed, so a forwarder only answers probes and keeps nothing.

**Wrong guesses.**

- One copy of the probe and four misses. At 30% loss that is a false fault in about every hundred trials. Three copies and nine misses make it less than 4^-9 at any rate.
- Sending the host's own control from the fabric's socket. On a host with a private card, that takes another way than the probe, and the difference would have passed for a source check. Both now leave by the uplink.
- Trusting any acknowledgement. One that is in flight when the check begins would have hidden it for a minute. Only bytes that first left during the suspicion count.
- Trusting any control that arrives. A forwarder that masquerades gets its control past a filter that stops the probe, so the witness says which source it saw.
- Ignoring every probe whose source had been rewritten. The lab's wide-area links rewrite them all, and the test found nothing there. A control now also counts if it came from where the host's own did.

**Who is reset.** A network that drops only this host's probes looks, to a host with only UDP players, just like one that drops its replies. So the host closes, but ends only the UDP flows that began after its last probe was heard, until a TCP client shows that it misses replies.

**Result.** In the same case nobody hangs: the 21 players who came in the first moments were refused after 3 s, and all later ones were served by the other hosts. A sound host sends one probe a second.

**Still open.** A forwarder has an address of one family, so the other goes untested: `test_known_issue_a_check_of_the_other_family_is_found`. A check of TCP alone passes the probes too.

### A failed attempt at probes for TCP and the other family

A witness has one address and a UDP socket. But every forwarder takes both protocols at each anycast address, so the host might send its probe *to* the address that it sends from. We sent such packets by hand in the lab, each beside a control from the host's own address, and watched the forwarder's card.

| Network | Probe | Control |
|---|---|---|
| Open | Arrives, in both families and protocols | Arrives |
| Checks the source, only for TCP or only in IPv6 | Lost in just those | Arrives |
| Drops packets whose two addresses are equal, and serves every player | Lost | Arrives |
| Drops what netfilter calls invalid | TCP is lost | TCP is lost |

So it finds the check, but the third network looks the same, and all of its hosts would close. A forwarder's control would tell them apart only if it passed the same filter. A forwarder's strict `rp_filter` also kept the IPv4 probes from its device, and not the controls. It was not built. A witness with an address of each family and a raw socket remains untried.

## A silent gateway

Linux asks a gateway again only 20 to 50 s after its last confirmation. The agent could have it ask every second, but a router that limits ARP, or restarts its control plane while it forwards, would then lose its neighbour entry on every host within 4 s, and all UDP players with it.
So an only gateway is probed just when replies seem lost, by the same two kinds of evidence: a client that resends acknowledged bytes, or probes that are no longer heard from either address.
The verdict stays Linux's, after three probes a second apart. Resets therefore take 5 to 7 s, not 2: `test_known_issue_it_does_so_in_time` stays.

**Tests.** `tests/fabric/reply_test_test.cc`, `tests/kernel/test_source_check.py`, and two on gateways in `tests/kernel/test_gateways.py`.

### A failed attempt at a quicker verdict on a gateway

The agent had Linux probe a doubted gateway at once, and called it silent when one probe had gone unanswered for a second, in place of three. `test_known_issue_it_does_so_in_time` still failed.
By reading, two more waits of a second remain: until no acknowledgement shows that replies get out, and until a connection's outage may end it. Without those, one lost ACK beside one lost ARP answer would reset every player of the host. It was not kept.
