# Two redirected flows became one when `flow-ports` was lost

**Found by** the review of the known issues.

**Cause.** The port by which the server knew a client's second flow was only in that file, which could be lost apart from the table.

**Fix.** Such a flow's server record now says that it has another port. If the port is missing, the flow gets errors, and the first flow goes on. Losing the records ends both, as before.

**Not chosen.** The hold would keep the flow alive, but it has no room left for a port.

**What is left.** Flows that began under an earlier release have no such record.

**Test.** `test_the_second_does_not_pass_for_the_first_if_that_file_is_lost`.
