# Forwarders that took no players counted as a way in

Found by a model-labelled tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two sites' forwarders knew that their firewalls dropped the players. `site drain` of the third was allowed, it did not stand in, and everybody hung. | Their route of last resort counted as a route. | Such a forwarder reports itself closed, like one that drains, and the guards read that. | `DrainTest.StandsInForForwardersWhoseHostsDropThePlayers`, `SafetyTest.OnlyARouteThatIsKnownToStandIsAWayIn` |
| With `--threads`, one thread was drained in each of two sites, and the third site died. No route was left. | The drain withdrew the whole process's route, but the other threads still passed for open, so nobody stood in. | The drain of any thread is that of all. | `test_a_process_with_one_drained_thread_stands_in` |
| `backend weight X default` left a service with no backend. | Only a literal 0 was guarded. | The file's weight is read first. | `test_a_default_weight_of_0_is_guarded_like_any` |

The cost: one more read of etcd for `default`.
