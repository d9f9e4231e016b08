# Wrong ACKs and ICMP errors at an ingress

**Found by** a model-labelled review of 0.3.0. A case is kept for each tuple, but a host answers for each packet's numbers.

| What happened | Cause | Fix |
|---|---|---|
| 1,000 wrong ACKs a second kept a quiet client's data from its server for 30 s. | The case asked only about the latest packet, and the real ones waited behind it. | Once a host has disowned some numbers, each TCP packet goes by the local home, and is checked by itself. |
| 100,000 ACKs for 2,000 half-open tuples caused 99,108 lookups in every site, where the limit is 15,400. | What a host disowned was not charged to the limit. | It is. |
| A new UDP flow was refused in a calm, 2 to 8 ms after an ICMP error of its tuple. | The error was first in the case's backlog, and so was sent as the flow's first packet. | Errors are dropped when a flow opens. |

**Cost.** In such a flood, a real client whose host has disowned it shares that limit, so its reset can wait for a resend.

**Tests.** The three of `OddPacketsOnAWire`.
