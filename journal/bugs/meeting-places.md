# Without etcd, fragments were sent to meet at a dead forwarder

**Found by** the fixer who let startup forwarders join fragments. With one of three dead, the datagrams that were to meet there were lost.

**Cause.** The meeting place came from the membership alone, which does not change without etcd.

**Fix.** A startup forwarder that serves by fetched routes asks every forwarder five times a second whether it runs (`Present`), and passes over one that has not answered for 600 ms.
`Ping` would not do: the registered forwarder reads its startup's last datagrams again, and would take an old `Pong` for a lag.

**Cost.** A new message, which 0.5.0 skips, so its forwarders are no meeting place for such a process.

**Test.** `StartupForwarderTest.ScatteredFragmentsMeetThoughOneForwarderIsDead`, which was an expected failure.
