# What an agent costs

## The problem

Agents took 37% of the product's CPU in Kestrel's mix, and 325 bytes a connection. On a 2.1 GHz Xeon a packet and its ACK cost 0.56 µs against a roofline of 0.14, and a connection 5.8 µs against 0.8. The targets were 0.30 µs, 2.5 µs and about 200 bytes.
**None of the three was shown to be met.** The mix costs about a quarter less, and the heap is 42% smaller.

Unless said, the figures are of Kestrel's mix with 360,000 connections, six agents and `batch_ms = 3`, on four nearly full cores of a shared EPYC virtual machine. Each is one run, and the machine's speed drifts by 15%.
So the table gives the agents' CPU as a share of the unchanged forwarders' in the same run, and the samples of the changed code in 4 s at 2,000 a second.

## What each change gains

| Change | Agents ÷ forwarders | Samples, before and after | Heap of six agents, MB |
|---|--:|---|--:|
| Before | 0.54 | 5,832 in all | 118 |
| [Young clients' timers in the hold](late-connections.md), with no B-tree and no scan | 0.47, 0.46 | 850 to about 50 | 117, 114 |
| An index of eight bytes a hold | | Loading: 725 to 406. Erasing: 83 to 17. | 72 |
| The sweep reads one byte a hold | | 106 to about 50 | |
| An opening misses the cache three times less, and is parsed once | | 156 to 47 | |
| The last three together | 0.42 | 3,566 in all | 68 |

On 32 cores of their own, with 600,000 connections, twelve agents and the default rests, the last three took the agents from 42.3, 39.8 and 36.4 core-seconds to 38.3, 33.4 and 34.5, and from 706 to 616 MB.
The fabric's `p999` was 8, 7 and 30 ms before, and 65, 7 and 7 after. The run of 65 ms waited 153 s for its virtual processors.

**The index** repeated each tuple, in 4,096 arrays, so a packet loaded an array's address, an entry and the hold. The hold has the tuple anyway. An entry is now 32 bits of the hash and a record's number, in 256 arrays whose addresses stay in the cache.
Entries are sorted by shard and hash. So a shard can still be listed, and growing or erasing reads no hold. IPv6 costs no more than IPv4, where its entry had 41 bytes.

**The sweep** needs no word from the packets. A TCP hold outlasts its last packet by 20 s, so a visit every 15 s still finds its exact end. UDP holds are visited every second as before, and so are all holds if a service has address affinity.

**An opening** kept its `Admit`'s name in a table of 1 MB, and now keeps it in a ring by the hold's id. The SYNs that await an answer are in a hash map. Two B-trees remain, for deaf servers and for guards, and both are empty in a calm.

UDP's state has names of its own now. They lie where 0.4.0 kept those values, so the table's format is still 1.

## What did not work

| Trial | Result |
|---|---|
| Prefetch each hold twelve packets ahead, between the packets' work | Loading went from 725 samples to about 1,400. We had expected the work to hide the wait. But a prefetch holds the processor up until its page is found, and only prefetches that stand together overlap. |
| The route names the hold's record | Not built. A server's packet has no route, and needs the index all the same. The default `max_flows` would also leave only nine bits to tell a record's holds apart, and the gate's check of a stale route rests on those. |
| A hold of 64 bytes for IPv4 | Not built. It would save 65 bytes a connection. Its fields add up to 70, so times must shrink to 16 bits, the client's timer loses its place, and a kept table needs a migration that survives a crash at any instruction. |
| Huge pages for the holds | With bare packets the agents took 1.08 times the forwarders' CPU in two runs, against 1.14 and 1.09. Making one such page of a table in use stalls it for up to 13 ms. Not kept. |

## What is left

| Load, with the passes' cost | Before, cores | After | Share in the kernel |
|---|--:|--:|--:|
| 468,000 packets and ACKs a second | 0.43 | 0.43, 0.41 | 40% |
| 27,000 connections a second | 0.41 | 0.40, 0.37 | 40% |

The unchanged relay took 4 to 20% more in the later runs, so the true gains are nearer a tenth and a fifth. The profile is flat by now. With bare packets, loading the index and the hold is 15%, or 60 ns a packet, and no other function has over 4%.
The kernel's share is mostly for passes: two reads, three writes and a sleep each. With the default rests an agent of 20,000 connections woke 2,200 times a second and took 0.11 cores, as much as one of 60,000 did with `batch_ms = 3`. Fewer passes are therefore worth more than anything left in the gate.

A connection now takes 200 bytes of holds, since each hold outlives its connection by 20 s, and about 25 of index. By calculation, a host of 300,000 has about 255 in all. Only the smaller hold can reach 200.
