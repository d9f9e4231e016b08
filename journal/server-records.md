# A hold names its server

A dozen bugs had one cause. The kernel guessed each packet's server from its port's present target, and from a note that could be evicted, or outlive the connection. [The kernel path](../docs/internals/kernel-path.md#a-connections-server) describes what replaced that. Each bug has an entry of its own.

## Choices

| Question | Choice | Why |
|---|---|---|
| Where does a hold name its server? | In the six spare bits of `backend`. | A number need be unique only within its port. An array beside the holds would have changed the table's size. |
| How does the kernel learn it? | The agent writes the note before each packet that it delivers. With no note, a lent hold's packet is left to the agent. | Neither a lent hold nor a packet in the TUN device has room for a target. |
| What tells one container from the next? | Its device on the host, found through the bridge's table, and its hardware address. | Docker may make the hardware address from the IP address. A device's deletion is also known at once. |
| Does another owner's claim of the same target end the first? | No. | One process may serve many matches at one socket, with a claim for each. |
| Does a restarted container keep its UDP players? | Only at a `backend.target`. | Elsewhere it may be the next match, and a second server is worse than an error. |

Gone are the kernel's targets by port, its maps of vanished targets and stranded flows, the listing of kept flows, and the 17 s after which a flow moved on to the next server.

## The format

The table's format is 2. A table of format 1 opens as it is, since those bits are 0 there. The first start gives its holds their servers from `port-targets` and `flow-targets`, and then removes those files. 0.5.0 refuses the new table.
`tests/node/older_targets_test.cc` converts files that 0.5.0 wrote. In the run that made them, the real agent was then upgraded and killed, and all nine connections stayed with their four servers.

## Cost

Instructions that the verifier processes. Debian's 6.1.197 ran in an emulated machine, and only loaded the programs. Its limit is a million.

| Program | 6.1, before | 6.1, after |
|---|--:|--:|
| `arriving` | 44,948 | 42,619 |
| `leaving` | 17,350 | 24,637 |
| `from_agent` | 15,401 | 14,022 |
| `delivering` | 9,512 | 10,108 |

A host with no target pays one more lookup in the kernel for a datagram that is not routine. A host with targets pays one or two system calls for each packet that passes the agent, and one to netfilter for each new flow at a published port. The agent reads all its holds when a server ends, and once a minute. None of this was timed.

A TCP client that reconnects from one port within 20 s is now refused if the port has a new target. A claim ends when its container's device is deleted.

## What is left

- A container with no device on the host is known only by its hardware address. Its successor may get packets for up to 0.6 s, since one late answer no longer stops them.

Later entries cover [a server on the host](bugs/successor-on-the-host.md), [an agent that has stopped](bugs/replaced-as-the-agent-stops.md) and [marks](bugs/mark-lost-in-a-restart.md).

## Regressions

The tester of this change found five cases that 0.5.0 served. Four have entries: [a restarted container's claim](bugs/repeated-claim.md), [an early UDP client](bugs/early-udp-client.md), [a new hardware address](bugs/new-hardware-address.md) and [a renumbered container](bugs/renumbered-container.md).

The fifth is [the upgrade of a masquerading port](bugs/masqueraded-in-an-upgrade.md).
