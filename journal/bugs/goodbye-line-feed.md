# A `udp_goodbye` with a line feed could not be applied

**Found by** the tester of the operator's tools. The command called its own record damaged.

**Cause.** toml++ wrote the text as a literal string with a raw line feed, which it cannot read.

**Fix.** Such a text is written with escapes. A command reads only the names of a proposal, so one that 0.5.0 has left unreadable can be replaced.

**Cost.** None.

**Test.** `ServiceFile.SurvivesEtcdWithAnyCharacterInItsGoodbye`.
