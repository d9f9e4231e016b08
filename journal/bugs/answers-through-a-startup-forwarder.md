# A startup forwarder dropped the answers that would have spared a client

**Found by** `--seed 103010817` at commit 6ed565cc.

**Cause.** Every forwarder restarted without etcd while a link was cut. With no monitor left, a host kept its way round after the repair. Its relay dropped the whole channel of
packets, for fear of doubling one, and with it the host's `Mine`. The asker got no route for 5.5 s, and reset the client.

**Fix.** It picks `Mine`, `Absent` and `NotMine` out of such a body, and relays those. Each names its question or its hold, and the model lets any of them be repeated.
To relay only bodies that have nothing else would fail whenever a reply shares the datagram. To relay questions too would make a host seem reachable by a way that drops its packets, and its clients would hang.

**Test.** `NoEtcd.AHostsAnswersGoRoundThroughAStartupForwarder`.
