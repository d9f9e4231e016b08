# `status` said "no quorum" for a moment after a site's loss

Found by `kernel.deployment`, which failed once. With one site of three dead, `status` counted one of the other two as not voting, and exited with 1.

The likely cause, since the logs were gone: the dead site's seats had just been emptied, and the other site's report was still about the seating before. A test that holds back one site's news of etcd gives the same answer.
If enough sites are alive but too few are settled, `status` now looks again for up to 2 s.

The cost: a true "no quorum" of that kind comes 2 s later. Test: `test_status_keeps_its_quorum_while_a_dark_sites_seats_are_emptied`.
