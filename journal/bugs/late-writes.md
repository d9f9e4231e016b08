# A released claim, or an undone drain, came back

Found by a model-labelled review of 0.3.0.

**How it showed.** A member of etcd was cut off from its peers for 2 s. A claim was confirmed through another member, and released. Then the first
copy reached the leader, and the port stayed that host's for good. Drains did the same.

**Cause.** A request goes to several members, and a copy can arrive at any later time. Writes that required only that a key be absent applied again once it had come and gone.
Going through every write found five of that kind: a claim, a host's drain, a site's drain of servers, and the registrations of a forwarder and of a host.

**Fix.** Whoever erases such a key also writes a fence, and the write requires that its fence is unchanged. A host's overrides stay as an empty record.
A command writes even if it changes nothing, since an earlier command that failed may still be on its way.

**Cost.** One key for each host that has released a claim, and 251 for registrations. A release needs a write, so it fails while etcd is full.

**Test.** `tests/control/test_late_writes.py` records every write of a whole fabric, delivers each again, and demands that etcd is unchanged. Five of its eight cases fail on 0.3.0.
