# A reused port hung on its server's TIME_WAIT

Found by a model-labelled tester. 0.3.0 has it too, and it needs no fault.

A server that closes first is in TIME_WAIT for 60 s, but its hold ends after 20 s. A NAT then gives the port to a socket with an unrelated ISN and timestamp.
Linux answers that SYN with the old connection's ACK. The client answers with a RST, which ends TIME_WAIT, and its next SYN is taken.
The new hold knew only the SYN's number and dropped that RST, so 11 of 16 clients hung in `connect`.

While its attempt is unanswered, a new hold now notes the number in the server's bare ACK, and passes one RST with exactly that number. All 16 connect within 30 ms.
The number comes from this server's own socket. A server that never had the old connection answers with a SYN-ACK, so the old connection's RST still cannot reach it.
To pass any RST during an attempt would have allowed that. To keep every closed hold for 60 s would have trebled their room, and relied on one kernel's timer.

Test: `OddPackets.OnlyTheResetThatItsAckDraws*`.

**Cost.** A hold remembers one more number while its attempt is unanswered. Such a client's handshake takes one more round trip, as it does with no balancer.
