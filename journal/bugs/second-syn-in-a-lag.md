# A far client's second SYN was refused late

Found by the simulator, in seed 140000357. The first SYN died with a site. The second came to a far site whose table messages lagged, and was refused after 2,030 ms.

An ingress refuses such a SYN early, by the way that the refusal has to go. But it did so only when it asked again, and it does not ask again while other rounds are winning late.
It now brings the refusal forward at every timer.

The cost: under a queue too, a possible second SYN has less than 850 ms, by the farthest round trip less 100 ms.

Test: `LaggingSites.AFarClientsSecondSynIsRefusedInTimeInALag`. Without the fix, 26 of its 48 clients are late.
