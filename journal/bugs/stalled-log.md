# A log that nobody read hung the node

Found by a model-labelled review of 0.3.0. With its pipe full, a thread blocked in a message under a lock that the packet thread takes, and the host was declared dead.

A thread of its own now writes the log, from a queue that drops its oldest lines. That alone moved the hang to the exit, and so into an agent's restart. An ending process
therefore gives a log that takes nothing 100 ms. The keeper of a forwarder's routes lets them go before it says why.

The cost: a crash can lose the last lines. Test: `test_a_node_whose_log_nobody_reads_serves_and_stops`.
