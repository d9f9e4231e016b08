# Kernel tests that a stalling machine could fail

[The entry](../kernel-tests-by-chance.md) has the causes and the counts. No check of a packet's server, source or content has changed.

## Limits that are wider

| Test | Old | New | What keeps the old one |
|---|---|---|---|
| `nudge`: a slow router | At most 1 s with the nudge, and more without | The line is at 1.05 s, between the measured 0.92 to 0.95 s and 1.15 to 1.20 s | `twin.slow-router`; `NudgerTest.ALostSitesClientsAreNudgedLateInTheSecondAndNotForLong` |
| `nudge`: a slow restart, now `test_both_ends_go_on_soon_after_a_slow_restart_of_the_agent` | 1 s | 1.5 s. It still demands nudges. | `NudgerTest.OnlyASlowRestartIsAGapAndBothEndsAreNudgedAtOnce`. The old limit also bounded the real start at about 400 ms, and **nothing does so now**. |
| `endings`: ENet's goodbye, now `test_an_enet_game_hears_that_its_server_is_gone` | 2 s | 3 s. ENet alone takes at least 5. | The simulator's `check_reset_in_time`, which judges UDP flows too |
| `kernel_path`: a connection returns to the kernel | A wait of 2 s | 20 s | The time was no promise. Twenty packets in a row must still skip both processes. |
| `vanished_servers`: a link that is away for 0.9 s | No flow ends | The same, unless the link was measured to be away for over 1.2 s | The same test, whenever the machine lets it keep its time |

## The same limits, in running time

The clock of `tests/kernel/running_clock.py` stands while a watcher is kept from a core, or from the kernel's lock on network changes, for over 15 ms. After a core's stall of over 100 ms it stands for 1.5 s more.
On a calm machine these checks are as strict as they were. On a busy one they are looser by what was measured, and each failure prints that.

- Every `wait_until`, and the time-out of `recv` on every socket of `Lab.open`. That covers the limits of 1 to 8 s in `gateways`, `host`, `host_firewall`, `host_repair`, `routes`, `shaper`, `source_check`, `udp_nat` and `uplinks`.
- The measured times in `endings`, `gateways`, `host_firewall`, `host_repair`, `kernel_path`, `nudge`, `operation`, `placement`, `site_loss`, `stalled_agent`, `uplinks` and `vanished_servers`.
- Loops that sent a fixed number of datagrams until an error came, in `gateways` and `host_firewall`.
- The three deadlines of `independent.kernel`, by `--allow-standstills`. The whole independent check does not use it.

## Others

- **BFD** waits for 3 s in every test with BGP. A site has the shipped 150 ms again before it goes down, which is the only fault here that BFD finds.
- `vanished_servers`: both listeners must be reset within 2.5 s. The second had 0.5 s from the first, and so up to 3.
- `kernel_path`: the lease's tests first wait until the kernel has the flow, and send for 1.1 s in place of 1.
- `nudge`: the limit of 2.5 s for a young connection is gone, since its only caller demands 1 s.
- `exchange` skips the late answers to marked tries. A try's answer is now checked for its content, which `kernel_path` did not do.
- `limits` waits until the counts are collected, and still demands their exact values. It waits for the warning in `status`.
- `programs` runs for 12 s in place of 6, at the same rates. `start` sends until a second after the first answer, and for at least the old 2 s.
- `gateways`: the known issue's 2 s stay on the wall clock, or a standstill would let it pass.
- Sleeps of 0.3 to 0.7 s for a node to see a change are 0.7 s of running time. After an agent's restart, the tests wait until it says that it has started; `strict_host` then rests for 0.7 s, where it slept for 1.
- `host_firewall` waits 2 s after it rewires a container, and `host_repair` for the filter on a new uplink. Neither sends in the first moment after those changes any more.
- A new container is used only once the agent has its filter on the container's device. So no test sends to one in its first second any more, in which up to 4 ms of datagrams are lost.
- `test_containers_networks_that_come_and_go_are_no_fault` has moved, unchanged, to `test_churn.py`.
- New: `test_its_route_outlasts_a_long_wait_for_the_kernels_lock_on_network_changes`, which failed before its fix.
