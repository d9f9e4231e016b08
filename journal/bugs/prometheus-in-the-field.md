# Four faults with a real Prometheus

**Found by** a tester with Debian's Prometheus 2.42. The manual's discovery got 401, and `/targets` gave another machine's 127.0.0.1. A dead host's alert cleared itself,
and a target's label `site` silenced another.

**Cause.** That version sends a bare token for discovery unless a type is named. A retired host leaves `/targets` just as its alert is due. Prometheus renames a metric's
own `site` to `exported_site`.

**Fix.** The manual names the type, and `/targets` leaves out other machines' loopback ports. `FlowfabricNodeDown` stays for a day if a node vanished while down and
undrained. That also holds for one that is struck from a static list. The other alert takes `exported_site` if it is there, so no label was renamed.

**Test.** `test_it_scrapes_every_node_whose_admin_port_is_open_to_it` and `tests/control/alerts_test.yml`.
