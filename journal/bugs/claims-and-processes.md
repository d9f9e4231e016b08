# A claim outlived its process, or lapsed under it

Found by model-labelled testers, in plain use.

| How it showed | Cause | Fix | Test in `test_claims.py` |
|---|---|---|---|
| A start script was stopped as a whole, or `process` was given over HTTP. The claim stayed for its `ttl_s`, or for ever. | Only the command watched the process. | The agent watches it too. | `test_a_claim_ends_with_its_server_though_the_command_is_killed_too` |
| A matchmaker's repeat with a short time ended a live server's claim. A second server with no `--while` was told that it had the port too. | The holder's processes counted only if the request named one. | They always count. A release with no process still ends the claim, as scripts of 0.3.0 expect. | `test_a_request_with_no_process_takes_nothing_from_one_that_runs` |
| A release of a range gave up nothing if one port was another server's on the host. | It was refused like a claim. | Those ports are passed over. | `test_a_release_passes_over_the_ports_of_the_hosts_other_servers` |
| `claim --while` died at its first failed renewal if nobody read its output. | SIGPIPE. | It is ignored, and a failure is printed once. | `test_a_claim_outlives_the_reader_of_its_output` |

An id from a container means nothing to the agent, and to end a claim wrongly is worse than to keep it. So the agent watches only a process that ran when it was named, in its own namespace.

The cost: three system calls for each watched process, five times a second. A container that gives `process` over HTTP must give `pid_namespace` too.

A container that was killed stayed among a shared claim's processes, so with `ttl_s=0` its successor's release never ended the claim. A model-labelled tester found that.
After such a release the claim now lapses in 30 s unless another container asks again, as the command does. Test: `test_a_killed_container_does_not_keep_the_claim_that_its_successor_releases`.

Once every claim got an answer, 200 releases that waited for a dark etcd filled the admin port, and live matches' renewals timed out. A model-labelled tester found that too.
Requests that wait now have places of their own, and the command asks less and less often. Test: `test_renewals_pass_a_crowd_of_releases_while_etcd_is_out`.

A claim that a container had shared and released outlived the host's own process, for good with `ttl_s=0`. A model-labelled tester found that. The container's joining had stopped the watch on all processes.
A process that names another namespace now stops none, at no cost: it counts as running until it leaves. Test: `test_a_claim_that_a_container_has_left_ends_with_the_hosts_process`.
