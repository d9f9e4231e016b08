# The fenced host's test failed by chance

`test_a_host_that_fences_itself_with_no_players_is_not_waited_out` kills an agent, and writes a fence time that has passed into its table and its witness.
It wrote one microsecond after the machine's boot. A witness whose fence is over an hour old is removed by the next node that starts anywhere on the machine, and other tests start nodes all the time.
The agent then had no witness, rightly did not trust its empty table, and left its tombstone in etcd.

Starting a second agent between the write and the restart gave the same failure at the first try. The test now writes the present time, and passes with that second agent too.
Its assertions and waits are unchanged, and so is the product.
