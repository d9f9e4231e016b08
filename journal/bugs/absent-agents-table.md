# A table whose agent was away for 15 s

[An earlier entry](a-restored-hold.md) has an agent with no witness discard its whole table, if that has a UDP flow and is 15 s old. We checked what that costs a user of 0.4.0.

Our first guess was that every upgrade is exposed. It is not. 0.4.0 keeps the same witness in `/dev/shm`, and the table that it left in `tests/node/released-0.4.0` records its last heartbeat.
So [the gap from 15 to 17 s](last-older-tables.md) concerns only tables of 0.3.0.

But 0.4.0's manual lets an agent in a container lose `/dev/shm`, and says that it keeps its table. While the forwarders are stopped for an upgrade, nobody finds such a host dead, and 0.4.0 took its table up after as much as 90 s.
The new rule reset all of that host's players after 15 s, those of TCP too.

| Option | Outcome |
|---|---|
| Discard the table, and warn in the changelog | TCP players are reset for a risk that only UDP has. |
| Keep the UDP holds, as 0.4.0 did | An older copy gives a reopened tuple to a second server. |
| **Drop the UDP holds, and keep the rest** | Built. What is left is an older copy with no UDP flow, which was always taken up. |

The votes of the dropped holds are kept. They lead each flow back, and a host with one server for the service serves it again. A host with several refuses it.
The price is that of any table with no witness: if the ledgers are lost too, new UDP flows are refused for 300 s.

`OlderTable.TheLatestKeepsItsPlayersThroughALongAbsence` lost the host's 7 TCP connections and 13 UDP flows before, and now keeps them all. The other tests of older tables pass unchanged.
