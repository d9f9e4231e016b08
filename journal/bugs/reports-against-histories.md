# Two drills' reports differed from their histories

The last check of 0.5.0 saw that in 2 of 44 drills, and did not trace it. It was tried again with the first 21 drills of `tests/independent/run --seed 77`, three at a time on three busy cores, since an earlier case had come with overload.
Fourteen of them had findings there, and two were void, but no figure of a report differed from its history. That is too few to show that the fault has gone. The check makes this comparison in every run.
