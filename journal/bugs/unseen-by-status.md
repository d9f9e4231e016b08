# What `status` and the guards did not see

Found by model-labelled reviews, by reading.

| It did not see | Now | Test |
|---|---|---|
| Most of etcd is in one site, or on one machine | `status` names it, for one more request. "Can lose a site" is left alone, since players do outlive etcd. A member with a host name, or in a subnet of its own, has no known site. | `SafetyTest.EtcdNeedsAMajority...` |
| A host whose backends have weight 0 is faulty | It no longer counts as serving claims. The forwarders knew, and now list it in `shut_hosts`. | `SafetyTest.AFaultyHostServesNoClaims` |
| `forwarder drain --wait` ended for a host's last exit, which the manual then stops | It is refused without `--force`. | `SafetyTest.ADrainedForwarderIsNoExitForLong` |
| `block add` was confirmed during the upgrade from 0.4.0, whose nodes know no blocks | It is refused until the upgrade has ended. The tester of the operator's tools saw this one. | `UpgradeTest.NoBlockIsConfirmedBeforeItHasEnded` |

A router's own filter stays unseen, since BGP acknowledges no route. Players' packets would prove one, but a standby site and a new fabric get none, so demanding them would refuse safe drains. That was not built.

One lead was no bug: an agent that is away during a forced move of a port sends no flow to a second server, since each hold names its server (`tests/kernel/test_missed_services.py`).
