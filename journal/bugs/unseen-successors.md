# Two kinds of successor on the host still got the old players

**Found by** the tester of clients, in [the fix for successors](successor-on-the-host.md).

| Cause | Fix |
|---|---|
| A connected socket counted as a flow's own if only its peer's port was the same. | The address is compared too. |
| A socket with `SO_BINDTODEVICE` was not found at all. | The question names the uplink. |

**Test.** `test_nor_does_one_that_binds_to_the_uplink_or_connects_to_a_client_with_their_port`.
