# Very long datagrams with IP options are lost

The tester of the core found this, in 2 of 2 fabrics. It is open, and has had no attempt and no test.

Datagrams of 32,768 bytes or more got no echo if they had IPv4 options or an IPv6 destination header. Without those, 65,380 bytes passed. Linux alone delivered 40,000 bytes with either, over loopback with an MTU of 1,500. The cause is not traced.
