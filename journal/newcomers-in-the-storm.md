# Newcomers in the storm

## The problem

[Run 25](kestrel-whole.md#in-slow-motion-on-ten-machines) refused 135,171 newcomers in a site's loss, where the aim was under 80,000. Of those 87,000 were counted as `busy`.

## Those whose host is lost

A sixth of all newcomers get a host in the site that is about to fail. Five sixths of those come in elsewhere, which is 208,000 a second. Once a SYN may have reached its host, promise 2 lets no
other server have it, and nobody outside the dark site can tell whether it did. These figures are computed, with the mean round trip of 131 ms to that site.

| A fabric that | Loses the SYNs of | Refuses, of the whole load |
|---|--:|--:|
| Knows of the loss at once, and what arrived before it | | 0 |
| Learns of it one way later, and sends a SYN only after its round | 131 ms | 27,000 |
| Sends the SYN ahead as an offer, while the votes are cast | 195 ms | 41,000 |
| Allows an answer 40 ms more before it avoids the site, as ours does | 235 ms | 49,000 |

Each but the first also refuses about 6,000 whose round began in the lost site, and who send their second SYN to another. So no real fabric that keeps promise 2 and this placement gets under 33,000, and
ours should have 55,000. A tenth that is not short of CPU has 6,200 to 6,600.

**Many of those are counted as `busy`,** because their ingress has lately been behind: at a tenth, four in five. That sent us looking for a lack of CPU where there was none.

**Not built: voters that object to a host whose site they miss.** If three of them cast no vote, the round cannot have won, and may begin again for another host, as it does for a claim. That needs no
new rule, and would by calculation save a third. But the objections, the new round and its override of the first votes take three round trips, or 600 to 1,000 ms. Most would miss the deadline.

## Those who stand in line

After an outage every SYN is taken for a possible second one, and so waits only 425 ms for its turn. But a lost SYN is resent after a second, so all that come before then are first ones.
`experiments/longer_line.patch` lets them wait for 1.3 s, in a line that is a second long. Later SYNs go ahead of them. [An earlier entry](cheaper-storm.md#not-built) rejected this, since the next second is as full.
But the busiest forwarder has a tenth to a quarter of that second to spare.

| | Before | After |
|---|--:|--:|
| In virtual time, full forwarders for 0.7 s: refused of 24,000 | 3,970 | 0 |
| A tenth in real time, the runs that did not collapse: refused | 9,850; 6,534; 6,593; 6,223 | 6,471; 6,396; 6,351; 6,379; 6,537; 6,540 |

So it gains nothing where no line forms. The one run with a line before, and two of those after, had forwarders at 0.88 to 0.90 of a core.
The last four runs also had the short reads of the table below.

**The patch is not in the product.** It also counts a lost host's newcomers as `timeout`. Its two tests pass, and so did 363 related ones and 200 random runs on an earlier commit. The whole suite has not run on it.

## A collapse that is not cured

Those runs had twelve forwarders on an idle machine of 32 cores, and the builds took turns. **Four of fourteen collapsed:** three of seven before, and one of seven after. Their forwarders stayed full for
up to five seconds, 260,000 to 410,000 were refused, and 120,000 to 340,000 resets were late. No answer was wrong, and their calm was no dearer than the others'.

We have the counters of only one. Its forwarders' other threads, which fill fresh pages, took 7% and then 14% of a core, where the other runs' took 1.5%. The lab's links once stood still for 480 ms.
It made 111,000 lookups in other sites in the first second, in place of 5,000. The first run on each fresh machine collapsed. So we suspect that the host was slow to give fresh memory, of which a
forwarder needs about 35 MB in the loss. Packets that wait then need more of it. That is not shown.

## What failed

| Trial | Result |
|---|---|
| Read at most 128 KB at once. A node that is behind reads up to 4 MB, and in a profile its packets then cost twice as much. | The storm was no cheaper, and the calm 3 points of a core dearer, all in the kernel. It is `experiments/short_reads.patch`. |
| Eight small drills in slow motion on a busy machine, to bring the collapse about | Six were simply overloaded. The same load read 0.57 and 0.79 of a core in two runs, so they compare nothing. |

The worst second is still 1.4 to 1.6 calm ones, where the aim is 1.3. The largest `fabric_delay_ms`, about 5 s, is still untraced. An idle client writes every 5 s, so we suppose that a first packet with no bytes was dropped, and the next one measured.
