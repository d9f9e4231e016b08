# A late refusal when seats moved just before a verdict

Found by a model-labelled review that ran a test with other seeds than its own.

A site goes dark as another's forwarder crashes, so some shards have no quorum. A new UDP flow there is refused once every host has denied it or is dead, and a bar stands.
If the seats moved just before the dark site's verdict, the lookup began again and forgot the denials. It spent one round trip on getting them back and another on the bar.
The refusal then came up to 35 ms after its second, in 72 of 600 simulated runs.

A lookup that begins again now raises its bar at once, if its refusal is due and it has already had to ask the hosts.
The cost: such a flow, over 600 ms old, gets no last round at the new homes while that bar stands. In those 600 runs no fewer flows opened.

A first version did so only if every host in sight had denied the flow. One run in 600 stayed late.

Test: `TwoFaults.AUdpFlowWhoseShardRegainsItsQuorum*`, now with 40 seeds.
