# A late SYN of an aborted connection reached a second server

**Found by** the simulator, once its random runs had hosts with exits: `--kind race`, seeds 4 and 32.

**Cause.** A gate that resets a connection itself, for lack of a way back or of a server, gave up the hold at once. That is how a client that misses its RST gets another. But a copy of the SYN may come for 15 s, and was placed afresh. Rule 5 and the model had it right.

**Fix.** Within 20 s of the last SYN, a blank hold takes the old one's place. It keeps the tuple at its server, and disowns every other packet.

**Cost.** If that server has gone, a client that reconnects from the same port is refused until those 20 s are over.

**Also seen.** With exits in only some sites, the checks called resets wrong whose hosts had lost those sites. They know nothing of exits, so the random runs have exits in every site for now.

**Test.** `AbortedHolds.LeadALateCopyOfTheSynToNoOtherHostAndThenEnd`.
