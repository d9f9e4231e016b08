# Datagrams lost as a forwarder stops or starts

`test_a_forwarder_that_is_told_to_stop_loses_no_datagram` failed now and then: in 15 of 480 restarts. We first blamed only the return to the new process.
A model-labelled review of 0.3.0 traced three causes, and a model-labelled tester found the fourth.

| Cause | Fix | Test |
|---|---|---|
| The first program that is attached to a device gives it a clsact qdisc. Linux drops what is routed to the device for that half millisecond. | The qdisc is added before the route. | `kernel.start` |
| For 200 ms after a forwarder has exited, others still send moved packets by way of it. The ingress had a copy, and dropped it as passed on, uncounted. | A packet whose answer is overdue is taken back. And no relay is chosen that is draining, if its site has another. | `MovedPackets.NoDatagramIsLostWithARelay...`, `MovedPackets.NoneGoesByAForwarder...` |
| A new forwarder dated packets by a new clock until its first heartbeat. They seemed as old as the fabric, and were dropped as `too_old`. | It takes the startup forwarder's clock. | `StartupForwarderTest.HandsOverTheFabricsClock` |
| Fragments went on to the exited forwarder to be joined. | They skip a draining home, unless all are. | `OrderlyStop.NoFragmentGoes...` |

With the first three fixes, 0 of 480 restarts lost any.

**Cost.** A datagram that is taken back may arrive twice. A drained forwarder's share of fragments is joined in another site.

**Left, by reading.** A relay that crashes, or that stops as its site's only forwarder, can still lose a datagram that follows, within a round trip, one that got through.

## Lost at a start

`kernel.start` failed once in a whole run of the tests. With eight labs at once it failed 2 of 12 runs, and 1 of 12 at 458836c. With fourteen, 10 of 28 runs lost datagrams.
In eight of those ten the loss was one block of 27 to 93 in a row, some 20 to 60 ms after the first had got through, and the starting forwarder counted no drop of its own. The other two were scattered.

It still passed packets under its predecessor's id after its monitors had read of the new seating, and they dropped that id's datagrams as `retired_sender`.
A monitor now takes such a datagram if it has a startup forwarder's number, comes from a registered forwarder's address, and holds nothing but passed packets.
It is not checked against a replay window, since its number would outdate the successor's own. Its packets are dated, so a replay can double them for 850 ms at most. Test: `PassedOnTest`.

With fourteen labs no run then lost a block. One of the fourteen lost scattered datagrams.

## Scattered losses

With three labs on three cores, 14 of 24 runs lost datagrams. With the two changes below, 0 of 24 did.

| Cause | Runs | Change |
|---|--:|---|
| The test's echo server overflowed its socket, which held 256 datagrams. A forwarder that starts delivers its backlog at once. Where no node counted a drop, the loss equalled the hosts' `UdpRcvbufErrors`. | 14 | The server asks for a larger buffer. The test's demand is the same. |
| The device's first packets count as old as the device, which was made before a slow load of a BPF program. They ran out of time on their way, as `too_old`. | 1 | The program is loaded first, at no cost. No test shows this alone. |

**Left.** A TUN device does not say how long its queue is, so its packets count as old as the last time that it was empty. With five labs on three cores a forwarder took 1.1 s to empty it, and dropped the last 250 ms of that as too old. No cure was built.
