# Clients that an ingress cannot see

## The problem

With [every ending resting on a proof](ending-on-proof.md), 92,000 simulated runs of ae6817b still had over a hundred wrong resets, six of them under one fault.
Those that we traced had a true proof about the wrong span of time: the client had been served since, or its connection was younger than the outage.

Any change of messages gives a seed another run, so each kind is a script in `tests/sim/lookup/unseen_clients_test.cc`. All nine fail without this change.

| Kind | Seeds | Rule |
|---|---|---|
| The Admit was in flight as the cut began, and the reply passed it | `one-fault` 3110445, 3240255; `overlap` 972 | With no confirmed route, end as late as the deadline allows. |
| A flow tried at an isolated site, opened elsewhere and came back | `overlap` 108, 543; 500863 of 1d537be | Its stay begins only when the router has settled. |
| A packet from before the verdict made an ICMP error due at the verdict | `race` 71, shortly before 5521694 | Only a later packet does. |
| A packet from before the quorum came back did the same | `race` 94 | Likewise, for as long as the router takes. |
| Two sites were heard again 40 ms apart, so one looked lost alone | `one-fault` 3120231 | A site that has just returned still counts. |
| A host stalled and woke in a site that was cut off meanwhile. Others had its clients' numbers. | `overlap` 3130650; 500539 of 1d537be | They probe again, unless the stall alone was over a second. |
| A stalled site was cut off, woke, and admitted a SYN that had waited | `overlap` 3220572 | It opens nothing that waited, as for UDP. |

Seeds are of ae6817b unless another commit is given.

## What we got wrong

- **Waiting for the dead site's deadline alone** made new flows late in 2 of 1,000 `one-fault` runs. A new flow has its own 2 s, which may end first.
- **Waiting for every unconfirmed UDP flow** made 7 answers late in 1,000 `one-fault` runs. A flow that came after the silence began cannot have reached the host, and no longer waits. Two remain.
- **Always probing again** reset a client 2,118 ms after its host's death, when the site died 1.1 s after the host. By then the host's silence was proof enough.
- **One script found a kind that no seed had.** As a cut healed, a home's answer came before its site's heartbeat, and gave the flow a route. That made its long stay count.
  Nothing is now ended as cut off for 200 ms after an answer from a silent site.

## A deadline that we gave up

An isolated site used to refuse a flow at its second try. A flow that opened elsewhere and passes by a second later looks the same.
The site now waits. If the router takes about 0.9 s, such a flow is answered only at its third try: 2,143 ms in `one-fault` seed 848.

## What it cost

Seeds 1 to 1,000 of each kind, in connections.

| | `one-fault` at 5521694 | Now | `overlap` at 5521694 | Now |
|---|--:|--:|--:|--:|
| Wrong resets | 0 | 0 | 3 | 0 |
| Calm refusals | 0 | 0 | 0 | 1 |
| Late resets | 0 | 0 | 49 | 54 |
| Late answers | 0 | 2 | 23 | 118 |

## What is left

[A third pass](answering-a-packet.md) took up the wrong resets.

- **A deposit's keeper dies** (by its symptoms, `overlap` 440 with this change, and 500684 of 1d537be). Its home can never withdraw the deposit, so it grants nothing for the host that came back.
  With no site to spare that host's share of new connections is refused: 15 of 48 in a script, and none once the keeper was retired. The ingress would have to learn which hosts a home withholds.
- **Of the 50 seeds** from that campaign that still had a wrong reset on 06d4328, 14 have one now, none under one fault. `overlap` 3130069 and 3040005 are flows that opened 0.6 s into a cut.
  In 3140048 and 3080731 the client left a cut-off site and was back 0.9 s later, which looks like a stay.
  In 3080247, and probably 3020765 and 3270145, a stall made one side of a split lower its routes, so the fabric itself sent the client across.
  Not explained: `overlap` 3220306; `race` 3081227, 3120596, 3180906, 3231876; `mixed` 3101114, 3120341. We did not rerun the `long` seeds. All are of 80be83c.
- **A late copy** of an old UDP packet is answered like a new flow's first. No bar reaches a cut-off site that serves the tuple.
- `overlap` 400096 and 400275 and `race` 400520 were calm refusals near 1d537be. They did not come back, and are untraced.
