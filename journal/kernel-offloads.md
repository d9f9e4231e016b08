# Bulk TCP through TUN devices: offloads

One host sent its players about 1 Gbit/s and took in 1.3, with its agent's core full. The figures here are from
`bench/bulk` in the lab, all on four cores of a busy virtual machine, three runs of each in turn.

## Where the time went

`perf record -g bench/bulk`, with each of the agent's samples put under the system call that it was in:

| Share of the agent's core | To the server | To the players |
|---|---|---|
| Reading and writing the TUN device | 59% | 29% |
| The raw socket | 9% | 32% |
| The lab's bridge and router, which run inside that call | 11% | 32% |
| Its own code, and the tunnel's socket | 21% | 6% |

No function of the kernel stood out. The cost is one trip through its whole stack for each segment.

## Batching the system calls does not help

I expected io_uring to be the answer for small packets. A small program passed 128-byte UDP packets of 32 flows
through a TUN device, 32 at a time, on one core. In ns for a packet, three runs:

| | One call each | In a batch |
|---|---|---|
| Write to the device | 2,220 (`writev`: 2,210 to 2,380) | io_uring: 2,290 to 2,330 |
| The same with `IFF_NAPI` | 3,220 to 3,260 | io_uring: 3,360 to 3,400 |
| Read from it | 590 to 620 | io_uring: 740 to 750 |
| Send on a raw socket | 3,340 to 3,380 | `sendmmsg`: 3,170 to 3,260 |

An empty system call costs 200 ns, so there is little to save, and io_uring spends more than that. `sendmmsg` saves 4% and
needs a queue and a copy. None was kept.

## Fewer trips through the stack

With `IFF_VNET_HDR`, the device passes up to 64 KiB of one TCP stream in a call. `TunDevice` cuts what it reads into the
segments that a wire carries, and joins what it is given. So the gate sees every segment, the state machines did not
change, and the forwarder and the lab gain from the same code.

- The kernel does not check a joined packet's checksum. So each segment's is checked first, and a damaged one goes alone.
- Only segments that follow each other directly are joined. That keeps the order of all packets and needs no table of
  flows, but it gains less when many streams are mixed.
- A segment waits only until the end of the loop's pass. UDP, bare ACKs and a lone pushed segment are written at once.
- `ArrivalBound` counts places in the kernel's queue, so it is now told of reads, and not of packets.
- A kept device keeps its offloads, and version 0.1.0 would pass on its unfinished packets. Having a stopping agent turn them off served only a return to that version, so the changelog says to delete the device instead.

## The way out

A raw socket takes nothing larger than the link's MTU, so it stays the limit for replies.

| Option | Verdict |
|---|---|
| The raw socket | The default: it works on any host. |
| Write the joined replies back to the device, and let the kernel forward them | Five times as fast. It needs forwarding on, and a firewall that drops forwarded packets (Docker sets one up) would lose every reply in silence. So it is a setting, `forward_replies`. |
| A packet socket, which takes long packets | Not built. It would need its own copy of the host's routes and neighbours, and would pass by its firewall. |

## What went wrong: a deeper queue

The first version passed every test and made games worse. The device's queue holds 8,192 packets, however long they are.
With 64 CUBIC streams, a UDP flow beside them had round trips of up to 330 to 480 ms, where it had had about 200. The machine's
default, BBR, had hidden that, so the benchmark now uses CUBIC and has such a bystander.

Now a device that has given 16,384 segments without emptying sheds the ends of long packets, and never a short packet.
One run of each, with 64 streams:

| Shedding begins, and is whole, at | Mbit/s in, out | The bystander's worst, ms |
|---|---|---|
| Never | 1,023, 716 | 397, 385 |
| 8,192 and 16,384 | 743, 532 | 55, 75 |
| The same, cutting some packets to one segment | 807, 567 | 55, 74 |
| 8,192 and 73,728 | 901, 593 | 150, 91 |
| 16,384 and 32,768, cutting some packets to one segment | 923, 598 | 45, 95 |

How the segments are chosen matters little, so the simpler way was kept. A short queue costs throughput: each stream's
window is then small, and so are its bursts.

## The result

"Before" is the old nodes in the new lab, whose own devices have offloads too. In the old lab they reached 1,221 to 1,397 Mbit/s in and 919 to 1,065 out.

| | Before | Now | With `forward_replies` |
|---|---|---|---|
| 4 streams to the server, Mbit/s | 1,346 to 1,371 | 2,966 to 3,257 | 2,799 to 2,948 |
| The agent's CPU for a packet, µs | 5.8 to 5.9 | 1.6 to 1.8 | 1.7 to 1.9 |
| 4 streams to the players, Mbit/s | 997 to 1,048 | 1,078 to 1,159 | 5,415 to 5,939 |
| The agent's CPU for a packet, µs | 9.6 to 10.1 | 8.4 to 9.1 | 1.6 to 1.7 |
| The bystander's worst round trip, ms | 75 to 107 | 11 to 22 | 9 to 14 |
| 64 streams to the server, Mbit/s | 736 to 906 | 890 to 1,030 | 975 to 1,139 |
| 64 streams to the players, Mbit/s | 612 to 648 | 556 to 610 | 1,879 to 2,179 |
| The bystander's worst round trip, ms | 181 to 296 | 54 to 130 | 42 to 143 |
| Small UDP packets: CPU for each, µs | 7.5 to 8.1 | 7.4 to 8.4 | 7.4 to 8.2 |

With `--bgp`, where the forwarder has a TUN device too, 4 streams to the server went from between 1,121 and 1,309 Mbit/s to between 3,162 and 3,979.
There a small packet cost the agent 8.3 to 9.0 µs, against 7.3 to 8.0 before. Four more pairs of runs, with no streams first, gave 7.4 to 7.9 against 7.8 to 8.5, so that is noise.

What limits each now, as shares of the agent's time:

| | The limit | |
|---|---|---|
| To the server | The lab's one thread, which wraps each segment for its forwarders | The agent uses half of its core. |
| To the players | The raw socket | 35%, and 40% for the lab's network inside it. |
| The same, with `forward_replies` | The agent's core | Writing 41%, reading 15%, its own code 36%: over half of that is checksums and copies. |
| Small packets | One trip through the stack for each | Writing to the device, and so waking the server, 22%; the raw socket 19%, and the lab inside it 31%; reading 7%; its own code 12%. |

## The gate's own cost

`perf record -g build/flowfabric-bench wire --only agent_pps_bundled`, at 250,000 flows: the kernel has about 60% of the agent's busy time,
most of it to take datagrams in. The gate has 22%, or about 140 ns a packet. Half of that is the wait while it prefetches the index
and the hold, and most of the wait is at the first touch of the hold's page: the table is a file with small pages. Each packet is parsed and hashed twice,
once to prefetch, but the second time is 2%. Nothing was changed.
