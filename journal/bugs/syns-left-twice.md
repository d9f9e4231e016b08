# A SYN that is left for its repeat twice

**Found by** a model-labelled review of 0.3.0, in the simulator: six of 27 runs that were late under one fault.

**Cause.** A held-up site leaves a SYN for its client to send again, and lowers its route. The repeat comes to another site. That one knows a repeat by the first round's votes, which are just what is held up.
If it is held up too, it leaves the SYN again, and the third is answered after 2 s.

**Fix.** An ingress that leaves a SYN tells the tuple's homes, on the tunnels' channel. A home that is asked for a round for that SYN says that it is a repeat, and it is then opened or refused in time.

**Cost.** One message to each site for each SYN that is left behind a failure or a lag. A flood's deferrals send none. If that message is lost in a cut, the SYN can still be left twice.

**Not chosen.** Never to leave a SYN. That cost 3% more refusals, one of them in a calm.

**Test.** `IngressAnswers.NoSynIsLeftForItsRepeatTwice`, which failed with all ten seeds.
