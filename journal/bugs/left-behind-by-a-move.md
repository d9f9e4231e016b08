# A forwarder that a move had left behind turned every newcomer away

A tester of the votes found this. A forwarder lacked etcd and stalled for 2 s, so a move of networks went on without it. It kept its preferred route, and 100 new players cost it
64,000 rounds or more. Hardly any got in, and a dead host's clients were reset late.

## Cause

Gates reject a round that is two steps behind. The ingress took every rejection for a wrong clock, and ran another round at once. Nothing told it that it was behind.

## Fix

- Only an opening's first round is repeated at once. Later ones wait for its timer, 10 ms for each round so far.
- If the ballot was not too old, the round goes to a home in a site that has read further. That should also cover an old epoch.
- A forwarder that has lagged for 1 s asks for the others' step, with a message that 0.6.0 answers too. If it is behind, it lowers its route, shows a fault, and passes on what it cannot route.
- The simulator's seeded runs have a ceiling on each kind of message. It at once caught a startup forwarder that asked about a flow once for each waiting packet, every 30 ms. That now asks once.
  Two seeds still had bursts of hundreds of lookups' messages about one tuple. In one, rounds switch between two hosts at each denial. The other is not traced. Those messages and proposals have only the ceiling on their kind.

A reason in `Rejected` would have been simpler, but changes the wire. Lowering the route alone would have left the players who still come.

## Cost

A lagging forwarder sends four questions a second to each site that is further. A passed packet takes a detour. If every forwarder that has read the step is dead, newcomers are still refused.

The tests are `Moves.AForwarderThatIsLeftBehind*` and `Moves.BeforeItKnows*`.
