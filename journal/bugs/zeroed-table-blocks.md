# A table with a zeroed block read as whole

We looked for this after a tester had found the same fault in the ledger. A zeroed record read as a free one, so the host kept its id, denied those flows and freed their votes.

**Fix.** A record that has ever been used keeps a time that is not zero, in the tables of every release. So two blank records in a row, or a blank last one, prove damage, and the agent gives the table up before it answers. A single blank one may be the work of a kill. A new record is now filled before it is counted.
Zeroed minimum epochs are filled again from the first membership, as a new host's are. A table whose header is zeroed is wiped whole. One that is cut short was already refused.

A checksum would also see changed bytes, but would cost a pass over the hold for each packet, and a new format.

Zeroed replay marks could let a datagram pass twice, if the network doubled it across that restart. So the last, unused mark now counts the others, and a table that has fewer is given up too.
The count lags by a beat, since a table on a disk is written from its end, and a kill in between must not pass for damage.

**Cost.** None. A loss of the marks' very last block goes unnoticed, but that is in use only after some 12,000 senders.

**Tests.** `ATableWithAZeroedBlock`, `TableFileTest.IsRefusedIfItIsCutAtAnyBlock` and `test_a_table_whose_holds_are_zeroed_starts_afresh`.
