# An upgraded host had no spare copy of its claims

**Found by** a review. Only a change of the claims wrote the spare, so until then a damaged `claims.json` lost them all.

**Fix.** An agent that loads the file writes the spare if there is none. It leaves the file itself alone, so a full disk puts no claim in doubt.

**Test.** `test_nor_does_one_that_an_earlier_release_wrote_with_no_spare`.
