# Ten of 20,000 seeds broke a promise with no known issue to blame

Seeds 94000001 to 94020000 ran at d7c37c6e. None gave a second server. These ten are now traced, as are the finds of 3,000 more seeds of 0.5.1, from 101000001.

| Seeds | Breach | Cause | State |
|---|---|---|---|
| 94006105, 94016382, 94017894 | A wrong reset | The host had no exit. | [Fixed](any-exit.md). |
| 94007536, 94010236, 101000259 | A late reset | The same. | Their players go on. |
| 94019106 | A wrong reset | The host's site had no forwarder and no news from etcd, so the host dropped the datagrams of a new site. The path was out for 4.7 s. | The reset is right. The judge knows that ground, until etcd or an older site's forwarder could have told the host. |
| 94001301, 101000498 | A refusal in the calm | A forwarder took over from its startup forwarder within a millisecond, and repeated its sequence numbers. Each peer dropped one message as a replay, here a `Place`. The first guess had been the arbiter. | Fixed. A `Place` that the network loses is still not resent if the ingress runs the round itself. |
| 94001679 | A datagram to an empty address | A startup forwarder asked a host's kernel at an address that it did not know. | Fixed. |
| 94002172 | A refusal in the calm | Floods had filled a host's room for unconfirmed connections. | The known issue of small tables after a flood. |
| 94003650 | A refusal in the calm | Two sites of one panel lost their seats, and the rebuild waited for a dead host. | The known issue of two sites of a panel. |
| 101000945 | A wrong reset | With etcd down, a startup forwarder never learnt the route of a live host's client, and reset it for its resends. | As 101007576 below. |
| 101000363 | A reset after 2.55 s | A connection opened as a split began, and its client paused twice for about 500 ms. | It looks like the known issue of quiet clients in a split, which the judge did not recognise. |

In 32 of those 3,000 runs, overlapping faults made an answer or a reset take 2 to 4.4 s, which no promise covers. Each had a split, and the first late connection of each was a UDP flow.
Such a flow waits for the split to end, and the judge excuses that only where it is the one fault. These were sorted by their faults, and not followed packet by packet.

## After the fixes

5,200 fresh seeds from 101003001 ran with these fixes, the last 2,200 also with the new rule for a UDP flow's end. So did 149 seeds that draw source checks. None gave a second server or a hang.
A core does about 60 seeds a minute. Seven runs met the two limits that end a live connection in a split, and two had a finding with no label:

| Seed | Breach | Cause | State |
|---|---|---|---|
| 101007576 | A wrong reset | A startup forwarder that had no route for a client reset it, with no host having been asked. | The seed holds once it asks every host first. |
| 101005146 | A late reset | A reply that was resent reached the client in a split, during a pause in its sending. | It looks like the known issue of quiet clients in a split. |
