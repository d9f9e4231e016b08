# etcd admitted nodes that could not talk to the fabric

Found by a model-labelled review of 0.3.0. It knew only the hash seed, so forwarders with a dropped key, or of an earlier release, took seats and retired healthy hosts.

The fabric's record now has the wire's version and the fingerprints of its key files. A node registers only if its keys are one step of a rotation from one of those. One that runs
with other keys says so, and seats, retires and marks nothing.

| Who writes the record | Outcome |
|---|---|
| Each reload that drops a key | Not taken. One node that is rotated alone would bar all the others. |
| The first node of a new release | Not taken. One canary would keep the old fabric's nodes from restarting. |
| A reload only adds its keys. A forwarder whose route has been preferred for 1.5 s removes the others, and raises the format | Taken. |

Earlier releases refuse the new format when they start. It is raised only once most hosts have registered with the new version, and the earlier forwarders are then removed, which makes them withdraw and end.
A first attempt only stopped their writes, with a value that they could not read; they kept their routes, and refused half of the new connections.
[Half-done upgrades](half-done-upgrades.md) need more than that.

The cost: there is no way back to 0.3.0 on that etcd, and a key that was changed with every node stopped takes `flowfabric etcd record-key`. For 1.5 s after a rotation the old key still registers.
Tests: `AdmissionTest`, and `test_a_rotation_bars_the_old_key`.
