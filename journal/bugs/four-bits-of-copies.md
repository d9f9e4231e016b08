# With over 16 copies, a new home dropped a silent host's votes

A tester of the core's records found this on 32 sites. One host was cut off and twenty forwarders restarted in turn. Of that host's 206 UDP flows, 137 then reached a second server.

**Cause.** A new home counts the homes that list each vote, and drops a silent host's vote if too few do. The count had four bits, and wrapped at 16.

**Fix.** It has six, and a static assertion ties it to the most sites. The other packed counts and masks were read against the largest fabric. None was too small, and those of services have assertions now.
A count that stops at 15 was rejected: it would hide a vote that 16 to 30 homes have and one lacks, which must be audited.

**Cost.** A vote takes 38 bytes in place of 37. The ledger does not store the count, so its format stays.

**Why the simulator missed it.** One run in 200 has 17 to 32 sites, and only half of those keep every copy. It then takes a majority of restarts beside one silent host.

**Test.** `LostHomes.ASilentHostsVotesAreCopiedWhateverTheNumberOfCopies`.
