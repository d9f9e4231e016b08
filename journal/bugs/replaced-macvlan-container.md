# A macvlan container's successor got its players

**Found by** the review of the known issues. With the same IP and hardware addresses, the successor kept them for good.

**Cause.** The agent knew a container only by those and by a device on the host, which this kind lacks.

**Fix.** The host has a number for each namespace into which it has moved a device. The agent looks there for the macvlan device with the address that has answered, notes it in `target-stations`, and checks it at each look and at its start.

**What stays.** The kernel's programs can look up no device in another namespace, so datagrams pass until the agent's next look. The expected failure now sends while the agent is stopped. An ipvlan device shares its hardware address, and is not looked for.

**Cost.** One list of the guests' devices for each new target with no link, and two netlink calls for each look. A record of `target-stations` has 8 more bytes.

**Test.** `test_a_macvlan_container_is_told_from_its_successor_also_by_the_next_agent`.
