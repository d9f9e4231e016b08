# The eight seeds that the batch of 20,000 left

A model-labelled reading of [that batch's](twenty-thousand-seeds.md) failures, by a model that wrote none of the product. All eight fail on 3ee47cd0 too.
We read each trace, and printed the state of the paths or of the places where the trace did not show it. Each cause but the last is now a script with a control that passes, in `tests/sim/overlaps/aftermath_test.cc`.

| Seed | Finding | Cause | It is |
|---|---|---|---|
| 8314888 | Wrong UDP reset | Site 0 had been frozen for 15 s when sites 0 and 4 were cut off. The others saw one site fall silent, and sent its quiet UDP clients their errors after 1.91 s. If both fall silent together, the script resets nobody. | Forced: the limit of a site that is cut off alone |
| 8305332 | Wrong UDP reset | An agent paused for 1.3 s while tunnels came 1.3 to 2.2 s late, so its kernel's answers could not show that it lived. A far site refused a client of its 5-tuple, with three errors 50 ms apart. The host returned between the second and the third. The client came again through the host's own site, and the third error ended that flow. | The limit of a paused host |
| 8308542, 8315554 | Refused in a calm | The tables had 4,096 entries. Several floods of 200 SYNs had taken an ingress's common places (243 of 239) and its repeaters' (95 of 95). Those come back only as fast as forged connections expire. | A new known issue |
| 8315668 | Refused in a calm | The path between a site's only two forwarders lost 40%, and was gone round after 0.74 s. The only relay was 83 ms away, so each exchange with the local home took 332 ms. 13 new UDP flows ran out of time. With a third forwarder in the site, the script refuses none. | A new known issue |
| 8307265 | No recovery | For six minutes the links lost 1% and held back 1% more, which the nodes measured as about 4%. Each relapse doubled the wait for the next trial, up to its 80 s. So the site was still a last resort when the checker's 10 s were over. | A new known issue |
| 8302784, 8315353 | Answered after 2.13 and 2.14 s | A new UDP flow's first datagram died with a site, beside a lag of table messages. In the first, the site took the datagram while its own messages lagged. In the second, the lag was at one of the two sites that were left. | The known issue `first-datagram-dies-with-a-site`, which has a test for each. The checker's rule for it is narrower than its trigger. |

## Why we changed nothing in the product

The first guess for 8305332 was that the repeated error is a bug. Its sender does stop once it knows that the host is back, but that news takes a heartbeat and a trip.
The first error has the same race with a host that returns just as it leaves, and that error is owed within 2 s. So the repeats only widen a forced window, by 100 ms.
Without them, one lost packet would leave a dead host's silent UDP client with no error. A host that held its datagrams back after a long pause would narrow the window, and could not close it, since nothing bounds an error's way to the client.

The other six are refusals or delays, and none is a hang or a wrong answer. The cure for 8315668 is for an ingress to run the round itself when its home is far, which changes how openings are timed. That needs a batch of its own, so we left it for after the release.
We did not widen the checker's rules to recognise these seeds either, since a wider rule could hide another bug.
