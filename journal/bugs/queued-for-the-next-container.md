# A killed container's datagrams waited for the next one

The tester of clients found this. The next container at a reused address got datagrams of up to 15 of 30 old players.

**Cause.** The watch deleted the neighbour's entry before the flows' notes had gone. Packets in between made a new entry, where Linux kept them for whoever answered ARP next.

**Fix.** The entry is deleted only after the notes. The kernel also [drops packets for a device that has gone](replaced-as-the-agent-stops.md), which covers the same tester's find that an agent gave its queue to the next container after a pause.

Tests: `test_no_datagram_waits_for_the_next_container` and `test_nor_does_a_container`.
