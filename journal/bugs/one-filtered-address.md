# One filtered address closed a host to all games

**Found by** the tester of set-ups from the field. A game was launched on an address that the network did not yet allow, and the old game refused 30 of 30 players.

**Cause.** Any failed test of replies was a fault of the whole host. It also took every connection out of the kernel, and a client's resend at any address counted against the failed one.

**Fix.** Each address of each service fails by itself, and clients' evidence counts only for their own address. A service closes when it has no tested address left. The status still reports the fault.

**Cost.** A heartbeat closes services, and not addresses. So if only one host has a filtered address, it now refuses its share of that address's players, where the other hosts used to get them. That is a known issue.

**Failed.** A tester of the fix found that a service with only IPv6 addresses, which no probe tries, stayed open behind a check of every source. It now closes when all the host's probed addresses have failed. That tester also found that an IPv6 client's proof reopened a host whose only IPv4 address had failed, which then refused its share of the IPv4 players. Such a service now stays closed, so a check of IPv4 on every host still closes IPv6 too.

**Tests.** `test_a_check_of_every_source_closes_many_services_soon`, `test_a_filtered_address_leaves_the_hosts_other_addresses_open`, `ReplyTestTest.AnotherServicesFilterLeavesThisOneOpen`.

## Its players now go to another host

That cost was a regression from 0.5.0. A heartbeat now uses the highest 28 bits of `closed` for the addresses that the host cannot send from, the monitors pass them on, and placement prefers a host without the flow's bit.
It is only a preference, so two addresses that share a bit cost balance or nearness, and never a refusal. Claims and address affinity still come first.

**Cost.** A fabric that has had over 36 services needs those bits, and keeps the refusals. A page of changes holds 20 exceptions, where it held 24.

**Failed.** A field of its own broke the upgrade from 0.5.0, which reads the same messages. With a new version of the datagrams the bits have got that field after all, so the number of services no longer matters. It costs a byte in each heartbeat and exception, and a page holds 16.

**Test.** `test_the_players_of_a_filtered_address_go_to_another_host`, which was an expected failure.
