# A reload just after a start killed the agent

Found by a model-labelled review of 0.3.0. Signals were taken only after the BPF programs had loaded, 170 ms in, and to `Restart=on-failure` a death by SIGHUP is a clean exit.

Blocking them first left 15 ms, in which the libraries load. So the units are `Type=notify`: the node says that it has started once they are blocked, and systemd holds
reloads back until then. They also have `Restart=always`. Whoever sends the signal by hand in those 15 ms still kills the process.

Test: `test_systemd_sends_no_reload_that_could_kill_the_node`. It stands in for systemd.

**Cost.** `systemctl start` waits until the node has said that it runs, and a node that exits cleanly is restarted unless systemd stopped it.
