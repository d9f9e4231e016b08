# A handover that was called off left its backends in etcd

Found by a model-labelled tester. An agent's successor wrote its backends to etcd as soon as it followed the fabric. If it then failed, etcd kept a backend that nobody served, whose players were refused.
Or it overwrote a `backend add` that the running agent had just confirmed.

A node with a kept id now writes its registration only once it serves. That costs nothing. Test: `test_a_successor_that_never_takes_over_registers_no_backend`.

The same tester found the reverse: an agent's successor whose file had a changed service took over, and then took no players. That rule is for a restart, which has nobody to fall back on.
A successor now ends, as a forwarder's does. Test: `test_a_successor_with_a_changed_service_takes_nothing_over`.
