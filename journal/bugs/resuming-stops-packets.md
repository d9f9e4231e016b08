# Resuming with a million votes stopped open connections

A reviewer suspected this, and a tester showed a gap of 1.3 to 1.6 s.

## Cause

The packet thread read the whole ledger into lists, filled the table and wrote the ledger anew, all in one go.

## Fix

The choice to resume now only checks the ledger's sums. The forwarder then reads one shard at a time, and the startup forwarder has a turn every millisecond. The forwarder speaks only once it has every vote,
which an invariant checks at each grant.

## Cost

The ledger is gone through twice. One that is damaged between the two ends the process, whose next start does not resume.

## What is left

With the same script, and the whole fabric on three busy cores, the longest gap while resuming was 0.4 s. We have not traced it.
The simulator's `Resumption.*` run the slices, but it charges no CPU time, so no test of ours would show the stall again.
