# A UDP flow that is cut off gets no error

## The problem

A site with no majority ended a UDP flow once its datagrams had come there for a second. An ICMP error names only the tuple, so it also ends a flow that is being served on the other side, or the tuple's next one.
IPv4 ids, flow labels, fingerprints of late copies and a quarantine at the gate each narrowed that guess. Each left two runs that look the same, and nine expected failures showed wrong resets.
The quarantine also made sparse flows late after one site's loss, which is the fabric's main case.

## The options

| Option | Result |
|---|---|
| Narrow the guess once more | Rejected. Neither side sees all of a flow's packets, so some pair of runs always remains ([forced-resets.md](forced-resets.md)). |
| Send no error on the proof *cut* | Chosen. All nine scripts pass. A flow that is cut off waits, where it used to hear an error within 2 s. Most UDP game stacks ignore that error anyway. |
| Do the same for TCP | Rejected. A RST names one connection, and a TCP client that is not told hangs for minutes. |

Errors for *dead* and *gone* stay.

A startup forwarder had a stay of its own: with a quorum of sites in sight, it left a long-silent host out of the denials that a refusal needs. I kept that at first, as its stand-in for *dead*.
Two `long` runs of the simulator then showed it ending the flows of a live host behind a cut, so it is gone too. While no forwarder is registered, one silent host now makes every new UDP flow wait for etcd.

A flow that had waited for over 2 s was at first refused at the split's end, since its round had no time left. It now begins anew from its latest datagram.

## TCP's pauses

Any pause of 250 ms in which a client has read more bytes now begins its stay anew, unless its IPv4 ids ran on. That replaces two narrower rules, one for skipped ids and one for a pause that was four times the client's usual gap.
By itself it made 8 and 11 resets late in two runs of the drill `partition`, whose clients write no ids.

The cause was the same as that of an older failure by chance, in which one reset of that drill came 35 ms late. It did not show in 20 runs of 0.4.0 as written, and showed in 1 of 12 at four times the load.
That client had paused until 725 ms into the split. Beginning its stay anew also made it a *newcomer*, which must stay for 1,250 ms in place of 950, so its reset came at 2,021 ms. The probe 625 ms after the pause gave it away, since only a newcomer is probed then.
My first guess, a probe that the client had ignored, was wrong.

A pause is no evidence that the client has come from elsewhere, so it now keeps a client's residence unless its ids have skipped. Eight runs at four times the load then had 0 to 4 late resets, all of the known kind, where 0.4.0 had 1 to 7.
A client with no ids that reads after a pause, about a second into the split, is still late. The judges count it under the known issue of the quiet client: 3 of 1,500 simulated `cut` runs had one.

A stack that answers no probe used to hang, since each pause between its resends began its stay anew. The same bytes, resent after 950 ms or more, now carry the stay through that pause.
Counting any two sightings of the same bytes a second apart was not built. It would overrule real signs of absence in between, such as an answer that went elsewhere.

## Flows that open in a short isolation

A site was cut off for 1.4 s. A client began a new flow there on a port that its host still held, the router moved it, and the other sites ended it at the verdict, when it had been out of reach for under half a second.
That was not forced: the repair came before the error was due. An error for a flow that had come to another site left at the verdict, 1.15 s in, while that for a silent flow waited.

| When such an error leaves | Isolations that end no UDP flow | Margin to the deadline after a real loss |
|---|---|---|
| At the verdict | up to 1.1 s | about 750 ms |
| When the router has had its time, 1,525 ms (chosen) | up to 1.45 s | 410 ms in the drill `udp-without-marks` |
| At the last moment | up to about 1.7 s | about 220 ms |

The last would put every UDP error of a lost site close to its deadline, for 250 ms more of a window that cannot be closed. Beyond it the site looks dead, which is the forced case. If the cases are too many to end in time from 1,525 ms, they begin earlier.

## The end of a split in three

A model-labelled review found flows that had waited out such a split, and got an error 76 ms after its repair, in 16 of about 550 runs. The first two sides to hear each other were a majority against the third.
Holding back the verdict itself would also delay every TCP reset after a quorum's return, and those resets are allowed. So only a UDP error waits, until the quorum has stood for 600 ms. The review's 1,200 scripts then had no reset.

## Results

In 1,500 simulated runs each of `cut`, `one-fault` and `overlap`, no reset was wrong. Of 1,200 `cut` runs, 14 had a late reset, where 0.4.0 had 21.

The independent check then met steady TCP clients that were reset late in a split, on links with 0.2% loss and 2% repeats. Either of the two does it alone. It is older than this change: that drill had 15 violations in each of two runs of 0.4.0, and has 6 to 9 now.
A lost segment looks like one that went to the other side, so it is listed as a known issue.
