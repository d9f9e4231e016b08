# Long datagrams with IP options were lost

**The problem.** Datagrams of 32,768 bytes or more got no echo if they had IPv4 options or an IPv6 extension header. Without those, 65,380 bytes passed.

**Cause.** The forwarder joins a datagram's fragments, and the agent splits it again, since the kernel neither redirects a very long packet nor forwards a long one to a container. But it split only plain datagrams. Two more places made the same exception:

- A joined IPv6 datagram of up to 1,500 bytes got its mark only if it was plain. So a client that had split one for a narrow container was told again that it was too big, for good.
- A reply's first fragment was not known as its flow's if destination options followed the fragment header. This one was found by reading.

**Fix.** Every datagram is split, and the pieces have no options. To keep them, IPv6 would need room for up to 16 kB of headers in a piece of 1,280 bytes, and the programs in the kernel read past only four headers. Options that are meant for routers have no use after the tunnel. The price is that a server no longer sees the destination options of a fragmented datagram.

**Tests.** `tests/kernel/test_long_datagrams.py` tries four kinds of option, from the client and from the server, on the host and in a container. 10 of its 18 cases fail on 0.5.1: all in which the client has the options.
