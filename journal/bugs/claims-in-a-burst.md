# Claims in a burst got no answer, and an owner's release got 409

Found by a model-labelled tester.

The admin port closed the oldest of 64 clients, whose claim was just the next to be made. Further clients now wait in the kernel's queue, and only one that has been idle for 500 ms is closed.
The cost: while the port is full, any request may wait, for 500 ms behind idle clients.

A release ends its claim at once, and is answered in its turn. By then a rival could have the port, which looked like a release of another's. The book now notes at once whether it is the owner's.

Tests: `test_every_claim_of_a_burst_gets_a_true_answer` and `test_an_owners_release_succeeds_though_a_rival_has_the_port_before_its_answer`.

## Containers with one process id

Another model-labelled tester gave two containers of one image the same port, and the second's end released the first's claim. A process is now known by its id and its namespace,
and one that the agent cannot see counts as running. The cost: if a container is killed whole, its successor gets 409 until the claim lapses, unless both give one `owner`.
Test: `test_containers_do_not_take_each_others_claims`.
