# A full table made open connections late

**Found by** the tester of stress.

**How it showed.** With one site's table full, another's loss made 57 to 78 connections over 1 s late.

**Cause.** Most likely [the wrong capacity](capacity-of-the-smallest-site.md), which slowed their handshakes and so lengthened their TCP time-outs. Builds without that fix show it, and the build with it does not. The tester's suspect, that an overflowed home passes moved packets through the limits for forged ones, is unchanged and was not shown by itself.

**Fix.** That of the capacity. The worst delay fell from 1.06 s to 0.80 s.

**Cost.** None.

**Tests.** `test_a_full_table_makes_no_open_connection_late`.
