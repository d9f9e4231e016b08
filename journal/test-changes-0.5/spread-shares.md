# The hosts' shares in the drill on three machines

`test_three_machines_judge_one_drill` asked that every host got between 0.4 and 2 times its due. It failed once with 2.26, on a machine that ran 55 busy processes; we did not keep that report.
Six more runs showed that the lost site's two hosts are due only nine connections each, and gave 0.45 to 1.61. By the binomial law, one of them gets three or fewer in about 3% of runs with a perfect balancer.

The test now judges the four hosts that survive, which are due 53 or more, between 0.45 and 1.7. That is over four standard deviations, and narrower than before. The lost site's hosts must get more than none and less than three times their due.
