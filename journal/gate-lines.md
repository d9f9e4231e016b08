# One cache line for a packet at the gate

## The problem

In user space a packet and its ACK cost an agent 1.0 µs, against a target of 0.45, and a connection 4.2 against 3. **Both are still missed.**
A trial had kept each plain connection's numbers in a slot of 32 bytes, and took 13% off the agents. It lost those numbers in a crash, and had a fixed size.

## Where the time goes

Three agents with 150,000 connections each, in Kestrel's mix and in slow motion, on two crowded cores. It is one profile, and the run was overloaded at times.

| Part | Share, % |
|---|--:|
| The kernel: sockets, copies, fresh pages and sleeping | 39 |
| Waiting for the index and the hold | 18 |
| The gate's rules | 10 |
| Copies into frames and datagrams | 6 |
| Parsing; the MAC | 3; 4 |

`experiments/gate_lines/lines.cc` times the waiting alone, for 500,000 holds in groups of 64. Each figure is the median of 3,000 passes, and there were two runs.

| Layout | ns a packet |
|---|--:|
| Today's: an index entry, and a hold of two lines | 57, 63 |
| The same, with loads in place of prefetches | 55, 59 |
| The index on huge pages | 54, 59 |
| The holds on huge pages too | 52, 55 |
| The index, and a hold of one line | 40, 42 |
| A slot with no index | 24, 32 |
| That on huge pages | 22, 23 |

We had blamed the page tables, since the profile's samples fall on the prefetches. But a line costs about 19 ns on either kind of page, so only fewer lines help.
A slot saves 35 ns of a packet's 500. With the rules that it skips, that agrees with the trial's 13%. Even with no waiting and no rules, a packet and its ACK would cost 0.7 µs, so the target needs fewer crossings of the kernel as well.

## Options

| Option | Verdict |
|---|---|
| Slots in the agent's heap, lent as holds are to the kernel | Not built. A crash would lose every busy connection's numbers, and nudges and resets need those to be in time. That ranks above 5% of the product's CPU. The slots also add about 50 bytes a connection. |
| Slots in the table's file | The right form of it, and not built for lack of time. They then outlast a crash and a handover. It needs a new table format, storage that is reserved as the slots grow, and a slot that is valid after any store. |
| A hold of 64 bytes for IPv4, and a smaller one once it has closed | Not built. It saves 17 ns a packet and 65 bytes or more a connection, and needs the same new format. Do it with the last. |
| The ingress without a parsed packet | Not built. The trial gave the forwarders 2.5%, for a second parser. |
| Compare a hold's ISNs only at a SYN | Kept. `Hold::isns` had 1.1 to 1.9% of an agent's samples, and no other packet can change them. It was not timed apart. |
