# A node with a missing or renamed service joined

Found by a model-labelled review of 0.3.0. Lists of services were compared only as far as both went, so a forwarder without the last one reset its players. An agent with a kept table and a renamed
service was refused before it was closed, and went on taking players. Any node could add a service, and nothing could correct a mistyped name.

Only a forwarder or `service update` adds a service now, and the latter renames or removes one for which no host has a backend. A forwarder needs every service that a host has. Such an agent follows etcd, and takes nobody new.

The first attempt refused the forwarder while any node could still add a service. A model-labelled tester showed that one stray agent then kept every forwarder from restarting.
The second let only `service update` add one, which broke the manual's steps for no gain.

An agent keeps in `state_dir` the services with which etcd last accepted it. With other ones it is closed from its start, and its host keeps the old addresses too: with a mistyped
address, its players hung. The cost: an agent whose services were rightly changed takes no new players until etcd has answered. Tests: the last four of `AdmissionTest`.
