# A forwarder that restarted without etcd sent on no replies

**Found by** a model-labelled tester of clients. With `replies = "forwarder"` and etcd down, the forwarders were restarted one at a time. All 24 players hung. With one exit site, one restart got most of them reset.

**Cause.** The startup forwarder had no handler for the exits' messages, and the dispatcher drops such a message in silence. Only the forwarder was checked for missing handlers.

**Fix.** It has the forwarder's `ReplyRelay`, and says that it is unfit, so that hosts prefer a registered exit. It does not keep a reply for its forwarder, which would send it again. Each kind of message must now be handled or listed as left out, and each kind of packet has a case.

That was not enough. A host asked only forwarders that the monitors took for alive, and a startup forwarder sends no heartbeats. So a host that hears no exit now asks the others too, and keeps one for as long as it answers. Without that last rule, it dropped the exit as soon as it had heard it.

The simulator then passed, and real processes still lost every reply. The dead process's program stays in the kernel with the keys of its id, and the fresh passes kept it at work: it handed each tunnel to a TUN device that was gone.
So a startup forwarder does not answer the trial of tunnels, and its hosts turn to sealed datagrams within 200 ms.

**Cost.** No format changes. These replies pass the process, and not its kernel. A host with no exit asks up to eight forwarders at each beat.

**Left.** A startup forwarder whose wall clock has stepped back is not heard: `KnownIssueStartup`. The simulator draws that fault, so the tests below turn it off.

**Tests.** `test_players_go_on_when_every_forwarder_restarts_without_etcd`, `AnExit.MayRestartWithoutEtcdBesideEveryOtherForwarder`, `AnExit.ThatIsTheLastMayRestartWithoutEtcd` and `StartupForwarderTest.SendsAReplyOnAndItsForwarderDoesNotSendItAgain`.
