# A Multipath TCP program heard of its reset only after a minute

Found by a model-labelled review of 0.3.0.

**Cause.** A RST ends one subflow, and Linux then waits 60 s for another. Ending the connection takes a key that only its two ends have.

**Fix.** The agent blanks the option in its server's SYN-ACK, so both ends fall back to plain TCP.

**Cost.** No multipath on an anycast address. A second subflow to that address had no better chance of reaching the same server than any new connection, but one to an address that the server advertised could work.

**Not taken.** Copying the keys to the homes would put a secret, and eight more bytes, in every vote.

**Test.** `DeclineMultipath.BlanksTheOptionOfASynAckAndMendsTheChecksum`.
