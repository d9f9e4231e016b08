# A site with full tables refused its players, though a majority had room

**Found by** a tester of the core.

**How it showed.** One address filled five sixths of the tables, and one of a site's two forwarders was stopped. All new players at that site were refused as `table_full`. A site with fewer forwarders than the others did the same with no noisy address.

**Cause.** A round's runner refused at once if its own table was full, though a round needs only a majority.

**Fix.** It does so only if no majority of the sites has more homes than its own. Otherwise it runs the round, and its own home denies it like any other that is full.

**Not done.** A forwarder does not know the others' `max_flows`, so one whose own is lower still refuses when it is full.

One address may still take the room that was meant for a forwarder's loss. The fabric then opens connections, but the loss of another site would stop that. To judge crowding by one forwarder fewer would refuse a load test or a carrier's NAT with the tables under half full.

**Test.** `AFullSite.OpensItsPlayersConnectionsByTheOthersVotes`.
