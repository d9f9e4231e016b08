# Seeing the whole fabric

**The problem.** Nothing counted bytes, no command named a busy address, and with `init`'s files `why` heard one node of six, since each admin port was on loopback.

## Reaching the nodes

| Option | Verdict |
|---|---|
| `init` puts the admin port on the node's address | One line, but a local `curl` would then need a token, and tokens that can change the fabric would be accepted over plain HTTP from anywhere. |
| Questions travel in the fabric's datagrams | It needs no new port. But it takes new messages, answers cut into pieces and resent, and work on the packet thread of every relay, all to rebuild TCP. |
| A second listener at the node's address, for signed GETs alone | Chosen. The commands already signed their requests, so it is about 20 lines. |

`remote_commands` is off without the key, so that an upgrade opens no port. `init` writes it.

## Counting

Replies go straight to the players, so only a host sees both directions. Its kernel passes most packets, so the kernel must count too.

| What | How | Why not otherwise |
|---|---|---|
| Packets and bytes by service | A lent hold has its service in 7 spare bits, and each core has a row of counters. | Counters in each hold would add 16 bytes to a connection, and a walk of the table to each question. |
| Addresses and ports by packets | Each 61st packet writes its ends into a ring of 1,024. | A sketch would cost every packet a hash and a cache line. |
| Addresses and ports by connections | 1,024 records are drawn when `top` asks. | Nothing is paid while nobody looks. |

The least that counting can cost is two additions a packet. The kernel's are atomic, since cores beyond 64 share rows. In the agent callgrind finds 28 more instructions for a packet. The cost in the kernel was not measured.

The first version cleared the kernel's counters whenever the agent read them, once a second. A core with under 61 packets a second would then never have taken a sample. The agent now only reads them.
