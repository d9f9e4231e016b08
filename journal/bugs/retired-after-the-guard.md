# `site retire` retired nodes that its guard had not seen

**Found by** a model-labelled tester. A dark site got its power back while the command ran. Its new host was retired, and 8 of 24 players were reset, with no `--force`.

**Cause.** The guard waits a second or two for the dark nodes' admin ports, and judged by what it had read before that. The write then retired whoever had the names.
`forwarder remove`, `backend retire` and `agent --leave` also wrote by name, and a host's drain covered backends that were added meanwhile.

**Fix.** Each write names the ids or the backends that were checked. After its waits a guard asks the forwarders that answered once more, which shows a host that has returned with its table and its id.
`site retire` refuses if a node has registered meanwhile, and renews its view every 100 ms while it works through a large site.

**Cost.** One more round of questions. A node that returns with its id within the last round trip to etcd is still retired, as if it had come just after the command.

**Tests.** `test_a_node_that_returns_while_a_guard_waits_for_it_stays`, `RegistryTest.AChangeSparesWhatItsGuardDidNotSee`.
