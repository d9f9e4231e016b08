# A node whose two networks fail in opposite directions

**Found by** the simulator. A forwarder was deaf to its own site and unheard by the others. Relays kept it alive, and its players of other sites' hosts hung for good.

**Cause.** A pong needs both directions of a path. Every path of that node had lost one, so all looked broken, and none could serve as a way round.

**Fix.** After 400 ms without a pong, a node asks the peer directly whether it is heard. The answer comes back through up to three relays. After four answers in a row the path counts as whole, until a question goes unanswered.

**Cost.** Up to 30 small datagrams a second on broken paths, and about 7 for each that proves whole one way. If that direction then fails too, it is noticed in 300 ms, not 200.

**Failed.** To trust the path for 600 ms from any one answer. A model-labelled tester then saw clients hang on a path that lost 90% one way, which that trust is the likely cause of. `APathWithNoPongs.*` guards this.

**Not chosen.** To try any relay when none answers. In the reverse fault that leaves a path that works for one that does not.

**Test.** `OneWay.NobodyHangsAtANodeWhoseTwoNetworksFailInOppositeDirections`, for a monitor, another forwarder and a host, in both directions. The host may be declared dead, and its clients reset.
