# Answering every SYN in time

## The problem

A new connection is owed an answer within 2 s. A stock client sends its SYN at 0, 1 and 2 s, so the fabric gets two chances, and the
second must end within the deadline. To see how it lost both, 180 short drills were drawn at random: 3 to 6 sites, links of 8 to 150 ms,
two or three faults at most 1.3 s apart, and 500 TCP attempts a second. One drill in six killed every forwarder.

| Program | Drills with a late TCP answer | Late, of 596,000 attempts | Refused |
|---|--:|--:|--:|
| 0.1.0 | 27 | 320 | 35,159 |
| With the backstop, and no SYN dropped | 20 | 121 | 35,867 |
| And no false challenges | 8 | 28 | 36,055 |
| With the roll call, the prompt and the rest | 4 | 20 | 34,548 |
| With a backstop that waits for a failure | 4 | 10 | 34,547 |

Each row is one run of the same seeds, three drills at a time on eight cores. Other parts of the product, and the drill's checker, also changed between the rows.
New UDP flows were late more often, for other reasons. They are not counted here.

## What was changed

Each has a test in `tests/sim/admission/answers_test.cc` or `tests/fabric/openings_test.cc` that fails without it.

| Cause | Change |
|---|---|
| The first SYN died with the ingress at which it waited, and the second fell into the router's gap. | **The backstop.** An opening that is slower than usual tells an agent in another site when its answer is due. If the ingress fails, the agent refuses the client. |
| A restarted forwarder dropped SYNs until its first view, in the belief that they were first ones. | No SYN is dropped. The shorter deadline after a restart went too, since the backstop does its work. |
| A restarted forwarder had recalled routes and no seat, took its table for full, and challenged everybody. The answers went to other ingresses. | With no seat, no table is full. |
| A probe had restarted the client's timer, so a SYN came 1.4 s after the first. | If a vote has the SYN's number, the round gets only the time that is left. |
| A client that resends quickly restarted its opening's timer each time, and was not refused at its host's verdict. | A copy runs the timer's checks. |
| At nearly full tables a lost challenge cost a second. | With no flood, it is sent twice. |

## Needless refusals

| Who | Change |
|---|---|
| Everybody at a forwarder that had just woken from a long pause. Its stamps had lapsed, and queued echoes had blown up its round trips. | Stamps age through a pause, and one prompt echo corrects the round trip. |
| A client whose round had won too late to hear from the host by the deadline, as on Kestrel's longest link with a site dark | If no forwarder has failed lately, the SYN is almost surely a first one. It is admitted up to the deadline, and the refusal waits for the host. |
| Those steered to a site between its death and the suspicion | **The roll call.** A site whose grants stop gets no new TCP tuples. That shows in about 70 ms on 40 ms links, and not 250. |
| Those who reached a cut-off or held-up site before the router left it | **The prompt.** A probe makes a connecting client send its SYN again at once. By then it goes to another site, and an open connection ignores the refusal that follows. |
| A client whose tuple had a tie of votes, and who kept trying. The ingress ran a second round beside the slow one, and so both sides were renewed. | A contested round tells its ingress, which runs no other. |

Refused attempts, of about 4,500, with one fault on six sites. One run each:

| Fault | 40 ms links: 0.1.0 | Now | Kestrel's links: 0.1.0 | Now |
|---|--:|--:|--:|--:|
| A site dies (two seeds on 40 ms links) | 7, 8 | 5, 3 | 16 | 13 |
| A site is cut off for over a second | 18, 41 | 10, 6 | 25 | 14 |
| A site's table messages lag | 36 | 14 | 25 | 23 |
| A site pauses for under a second | 12 | 0 | 10 | 14 |

Those who are still refused in a site loss cannot be served. Their votes name a host that may have got the SYN, and only it can release them.

## Options not taken

- *Refuse at once when no quorum is in sight.* It refuses everybody in a stall that a round would have outlasted, and does nothing for a lag that nobody has noticed yet.
- *Let a first SYN time out in silence, and serve the second.* A SYN does not say that it is the first. At 1% loss, one in a hundred of those who are now refused in time would be late.
- *A backstop for every SYN.* It costs two messages for each connection, and helps only if the router's gap is nearly a second.
- *A forwarder as the backstop,* like the deputy. It dies when all forwarders do.
- *End a tie at once.* That needs a floor for each tuple, and so a change to rules 4 and 6. A tie still refuses its tuple for 2 s.

## Wrong guesses

- "The late answers after a restart are SYNs that were dropped." Many were. But a log of every SYN showed that the rest had been challenged, with no flood and empty tables.
- "A backstop's refusal is harmless, since an open connection ignores it." With 2% loss and no fault, the word that settles the debt was lost, and so was the SYN-ACK, and
  an admitted client was refused: 5 of 193 lossy drills. Now the agent refuses only if the ingress has failed.
  A drill made for it went from 8 of 48 seeds to none.
- "The roll call only steers, so it cannot hurt." Ingresses that disagree propose different hosts, and one's refusal ended UDP flows that another had opened. So it is for TCP only, and for 300 ms.
- "A forwarder that has just started should refuse sooner, since its players are moving." Far sites then refused in a calm, whenever a forwarder came back.
- A prompted client answers with a RST. That began a lookup which a held-up site could not finish, and which stalled the tuple's next connection in a split.

## What is left

- When every forwarder is killed on Kestrel's links, about 300 attempts are refused, where 170 were: those that had been dropped now wait for a rebuild that takes longer than the deadline.
- A SYN that dies with its ingress in its first round trips has no backstop. If the router then has no route for about 850 ms, the answer is late. That was seen on 150 ms links.
- After a cut of 950 ms, one of 9,000 simulated runs still refused a tuple in a calm, with a rival's votes in the way. It was not traced to its cause.
- If one fault takes the first SYN and another the second, only the third is answered.
- On Kestrel's links with a site dark, a seat that moves can still cost a far site a refusal in a calm.
