# A reload confirmed a new `copies`, and ignored it

**Found by** the tester of grown fabrics.

**Cause.** `check_reload` compared neither `copies` nor `panels`.

**Fix.** It refuses a change of either, and names `site copies`. A file that only catches up with the fabric's value is taken.

**Cost.** None.

**Test.** `test_a_reload_takes_only_the_fabrics_copies`.
