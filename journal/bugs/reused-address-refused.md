# A new match's first players got an error after its claim was granted

**Found by** the tester of claims and pods. It showed in half of the matches whose container had the address of one removed 3 s before.

**Cause.** The address still counted as vanished until its next answer.

**Fix.** A new claim clears that verdict, and has the address asked at once. The old container's end also removes Linux's entry for that neighbour, which would have swallowed the first packets.

**Test.** `test_a_claim_ends_with_its_container` in `tests/kernel/test_replaced_containers.py`, which joins straight after the claim. The finder's own case, which depends on timing, passed with all six matches.
