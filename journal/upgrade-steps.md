# Two steps of the upgrade that reset every player

Found by a model-labelled tester, who followed the changelog word for word.

- It advises `udp_timeout_ms`, which etcd records with the service. The new forwarders then refused to start, after the old ones had stopped. The step now includes `service update`.
- It demands TLS for etcd, and the linked page was written for a new cluster. Its settings name another data folder, so an empty etcd began. The page and the output of `certificates` now say how to keep the data, and the step ends with a check.

Both fixes are in the manual, and cost nothing. They have no test in CI. The tester's runs pass with the new steps, and so did a move of three real members from plain HTTP to TLS, by hand.
