# A reply came from a mapped port's target

**Found by** CI: `kernel.shaper` got a reply from port 7000 in place of 7003, in 2 of about 340 runs under load. Only the file's first test with a shaper ever failed.

**Cause.** The agent follows packets through an `ifb` only once it has noticed one. A datagram that came before that was seen only after the host's NAT, and was noted as having asked port 7000. NAT gave the reply port 7003, and the note turned it back.
With a device that the agent overlooks, 0.5.0 does the same in 10 of 10 replies. So it was no regression.

**Fix.** Such a note is marked as a guess. It overrules no port that NAT has changed, and the first datagram that is followed replaces it.

**Left.** If the rule changes the address too, and the server has a wildcard socket, NAT does not know the reply either. By reading, those replies keep the wrong source until the agent has noticed the host's first shaper.

**Cost.** One store for each note. **Test:** `test_a_mapped_port_is_answered_before_the_agent_has_noticed_the_shaper`.
