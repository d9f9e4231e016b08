# A limit on file sizes ended every forwarder

A tester of suspected defects found this. The flow log reached the limit, which anybody's refused SYNs can bring about, and SIGXFSZ killed all three forwarders.

**Fix.** A node blocks that signal, as it does SIGPIPE, so only the write fails. That covers its other files too.

**Cost.** None.

**Test.** `test_a_flow_log_at_the_limit_on_file_sizes_only_leaves_lines_out`.
