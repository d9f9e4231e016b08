# Half of a panel reset a connection that had opened beside a removal

**Found by** a campaign of the simulator (seed 740002670).

**How it showed.** One of two sites was removed, and cut off a moment later. A connection opened at the other, and one of its packets came to the removed site, which reset it at once.

**Cause.** While every site votes, half of an even panel's "nobody has it" is a proof, since the other half is no quorum. But a steward notices a split only after 200 ms,
and in that time it had emptied and struck the leaver's seat. Its half was then a quorum. The check of the epoch did not help, since a strike needs no rebuild, so no host hears of it.
Four sites showed it too. By reading, so would a site that joins, or a change to fewer copies.

**Fix.** Half is no proof while the operator's wish differs from the roll or the copies, while a roll is not in force, or while the membership lags.
And the stewards begin a change of an even roll's full panels only once a majority has read the site record. So each half has a site that knows, and its reports show the others that they lag.

**Cost.** Such a change begins a beat or two later, and waits while half of the sites lack etcd. A new roll could not have come into force then anyway.
In an even split during a change, while a member is off the roll, or at a forwarder whose membership lags, a new UDP flow may wait in place of being refused, as it does with fewer copies.
A forwarder of 0.6.0 has neither half of the fix. The model was not changed, since both halves only take steps away.

**Tests.** `Sites.OneThatIsCutOffAsItLeavesResetsNoNewConnection` and `Sites.NorDoesOneThatHasNotReadOfItsRemoval`.
