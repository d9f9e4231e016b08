# The last wrong answers from an older table

[An earlier entry](a-restored-hold.md) left two ways for a restored table with no witness to harm a UDP flow whose tuple had reopened at another host. Reading the code showed a third.

| The copy | The wrong answer | Now |
|---|---|---|
| Has a hold whose server had released its port, and whose 20 s of errors are over | Its errors ended the new flow. | The hold is dropped, like any other at a closed port. |
| Has a hold whose 300 s of idle time are over | The same. Such a hold was made to answer with errors. | It is dropped too. |
| Was written by 0.4.0, which records no unanswered heartbeat | It was exempt from the rule of 15 s, and its hold delivered the new flow to the old server. | The rule applies to it. |

The host keeps the votes of a dropped hold. If the flow had not ended after all, they lead it back, and it is served only if the host has one server.

0.4.0 was exempt because an upgrade stops the forwarders first, so that a table's last answered heartbeat may be long ago. But an agent that has heard no quorum for 15 s renews each UDP hold's idle time once a second, and that dates the table as well.
A gap is left from 15 to 17 s after the forwarders' stop. An agent of 0.4.0 that has no witness and is stopped just then loses its table. That costs connections, and gives no wrong answer.

We did not let the homes prefer the other host's hold in a rebuild. That fails if the other host has died too.
