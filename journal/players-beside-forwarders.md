# Players beside their forwarders

## The problem

The virtual machines' network is clean only under about 25,000 datagrams a second and 0.7 Gbit/s a machine. Every player's packet crossed it,
and every agent sent to every gateway, so the lab's own datagrams grew as the square of the machines.

## Options

| For displaced players, on 180 machines | Datagrams a second from one machine (calculated) | |
|---|--:|---|
| Straight to each of 300 forwarders, every 4 ms | 75,000 | The first prototype. |
| Through the machine of the same rank in each site | 7,500 | Two crossings, and load on the machines that are busiest just then. |
| All of one machine's players to one site | 7,500 | One forwarder would get a whole lane's moved flows: a different test. |
| **To each machine's gateway, every 12.6 ms** | 12,000 | Chosen. Those machines' nodes are dead, so they have the room. |

Waiting 12.6 ms would be charged to the fabric, which has about 70 ms to spare on Kestrel's longest link. But a packet spends 4 to 25 ms on its player's link anyway. So it is routed
as it enters that link, travels with the time at which it is due, and waits out the rest on the other machine. Replies do the same, from the gateway
beside their agent. They travel decoded, as 88 bytes. The lab's threads no longer need a batch of their own.

With 3 million connections on 12 machines, where the wait is 2 ms, 132 million packets were carried: 99% on time, 99.9% within 9 ms, and 780 lost.
That run, at 250,000 connections a machine, reached 39,000 datagrams and 1 Gbit/s; one with 150,000 reached 21,000 and 0.6, and lost none. It has not run on more than 13 real machines.

## What we found on the way

- The limits of a void run were applied to the sum of all machines. Eight of 180 could have been behind throughout, and the product blamed. Each is now held to them alone.
- One stalled machine held up the game servers' reports to all others, and a client that had heard nothing 300 ms after its end was judged without them.
- We expected the lab's CPU to fall with its datagrams. It did not: 4.0 cores for a million connections, against the prototype's 3.8 on other machines. The profile is flat, and led by cache misses (no function over 5%).
