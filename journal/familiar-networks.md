# Familiar networks

## The problem

[A deferred SYN's repeat](syn-floods.md) is the proof that its client is real. That fails twice. For 1.75 s after a failure nobody may be deferred, and a flood can repeat its SYNs. A SYN that gets no turn is then refused,
and with 60 forged for each real one, so are most real clients.

## The options

| Option | Outcome |
|---|---|
| Defer after a failure too | Not built. A client whose first SYN fell into the router's gap would miss its 2 s. |
| Defer until resends from the gap can come | Not built. Openings that died with the site leave only 0.3 of the 1.75 s. |
| Admit them all | Every home takes part in every round, and a fifth of this flood already filled them. |
| Believe a repeat only after about a second | Not built. A flood can wait too, and the drill's does. |
| A credit for each network | Not built. On paper a uniform flood drains each of them. |
| **One bit for each /16 that has sent a real client, and those go first** | Chosen. It sends nothing, so no NAT can misread it, and a wrong bit changes only who waits. |

A /24 would tell more, but one forwarder of 200 sees too few clients to learn millions of them. A moved connection also sets the bit, so a lost site's players are familiar before they reconnect. UDP sets none, since its reply can be forged blindly.

## Figures

`large/flood-and-site-loss` at `--scale 0.007`, and the same without the loss, with half as many tuples and `twice = true`. The drill's flood comes from networks that no player uses, which flatters this design.
So a private build also took some of them for familiar. The drill's players cover a quarter of all /16s, so a flood from random addresses would be the fourth column. One run each, on a busy machine.

| Real attempts refused | Before | None of the flood familiar | A tenth | A quarter | All |
|---|--:|--:|--:|--:|--:|
| With the site's loss, of 328,000 | 16,418 and 19,248 | 1,411 | 2,609 | 2,376 | 14,748 |
| Each SYN twice, of 315,000 | 30,446 | 2,721 | 2,790 | 3,581 | 23,201 |

Most of the rest are probably strangers: at this scale a site has seen about 88% of the players' networks. The runs with a loss had 34 to 75 late connections, against 31 and 55 before.

## A wrong guess

We first left strangers their 20,000 last chances a second, and let familiar clients overdraw that. With a quarter of the flood familiar, 13,000 to 21,000 were still refused: the strangers' rounds, nearly all forged,
used the homes' time. Strangers now get 2,000.

## A flood that repeats its SYNs from those networks

A model-labelled review of 0.3.0 found this, and [a challenge](repeated-syns.md) has since cured most of it. Until a client answers something, its SYNs are the flood's, byte for byte, and each one that is let in keeps its place for 145 s.
So a fabric that sends nothing refuses both at one rate. These were weighed first.

| Option | Why not |
|---|---|
| Places for repeats that come after a second | Built, and taken out. It ignored a copy that came within half a second of the deferral. That test then refused no player, but a flood that waits a second still did. And a real client whose first SYN was held up on its way would lose its second, and hang until its third (reasoned, not run). |
| A challenge, only while the repeaters' places are used up | The client's RST closes its NAT's mapping. Behind one that picks random ports, each resend then meets another forwarder and a new challenge, so it hangs where it is now refused. |
| A challenge just before the refusal, to let the next attempt in | It keeps promise 4, but each player is still refused once, and every forwarder of the site must hear of the proof. It also doubles what is sent to forged addresses. |
| [Cookies](syn-floods.md#the-options), only for those who would be refused | The one full cure. Both of the kernel's programs would have to shift numbers, and a client whose round then fails is reset after it has connected. |

## What is left

A flood that forges only the players' networks gains back nearly all. A forwarder that restarts or hands over learns the networks again. A gate with a smaller table than its forwarders' knows nothing of them.
