# A datagram lost as a forwarder returns

**Not fixed.** `test_a_forwarder_that_is_told_to_stop_loses_no_datagram` failed once in a whole run of the tests, at 4f6b958. Alone it then passed 48 times.

To reproduce it, repeat that test's restart 60 times with `restart_after_ms=500`, in 14 labs at once. Ten of 14 labs lost datagrams at 4f6b958, ten at 0728500 and nine at b88c03c. So it is older than those commits.

- It always happened while the router was returning to the new process, and never while it left the old one.
- One to ten of 80 datagrams were lost, and that forwarder's share is about ten.
- Two seconds later no forwarder or agent had counted a drop for them.

We have two guesses, and tested neither. `Lookups::resolve` drops a UDP packet that was passed on, uncounted, trusting that the copy arrives. Or the packets are lost in the kernel while the new process sets up its device and programs.
