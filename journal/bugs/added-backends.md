# An added backend got players before its check had passed

Found by a model-labelled tester, in 4 of 24 additions. A host does not report a service as closed while it has no backend for it.
So the registration, by etcd, could reach the forwarders before the heartbeat that closed the service, and the gate served what they had voted for.

**Fix.** A backend that a reload adds is registered with the weight 0 until its check first passes.

**Cost.** One more write to etcd, which its first players wait for. A weight that an operator has set for that name still overrides the 0.

**Not taken.** To refuse at the gate would turn those players away in a calm. To report every service with no backend as closed would list most hosts in every report.

**Test.** `test_an_added_backend_draws_no_players_to_its_host_before_its_check_passes`. It checks the registration, since the race itself shows only now and then.
