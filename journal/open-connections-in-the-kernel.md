# Open connections in the kernel

## The problem

Every packet crossed user space three times: the forwarder, the agent, and the agent again for the reply. Each hop rests under load to batch its system calls,
so a round trip was several times a plain router's, and an agent's pause was every player's pause.

## The shape: a leased cache

The protocol has many rules for times of trouble, and none for a calm open connection but "check the window". So the kernel gets only the calm case, as a cache
that user space fills and may empty at any time. No message and no rule changed, and whatever is in doubt is simply not lent.

| Question | Considered | Chosen, and why |
|---|---|---|
| Where a hold lives | Only in a BPF map, with a lock for its three writers | The file stays the truth, and the kernel has a copy of four numbers. They only move forward, so compare-and-swap needs no lock that a stopped agent could keep. |
| A frozen process | Expiry times in each entry | One deadline for the whole table, 900 ms. At 200 ms, replies would be lost in every agent restart, and nudges would then quote numbers that had gone with the old map. |
| An agent's crash | Pinning the map; systemd's descriptor store; fetching it by id | Each needs a mount, systemd or `CAP_SYS_ADMIN`. Instead the kernel may run at most 16 MB ahead of the file, and a successor allows for that. |
| Forgery | Random 64-bit hold ids | A keyed hash of tuple, hold, forwarder and host. Votes, messages and the stored table keep their sizes. Since it names the forwarder, a moved connection's first packet fails in the kernel and tells the gate its new ingress. |
| The forwarder's hook | XDP on the card | tc on the TUN device. It touches no device of the operator's, keeps the host's firewall, and ends with the process. XDP on a virtual link loses unfinished checksums, and drops what it transmits unless the peer has a program too; pings would show neither. [An XDP program came later](xdp-and-source-ports.md), as an option. |
| Source ports | One for each flow | Not at first. The pings test one 4-tuple. With a port for each flow, one broken member of an ECMP group would hang its share of the flows unnoticed. It needs [acknowledgements for each port](xdp-and-source-ports.md#source-ports). |

## What failed

- **Tunnelling joined segments.** Over veth the wrapped 64 kB packet arrives whole, and keeps its tunnel marks when unwrapped. IPv6 uploads then hung, and a host that forwarded them answered "too big".
- **Sending only those to user space.** The small packets between them overtook, and moved the window on: 506 segments of four 20 MB echoes were dropped as too old. Now a flow with full segments stays in user space until 200 ms after the last.
- **Looking for a connected socket from the uplink's hook.** That lookup runs our own socket-lookup program, which took it for direct traffic and forgot the flow. Every tunnelled datagram's reply was lost. A per-core flag now marks it.
- **A keepalive for a lent hold.** The server's answer passed in the kernel, so the gate made no copy for the client. Found by reading; the hold is taken back first.
- **The stack.** Parser, lookup and wrapping together took 520 of the 512 bytes. Two functions are kept out of line, so that they share it.

The programs use the product's own readers, window and header code. `bpf_fib_lookup` is given only to programs that declare a GPL-compatible licence, as MIT is.

## Checks

The slot protocol has a Spin model, `spec/lending.pml`: 3.4 million states with three cores, and a counter-example for each of four dropped rules. The simulator does not run the kernel path.

## Measured

One quiet run gave 1.03 times a plain router's round trip, 1.07 times its CPU, and 4.7 times the peak of user space.
Two tries to repeat it on a fresh machine printed no result within the 70 s that they were given; it simply takes longer, and printed nothing until its end.

The first run had a load average of 70. We blamed that for the user-space round trip, wrongly: the path is saturated at this rate on a quiet machine too.

| | A plain IP router | In the kernel | In user space |
|---|---|---|---|
| Median round trip at 33,000 a second (TCP), µs | 153 | 226 | 39,102, at the 26,000 that it managed |
| CPU for a round trip, both ends included, µs | 61 | 65 | 56 |
| Peak of UDP round trips a second, 4,000 flows | 123,000 | 126,000 | 34,000 |

In that run, against a plain router the median round trip was 1.48 times (the aim was 1.2) and the CPU 1.06 times (1.1).
The peak rate was 3.6 times that of user space (2). The miss has no profile. An earlier run, whose single calling thread was itself saturated, gave 1.09, 1.18 and 4.4, which shows how rough these are.

[The manual](../docs/reference/performance.md) has later runs, with a million flows, Katran and a site's loss.
