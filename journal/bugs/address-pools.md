# In a flood, a client behind a pool of addresses hung

**Found by** the author of [the challenge](../repeated-syns.md), by reasoning.

**Cause.** The client's answer to a challenge closes its NAT's mapping. Its next SYN then had another address, with no proof, and was challenged again.

**Fix.** An answer is also remembered by its SYN's ISN and network, a /16 or /32 (`Resent`). A deferred SYN that matches is a second try: it competes with the flood's, and is served or refused. It is not proven, so a flood gains nothing.

**Failed attempts.** By the ISN alone, one answer from a flood with a fixed ISN stopped all challenges. To count the match as the SYN came refused a client whose address's proof was still on its way.

**Cost.** A new message, which 0.5.0 skips: one more inside the site for each challenge.

**What is left.** A NAT that changes the ISN or the network too. That SYN is a new client's first in every byte, and to refuse those is what the challenge exists to avoid.

**Tests.** `RepeatingFlood.AnswersAPlayerWhoseNatGivesEachSynAnotherAddress`, which was an expected failure, and `KnownIssueFlood.ThatRepeatsItsSynsAnswersAPlayerWhoseNatChangesItsAddressAndItsIsn`.
