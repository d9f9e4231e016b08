# One claim token could end every match

Found by the model-labelled review of 0.5.0's limits. The claim token is good for every owner, and goes to whoever listens at an absent node's port.

`key token --claim --owner NAME` now prints one that holds only for that owner. A server that is taken over, or whose token is collected, can then end only its own match. It needs no state and costs one hash. Agents of 0.5.0 refuse it.
Test: `test_an_owners_token_speaks_for_no_other_match`.

Both doors remain for whoever keeps the general token and the default port. These were weighed, and not built:

| Option | Why not |
|---|---|
| Refuse the general token, or bind it to a host | The manual gives it to launchers for all hosts. |
| Answer a claim with a secret that its release must show | The documented `curl` sends none. |
| Default ports below 1024 | The manual's URLs and Prometheus's targets name 7001 and 7011. |
| A socket unit holds the port | A scrape would start a node that the operator has stopped, and containers have no systemd. |
| Pass the port on in a handover | A stop or a reboot frees it all the same. |
