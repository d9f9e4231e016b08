# Serving before etcd answers

## The problem

A forwarder's id is the revision of its registration, so a restarted one could say nothing until etcd had a leader. Its packets sat in
[a waiting room](every-forwarder.md). But a router takes as long to notice a restart as a death, and goes on sending.

- `rebuild-held-up` restarts a forwarder 1 s after a site's death, which may have taken etcd's leader. It failed in CI with one connection 1.3 s late.
  On two cores it failed 6 runs of 72.
- Of the 926 late connections that [the last check](independent-check.md#the-check-of-020) found with one harmful fault, 919 came from killing every forwarder in an election.

## The options

| Option | Why not, or why |
|---|---|
| Keep the membership and the id on disk | A crashed forwarder "returns with no state". |
| A random id until the real one comes | No peer could ever retire it, and each would use up one of an agent's replay marks for good. |
| A whole `Forwarder` under the predecessor's id, which never votes | Its rounds and lookups count from 1, as the predecessor's did, so a late grant could win the wrong round. Its beats would hide the crash from the backstop and the deputy. |
| Only pass packets on to a live forwarder | Needs nothing from etcd, but is no help when all were killed. |
| Only read a stale membership, and recall routes | Helps then, but not with all of etcd down. |
| **A caretaker that does both, and nothing else** | Chosen. It sends only packets and hints, which the gate checks, so none of the ten rules changes. |

The others were not built. The caretaker needs three things that a new process lacks:

- **An id.** Monitors go on sending views to a silent forwarder, and each datagram names its receiver. So does a read of etcd that asks for no leader.
- **Sequence numbers** above the predecessor's. They come from the wall clock, the product's only use of it. If it has stepped back since an earlier
  caretaker, the datagrams are dropped as replays, which costs time. A replayed datagram could hand a caretaker a live node's id, whose own
  numbers it would outdate for good. So such numbers count only from that id's address.
- **A bound on a packet's age** (rule 2). It quotes the monitor's own clock, as last heard.

## Results

`all-forwarders-killed` with one more condition, 12 seeds each, on machines of eight cores.

| Beside it | Runs that held, before | After | Late connections, before | After | Refused, before | After |
|---|--:|--:|--:|--:|--:|--:|
| etcd's leader dies 100 ms earlier | 0 | 12 | 13,490 | 0 | 1,824 | 1,403 |
| A site's membership lags by 1.5 s | 0 | 12 | 123 | 0 | 840 | 794 |
| Kestrel's links, and a restart of 300 ms | 11 | 12 | 1 | 0 | 506 | 447 |
| Only one forwarder restarts, with all of etcd down | 12 | 12 | 0 | 0 | 54 | 0 |

`rebuild-held-up` held 72 runs of 72 on two cores. The last row is from the first form, below.

**The cost.** With a healthy etcd the caretaker's work comes on top of the forwarder's. In the plain drill the mean of each run's p99 of added delay went from 618 to 687 ms (24 runs each).
On two cores, 2.5 attempts a run were refused where 0.4 had been (96 runs each). Every one of those runs held.

## Wrong turns

- *A monitor that speaks is a good place to send packets.* One that has just started has not adopted the fabric's clock, and took every
  packet for hours old once it had. The first form left 257 attempts unanswered in the first row. Such a monitor is now passed over, and a SYN that is half-way to its deadline stays.
- *The first id that it hears will do.* The others can retire the predecessor before the caretaker knows of its own registration. It now takes the highest.
- *A report from another site shows that a forwarder lives there.* On a long link it can be a dead one's last. Other sites count only after 200 ms.
- *The forwarder may always go on from the caretaker's numbers.* Then one wrong wall clock silenced the next caretaker. It does so only if the caretaker spoke under its id.

## New UDP flows

A caretaker at first refused only SYNs, so a new UDP flow waited for the registration, however long that took.

| Option | Why not, or why |
|---|---|
| Refuse whatever the recalled routes lack | A lost page, or a flow that opens elsewhere meanwhile, and the error ends a live flow. |
| Give up on a silent host after a while | With no forwarder there is no verdict, and no bypass of a cut link. |
| **Ask every host, with [a bar](bars.md)** | Chosen. It is what an ingress does when too few homes answer, and needs no new message. |

The caretaker's membership may lack the very host that has the flow. So the question names its revision, and a host that knows a newer one does not answer.

That left flows whose first try died with the forwarders, and whose second was handed over too old for a round. The new forwarder began their wait afresh.
Until its first view it now counts from the packet's arrival. That also refuses about a dozen flows in a simulated run whose next try would have opened.

`long/udp-in-an-election`, five seeds each, before and after:

| etcd | Runs that held | Answered late, in all | Slowest answer | Refused in a run |
|---|---|---|---|---|
| Its leader dies | 0, 5 | 128, 0 | 2.24 s, 1.88 s | 17 to 128, 192 to 233 |
| Three members of five are down for 3.5 s | 0, 5 | 2,029, 0 | 5.09 s, 1.69 s | 13 to 26, 530 to 820 |

A simulated sweep had elections of 0 to 8 s, and clients that send every 50 ms or every second. Late answers, before and after:

| Beside the election | Sites 40 ms apart | 160 ms |
|---|---|---|
| Nothing | 705, 0 | 845, 9 (up to 2.17 s) |
| A site's membership lags by 1.5 s | 864, 0 | 977, 35 (up to 2.30 s) |
| A dark site | 956, 952 | 1,028, 1,057 |

## A lagging site's hosts were taken for dead

That sweep also reset a live flow, and so did the code before it: in 27 of 120 scripted runs that killed every forwarder while a site's membership lagged by 1.2 to 3 s.
That site's forwarders stayed caretakers, and its hosts beat to the others' old ids. Only their answers to lookups put the verdict off. Random seeds cannot show this, since a site with no forwarder is an excused outage.

Such a host now also beats to the last three forwarders that it has heard from and its membership lacks. None of the 120 then had a reset. Five drills of it, with clients that send every second, had none before or after.

## What is left

With every forwarder killed *and* no member of etcd running, nobody knows the hosts' addresses, and nothing is served. While etcd has no leader, new connections
are refused if no registered forwarder is left. If a listed host is silent too, as in a dark site, a new UDP flow still waits for the registration.
