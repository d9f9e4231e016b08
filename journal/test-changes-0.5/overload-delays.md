# The overload tests timed no packet

`BusyFabric` wrote a packet's time of sending into the sequence number of a bare ACK. Since the gate spares SYN cookies, it renumbers the bare ACKs of a connection that has sent no data.
So the rig timed no packet, `worst_delay` was always zero, and five bounds on it could not fail.

| Old | New | Why it is as strict |
|---|---|---|
| Bare ACKs, none of them timed | Segments of one byte. The tests of recovery demand that at least 95% of the packets were timed. | Every bound, load and time is unchanged, and the bounds now judge something. |
| Every arrival would have been timed | Only a segment's first arrival is. | An ingress sends some young connections' segments again after 500 ms, on purpose. Those copies read as delays of 519 ms while every queue was empty. If the first copy is lost, the second is timed. |
