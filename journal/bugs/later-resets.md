# A dead host's RST is repeated later again

[The three copies of a RST](copies-of-a-rst.md) left back to back. In a script a site died, and each client's link lost 5 ms just as its RST came. All 44 silent clients still hung ten minutes later.
Beyond 10,000 resets at once there were no copies, so one lost packet was enough.

Later copies had been banned because they closed the NAT mapping of the tuple's next connection. Since then a dead host's tuples stay closed until the host is known to have stopped, so until then no next connection exists.
The RST is now repeated after 50 and 450 ms while that holds. It costs two packets a client.

| Option | Finding |
|---|---|
| Share the queue of ICMP errors | That queue holds 131,072 and drops what is 200 ms late, since a late error is harmful. In a storm, the case that has no other copies, it would drop most repeats. |
| Probe the client again, and reset it if it answers | It proves that the RST arrived, but the homes would have to keep every client's state for longer, and it costs more packets. |
| **Two queues of their own, which give nothing up** | Chosen. With 400,000 resets at once, each is repeated twice, at least 400 ms apart. At 150,000 a second the last ones are late, but nobody hangs. |

Left: a host that is known to have stopped, as after a quick reboot, still gets only the three copies. So does a client whose forwarder ends within the 450 ms.
