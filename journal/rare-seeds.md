# The last fifteen seeds, and what lay behind them

**The problem.** 15 of 100,000 simulated runs broke a promise. Any change gives a seed another run, so a seed that starts
to pass proves nothing, and an earlier cure had only stirred the runs.

**The method.** The old program was kept, and made to print every message that each node read. Each seed was traced to a
cause. Each cause in the product got a directed test that fails before its fix. Then a new campaign, and the same again.

## The fifteen

The suspects had been the stranded timer, UDP refusals and keepalives. Eleven were liveness, where a stalled etcd watch
or a crashed relay made a healthy node look gone.

| Seeds | Cause | Fix |
|---|---|---|
| 17618, 18793, 19396, 55401, 56438, 76912 | A monitor judged its whole site, also nodes that did not beat to it: it was a fourth monitor, or newer than their membership. Another monitor's report normally overruled it. When that one was late, live hosts were dead at once. | A node answers every local monitor that sends it views. A flag keeps those answers from holding a fourth monitor in office. |
| 75553, 85494, 96668, 99158 (and 200927) | Relays came from the membership, which named forwarders long replaced. | Views name the monitors that are heard in the relaying site. Using them always would put a whole link on three forwarders. |
| 89252 | The relay crashed, and then its successor, before a real cut of 720 ms. | Liveness goes through all those monitors. |
| 11926, 25583 | Some 4,200 forged SYNs, in bursts too short to notice, filled tables of 4,096. | The last eighth is for proven addresses. An ingress scales its own votes to the site with the fewest forwarders. A budget of unfinished handshakes was rejected: a restart forgets it. |
| 65876 | A forwarder slept for 29 s on a UDP round, and took its failure for a fresh packet. | The packet keeps its real age. |
| 55746 | Every site was drained for 154 s, so no answer to a keepalive could arrive. | The checker was wrong: see below. |

## What the next campaigns found

| Runs | Failed | Causes, all fixed unless marked |
|---|---|---|
| 100,000 | 3 | 55746 again. A stamp that had straggled made an offer lapse, and the ingress's own ADMIT missed the deadline by 3 ms. Seats stayed with dead forwarders for minutes, because a dead host would have held up the rebuild; now 30 s. |
| 100,000 | 1 | A fault of the new UDP rule below: retrying renewed a split vote for ever. |
| 200,000 | 2 | Reports that straggled for minutes kept a cut-off host from fencing itself, which rule 10 rests on. Keepalives counted while no quorum could find their answers a route. One error in the exam. |
| 250,000 | 7 | A round that switched to its rival renewed both sides of a split. Two homes that had slept made a quorum at an old epoch. The gate mixed up two ISNs 1,038,688 apart; that is now 16 times rarer, not gone. Four UDP flows were refused by an ingress that could read no home: in two a denial had named the host, which is now asked; in one the round's own host had the flow, and is now asked too, though no test plays that; **one remains**. |
| 200,000 | 2 | An ingress without etcd knew only replaced homes for a shard, so nobody ever sent it the new ones. A forwarder woke and repeated an ICMP error of 58 s before. |
| 200,000 | 3 | One error in the recovery check, and **two open faults**. |

Besides the UDP flow above, **a split vote remains**: with one site of four dark, two ingresses with different weights can
each get too few grants, and the tuple is refused until the floor passes. Only a floor for each tuple would end that.

## The late refusal

The checker excuses an ICMP error that ends a UDP flow under 1 s old. With the excuse switched off:

| Change | Such runs in 100,000 |
|---|--:|
| None | 234 |
| A round that only timed out is tried again once a quorum answers; with a quorum of sites in touch, a blind refusal waits 1.4 s | 23 |
| A host's denial lapses when a home names a route to it; an ingress with no quorum waits for an ADMIT that may be on its way | 24 |

The second change cured the traces that it was made for, and did not move the count. The earlier belief that error and
reply had merely crossed was wrong: in nearly all of 70 traces the server had the flow before the error was sent.

The excuse stays. Over half of what is left are full tables, where one ingress must refuse while another finds room. Making
the refusal a vote, which bars the tuple at the homes and the gate for a while, would cure those. It was not built: a client
that retries quickly could bar itself, and an ingress with no quorum, which must also refuse in 2 s, could not cast that vote.

## Where the checker was wrong

- It forbade dropping a silent client even when the routers had no way into the fabric for most of its keepalives. That is
  now excused from 90 s of the 180, and only for the server's side of a connection that old.
- A UDP client whose 8 s of patience had run out during the faults gave up at the exam's first write, before it sent it. The
  exam now restarts that timer, so the message is sent and must be answered.
- It allowed time for a retired host only if one was still listed after 10 s. In one run the last was forgotten after 9.7 s,
  and the reseat that had waited for it was 160 ms old. It now allows 2 s from the forgetting.

## A monitor that nobody reported to

`long` seed 755669, on commit 1129efc, reset a live TCP connection. A site's third forwarder had crashed, so its fourth was a monitor, and that one had heard
nothing from etcd for a minute. Another site's only forwarder was newer than its membership. Reports go to a site's first three forwarders and to whoever
reports back, so neither ever wrote to the other, and the fourth suspected that site for good.

Reports already tried a silent site's first twelve forwarders in turn. They now do so for every site, which removes a condition and costs a third more
reports where sites are large. Having monitors pass on each other's addresses would have needed a new message.

## Four seeds that were left

Traced on commit b99f9ba.

| Seeds | What happens | Why it stays |
|---|---|---|
| `cut` 2050658, 2055230, 2058755 | A new UDP flow spends its first second at a site whose table messages lag. An even split begins, and its packets reach another ingress, which begins its own wait. The refusal comes after 2.1 to 2.5 s. | The flow may have opened beyond the split, so [an earlier error could end it](bars.md#when-in-doubt-a-seconds-silence). |
| `long` 2057309 | Six faults on each of a site's two outgoing links add up to 119% and 132% loss, and a connection to that site is reset. | The product is right: nothing left the site. The checker's ledger counts only links that a fault has cut, so it sees no outage. |
