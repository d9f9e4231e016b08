# `status` said that a site could be lost when it could not know

Found by a model-labelled review of 0.3.0.

**How it showed.** "Can lose a site" turned from no to yes when etcd stopped, and stayed yes while etcd was full. `why` failed without etcd.

**Cause.** Drains are known only from etcd, and their absence was taken for none. A full etcd answers reads and watches as ever.

**Fix.** Without etcd the answer is "not known", unless the votes alone say no. Nodes and `status` ask etcd for its alarms. `why` asks the node of its own file.

**Cost.** One small request from each node every 3 s. In JSON, `can_lose_a_site` is `null` without etcd.

**Test.** `test_without_etcd_it_is_not_known_whether_a_site_can_be_lost` and `test_a_full_etcd_shows_in_every_status` in `tests/control/test_guards.py`. Both fail on 0.3.0.
