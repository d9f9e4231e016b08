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

## Two attempts at guarding a stopped node's port

Both were prototypes outside the product, run in a network namespace against a listener of another user.

| Attempt | Result | Why it was dropped |
|---|---|---|
| The node leaves an nftables rule that drops what other users send from its port. | The stranger got nothing, until `nft flush ruleset`. It then got the token. | Debian's firewall does that at each reload, and a stopped node cannot put the rule back. The rule also outlives the package, and would silence the port's next rightful user. |
| A process of the node's user keeps the port bound, with `SO_REUSEPORT` and no `listen`. | The stranger could not bind, but neither could the node. With `SO_REUSEPORT` it could, and so could a second node beside it. | A handover's two processes, or two nodes given one port by mistake, would share the requests. It also needs a process that outlives the node, which a container has not. |

Neither helps against a reader of the plain HTTP.
