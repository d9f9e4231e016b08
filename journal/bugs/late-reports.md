# A growing queue made all sites seem dead

**Found by** the model-labelled tester of the core, as a lead: a forwarder that was over 1.15 s behind suspected both other sites with no fault. A run of 0.5.0 with 45 starved forwarders had shown the same for 23 s,
with 11 wrong resets. That run cannot be repeated, so it is not proved to have had this cause.

**Cause.** A monitor discarded each report that was over 1.15 s old, since it may tell of an earlier outage. Behind a long queue, in its own socket or on the way, all reports are that old.

**Fix.** An old report counts as a sign of life if it follows the last one with no silence, or if the monitor's own socket is behind. Its verdicts are left out. A straggler after a silence is still discarded.

**Cost.** A site whose links all grow slower than 1.15 s keeps its players, who are late, where it used to have them reset.

**Test.** `AGrowingQueue.MakesNoSiteSeemDead`.
