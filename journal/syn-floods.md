# A flood defence that no middlebox can misread

## The problem

Version 0.2.0 answered a SYN, in a flood, with a SYN-ACK whose ack number was a cookie, and took the client's RST as its proof. With kernel sockets behind a NAT or firewall,
26 of 60 clients then got no answer in 8 s. conntrack drops a cookie that is ahead of the ISN. Where it is lenient, the RST leaves the mapping closing, and the connection dies at its
first rest. The lab's NAT had no firewall, and hid both. The trigger was "most handshakes go unfinished", so one server's full listen queue was enough to turn it on.

Forged UDP had no defence at all: it filled the tables, which then refused TCP too.

## The options

| Option | Outcome |
|---|---|
| Mend the challenge: a cookie just behind the ISN, and admit only the SYN that follows the RST | Not built. A NAT that picks random ports gives that SYN a new tuple, and so another forwarder. And it would be right only for the middleboxes whose source one can read. |
| Let the server's own cookies do it, with no round | Not built. A resent SYN could reach a second server. |
| True SYN cookies, with the gate shifting numbers | Built: [the patch](../experiments/syn_cookies). |
| **No answer to a first SYN; its repeat is the proof** | Chosen. |

Both ran `experiments/syn_cookies/flood.toml`: 3,000 real clients a second on Kestrel's links, 50,000 forged SYNs a second at each site, and a site loss. A third of the clients wait for
their server to speak. There were 35,000 attempts a run, on a busy machine.

| | Cookies, three seeds | Repeat, three seeds | Cookies, 1% loss | Repeat, 1% loss |
|---|---|---|---|---|
| Connected, then reset for no fault of their server | **124, 118, 119** | 0 | **209** | 0 |
| Connected, and no server knew of them for over 2 s | **5, 6, 6** | 0 | **55** | 0 |
| Refused | 6, 2, 3 | **2,012, 1,760, 1,701** | 14 | **1,979** |
| Answered after 2 s | 0 | 0, 0, 1 | 5 | **415** |
| Time to connect, p99, ms | 446 to 477 | 1,401 to 1,524 | 1,262 | 2,261 |

Cookies are quicker, refuse almost nobody, and hold against a flood that repeats itself. But they tell the client that it is connected before anything is recorded. If the round then fails, it
is reset. If its ACK is lost, or dies with the ingress, a client that waits for its server hangs, and no node knows that it exists. The repeat costs only time and refusals, so it won.
Cookies would also lose timestamps, ECN, Fast Open and MPTCP, and need a shift in every later packet. The patch fixes the options and keeps its shifts in memory. It also weakens the drill's check of
the server's bytes, which are derived from their sequence numbers.

## What the repeat needed

A deferred client has spent the one spare second that promise 4 has. Each of these closes a way to lose another.

| Loss | Remedy |
|---|---|
| The ingress dies, and the second SYN falls into the router's gap or meets a stranger | Each deferred SYN is left with the backstop, up to 200,000 a second. |
| The first SYN fell into the gap, so the second looks like a first | Nobody is deferred for 1.75 s after a failure. Up to 20,000 SYNs a second are admitted, and the rest refused. |
| The host takes the second SYN, and dies before its server answers (2 of 328,000) | The ingress looks again, and refuses. |
| A stall of 134 ms made six refusals up to 20 ms late | A second SYN is answered 100 ms sooner. |

The second row is the price. In `large/flood-and-site-loss` at 0.007, with 105,000 forged SYNs a second for each forwarder, 16,000 to 19,000 of 328,000 real attempts are refused. Version 0.2.0 refused 500 to 4,600.
Loss on the client's link, and a router that moves clients with no failure, have no remedy: the third SYN is answered.

## No detector

Nothing decides that there is a flood. Flows whose client has not replied to its server get a share of the tables, and whoever finds it used up is deferred. The same rule bounds forged UDP,
except that a UDP client may never send again, so it is refused if no second datagram comes. The gate is the judge of a reply, since an ingress would take a blind ACK for one.

- **A wrong guess:** "a flood may have whatever room and time are spare". With only the tables' share as a limit, 1.2 million forged SYNs were admitted in 6 s. The site loss then cost 2.2 million probes,
  and bystanders 248 ms. So TCP also has a small credit, which real handshakes earn back. Its 1,000 a second are four times what the full listen queue of the field report used.
- **Another:** "the forwarders' shares protect the agents". They assume that an agent's table is as large as their own. The gate now keeps the same shares.
- Places were first counted as free ones. After faults had shrunk a share, it never grew back, and the simulator refused a client in a calm.

## The prompt went too

A site that had lowered its route made connecting clients send their SYN again at once, by a probe. Their RST closes a NAT's mapping just as the challenge's did, while the first SYN may still be accepted.
Those clients are now refused in time. The probe that an ACK flood draws answers a packet of an open connection. `tests/kernel/test_flood.py` shows it passing a strict and a lenient NAT, and harming neither.

## What is left

[Familiar networks](familiar-networks.md) have since eased the first point, and the refusals after a failure.

- A flood that sends each SYN twice is stopped only by the shares. Open connections and the other protocol are safe, but most new TCP clients are refused.
- Real UDP flows that never reply to their server count as forged, and so get half of the free room.
- If that packet was a straggler, and its tuple is connecting again just then, the probe draws the harmful RST after all. It takes an ACK flood and a local home that is down as well.
- A backstop's refusal can reach a client that has just connected through another site. TCP ignores it. A lenient NAT may shorten that mapping's life until its next packet (read, not run).
