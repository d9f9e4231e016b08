# Stalls that moved routes and multiplied work

**Problem.** Fifty crowded virtual machines collapsed with no fault ([kestrel-whole.md](kestrel-whole.md)). A forwarder that had stalled lowered its route, the router hashed its site anew, and that stalled others.
The floor for a stall's cost is nothing: its packets and letters wait in a socket, and are read later.

**The measure.** `tests/sim/cluster/stalled_columns_test.cc` has six sites, twelve columns and 720 busy players. In 13 s, 30 stalls of 100 to 600 ms each strike a column. It freezes, or its network is held back or late, one way or both.
The simulator has no limit on CPU, so it counts the work and cannot show the collapse itself. Each figure is from one seed.

## Routes

| Routes lowered in 30 stalls | Frozen | Network held | Inward only | Outward only |
|---|--:|--:|--:|--:|
| Before | 102 | 91 | 55 | 105 |
| After | 0 | 0 | 0 | 0 |

There were five causes. The first three were mended in one step, so their gains were not measured apart.

1. **A forwarder believed the suspicion that its own stall had caused.** It now waits 510 ms. Monitors already waited for the verdict. The price is that a forwarder that hears and cannot send keeps its route for about 710 ms, where it was 200. For that long nothing tells it from one whose datagrams are late.
2. **Other sites had missed a site whose monitors had all paused.** After a gap in its views a forwarder now gives them a round trip. A cut with no such gap is as prompt as before.
3. **A monitor whose own network was late accused everybody,** and a third of its site believed it. A view already says which of the reader's beats its monitor has read, so a node now changes to a monitor that has read two more.
4. **Pings that time the links took lanes and waited in inboxes.** In the logs of the last whole run that we read, the lowerings under load lasted 1.0 to 1.5 s, which is this rule's time, and not a suspicion's. By reading, a slow home makes its ingresses run rounds themselves, and then relays their pings to every site. Pings now go alone and directly.
5. **A held network's echoes made every link seem 600 ms long** for a moment. That must now last.

Our first rule let a deaf forwarder wait until a player's packet showed that somebody suffered. That missed the deadline of an existing test, so it now waits only if its players fell silent together with its peers.

## Work

| With frozen columns | Datagrams | Relayed | Local lookups | Wide lookups | Shards copied |
|---|--:|--:|--:|--:|--:|
| A calm | 480,000 | 10,700 | 192 | 0 | 0 |
| Before | 686,000 | 68,700 | 2,002 | 1,484 | 636 |
| Routes stay | 673,000 | 63,200 | 1,153 | 1,434 | 636 |
| A home refreshes only if it has lost letters | 671,000 | 56,400 | 1,104 | 1,876 | 0 |
| An ingress tunnels a suspect host's UDP with no lookup for 400 ms | 655,000 | 51,400 | 1,047 | 1,014 | 0 |
| The homes wait as long | 628,000 | 32,900 | 1,057 | 353 | 0 |

The fourth row also has that day's unrelated changes to lookups. A stall drops no cached route.

**Tried and taken back: TCP's first probes after 400 ms.** Probes fell from 1,239 to 39. But if a host died and its ingress 600 ms later, no home had the clients' numbers, and a test of that failed. So a stall still costs about one probe for each of the host's TCP clients.

**Left as they are.** Each stall makes every home deposit about three times, with a scan of its table. Views rise by half, and double if the network is held. Neither sends more datagrams with more players at this size.
A network that reorders by hundreds of milliseconds counts as lossy. When that struck a site's three monitors within seconds, the site lowered its routes.

## The routers

A drill's router never notices a stall that no event has caused, so the collapse was the product's own. For a scripted pause it leaves the forwarder however short that is, which is harsher than a real one, and we kept that.
A real router is harsher in the first case: the keeper withdraws a frozen process's route after 250 ms, and BFD a frozen machine's after 150. Neither can tell a stall from a death, so crowded machines still need resilient ECMP or a slower BFD.
The keeper, and the thread that announces for several forwarders, no longer count a stall that they shared.

**One real death.** In a drill with 121,000 of Kestrel's connections, one of a site's three forwarders crashed. In 5 s the site's 20,000 connections made 12,600 local lookups, and 3,700 wide ones, most likely for the dead home's shards. Nobody was refused or reset, and three were late, on four full cores.
The same drill with 300,000 overloaded those cores before the crash, and was void. In the simulator a death with two stalls on top lowers no second route. A forwarder that the rehash silences for over 700 ms would still lower its own.

## A busy host's return to its kernel

A host got 100,000 to 180,000 packets a second, on the core that its agent shared with its server, and the agent paused for 400 ms. We had blamed pongs that waited in the socket, and planned a socket for them.
A trace showed the host suspect every 400 ms instead. One `recvmmsg` can return 64 runs of joined datagrams, which is 4 MB of bundles, and the agent sent no heartbeat until it had delivered them all.

| 4 to 6 s after the pause | Share in the host's kernel, each run |
|---|---|
| Before | 0.70, 0.73, 0.73, 0.75, 0.79 |
| A batch is broken off after 10 ms | 0.90, 1.00 |
| And an overloaded node says so without waiting for a ping | 0.95, 0.96 |

The second change closes gaps of 10 to 100 ms, about twice a second, in which the trace showed the path as broken. Its gain is within the noise of these runs, on a machine whose other cores were full.
The aim of 99% within a second is missed: the socket holds up to 2 s of the agent's work, and that is delivered first.

A socket for heartbeats was not built. A card joins datagrams of different channels, so some would overtake players' packets or leave false gaps in the sequence numbers. What a node receives therefore still waits behind packets.
