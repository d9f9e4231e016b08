# What a new connection costs the forwarders

Six forwarders on one core, offered 130,000 short connections a second, spent 25 to 40 µs on each, from its SYN to its release. The profile was flat: the kernel had 27%, `malloc` and `free` 11%, and no function
over 5%. Most of the larger ones wait for memory.

| Change | Why |
|---|---|
| Openings and rounds come from blocks past 64 items, not 1,024, and a kept SYN lies inside its opening | `malloc` fell to 6% |
| A timer that is put off keeps its place in the heap | An opening set two or three, and nearly none fires |
| The index by tuple holds only pointers | A sixth of the memory |
| A collector forgets a round once every site has vouched | It kept each for 850 ms, twenty times its life on short links |
| Answers prefetch their opening, and proposals their shard's deposits | One cache miss each |
| A forwarder counts its seats only when they change | It walked 4,096 of them twenty times a second |

In that drill the gain could not be seen: ten pairs of runs on a busy machine differed by up to 30% either way. So three forwarders were timed alone, in memory, on the thread's clock, with 90,000 handshakes
a second and a pass every 10 ms. Of 14 runs each, in turn, the median fell from 7.3 to 5.9 µs a connection, and the best from 6.4 to 5.1. That leaves out sockets and closing, so expect about a twentieth in a fabric.

No message was saved. With six sites a connection takes six each of proposals, grants, vouches, routes, closes and releases, and about seven more, in 290 wide-area bytes. The defence against floods
added one of those, inside a datagram that is usually going anyway.
