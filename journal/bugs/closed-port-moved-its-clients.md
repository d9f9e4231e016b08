# A client that ignored its errors reached a second server

The manual stated this as a limit, and the model-labelled review of known bugs counted it as a broken promise. ENet and QUIC clients ignore ICMP errors. After 20 s at a closed or released port their flow ended, and the next datagram reached another server.

**Cause.** The 20 s were a guess at when a client gives up. And `flowfabric init` wrote `udp_timeout_ms = 60000`, which made a like promise for a dead host's clients in the operator's name.

**Fix.** A closed port follows the rule that a dead host has. The flow lasts while its client sends. Only with `udp_timeout_ms` does it end, after errors for that time and 20 s more. `init` and the examples no longer set it, and `config check` no longer asks for it.
The model already assumes that a hold outlasts its packets, so it needed no change.

**Cost.** Without a time-out, a client with a fixed port gets errors until it pauses for 300 s, and `drain --wait` waits for it.

**What is left.** A session that pauses for 300 s is still over, since tables are finite.

**Tests.** `AClosedPort.KeepsAClientFromOtherHostsForAsLongAsItSends`, `AGivenUpPort.KeepsAClientFromTheNextServerForAsLongAsItSends` and `ConfigTest.InitWritesNoUdpTimeOutAndNoWarningAsksForOne`. The tests that demanded an end after 20 s now give their service a time-out.
