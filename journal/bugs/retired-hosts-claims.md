# A retired host's claims stayed in force

A tester of the operator's commands found it. Fifteen seconds after `backend retire`, the port was still listed, and all of its players were refused. A host that rebooted, or was retired for silence, did the same.

**Cause.** The claims leave etcd only when the host is forgotten, and the forwarders refused the ports until then.

**Fix.** Placement and `claim list` take a retired owner for none. Erasing the keys at the retirement was considered and left out: another host could then lease the ports
of matches that had died seconds before, with no rest.

**Cost.** None. `any` gives such ports out 160 to 280 s after the retirement, as before.

**Test.** `test_a_retired_hosts_port_is_placed_as_usual`.
