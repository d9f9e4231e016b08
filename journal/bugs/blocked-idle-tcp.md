# A block of 190 s reset idle TCP connections

**Found by** the tester of blocks and placement. The manual promises five minutes.

**Cause.** The five minutes were the keepalives', counted from the client's last packet, and a block drops the answers.

**Fix.** Keepalives go on for a blocked client until the blocks have been unchanged for five minutes, and for any other until a minute after a block may have ended. There are 25 at most.

**Cost.** While the blocks keep changing, a vanished client's connection lasts up to 195 s longer.

**Test.** `Blocks.AnIdleTcpConnectionHasItsFiveMinutesToo`.
