# Two TCP options that the fabric misread

Both were found by a model-labelled review of 0.3.0, with Linux's sockets. Neither fix has a cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An idle connection that used ECN was reset after 300 s, with no fault. | The client's keepalive is a copy of the server's bare ACK, and an ACK with ECE did not count as bare. | Any ACK that takes no sequence number counts. | `OddPackets.AnIdleConnectionLivesOn*` |
| Silent Fast Open clients behind a NAT were not reset when their host died. | The gate's ISN includes the SYN's data, so the homes took it for another connection's, and dropped the server's ISN. Their probe then did not pass the NAT. | A home takes a number within one SYN's length of its own for the same connection, in a route and in a close. | `OddPackets.ASilentFastOpen*`, `VotesTest.AFastOpen*` |
