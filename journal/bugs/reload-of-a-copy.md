# `config reload` confirmed a file that the node never read

**Found by** the tester of the operator's tools, who gave it an edited copy. `backend add` did the same.

**Cause.** The command printed its argument, and the node read its own path.

**Fix.** The request has a digest of the text, and the node refuses unless its own file has the same. Paths are not compared, since a container sees other ones.

**Cost.** A node of 0.5.0 ignores the digest.

**Test.** `test_a_reload_confirms_no_other_file`.
