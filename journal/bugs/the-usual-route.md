# The route to one prefix closed every host

**How it showed.** An outside check gave every game host a blackhole for 1.0.0.0/24, as a block list would. All of them reported "no default route", and closed.
A peering for that prefix moved the uplink to the peering's card, and a strict reverse-path filter then dropped every player under a ready status.

**Cause.** Linux looks up addresses, not default routes, and both nodes asked for one address: 1.0.0.0, or 2000:: for IPv6.

| Option | Why not, or why |
|---|---|
| Another single address, such as a reserved one | Bogon lists blackhole just those, and a table from BGP never has them. |
| Read the `/0` entry from the list of routes | It ignores policy rules, and a host with a full table has none. |
| Try addresses until one matches a `/0` | My first design. On a host with a full table on one card and a default on another, one withdrawn prefix would still move the uplink. |
| **A majority of eleven addresses** | No prefix up to a /8 moves more than one vote. It takes 88 netlink requests a check, in place of 8. |

A model-labelled review then blocked or peered more than half of the addresses, and so closed a host or moved its uplink. A default route now wins if three addresses take it, and counts as present if one does.

A host counts as having had a default route once nine addresses had routes, and as having lost it below six, so that one prefix cannot do both.
A host whose routes reach most addresses with no `/0` now looks up each player, where before it hung those whose prefix was withdrawn.

**Not done.** Players inside a blackholed prefix, beside a default route, still hear nothing. A lookup for every player would find them, but it ignores packet marks, and could reset players that a marked route serves. Whoever adds a blackhole means silence.

## Routes that the agent did not see

With `nexthop_compat_mode` 0 a route names only a next-hop object, so the agent knew just the hop that one lookup had taken. It now reads the object and its group.

The list of routes stopped after 16 reads, about 2,000 routes. Reading a million routes at each check is too slow, and notices of changes overflow when BGP converges.
So the list is read round and round, for 10 ms at each check and 100 ms at the first. A million routes take 0.67 s to read, and so 14 s a lap. A device counts from when it is seen until a whole lap has missed it.

## Several gateways

The plan was to call several next hops without `fib_multipath_use_neigh` a fault. That closes every host of a fleet with two uplinks and Linux's defaults, at an upgrade, though nothing has failed.
The agent sets it instead, and has the fault only if it may not. It also has Linux probe each gateway that nothing has confirmed for a second, and changes a route when one fails, since connected sockets keep their hop until then.
A failed gateway is a fault only if lookups still choose it: all hosts of a rack share their gateways, and would otherwise close together.

My first test had a card for each gateway, and hid a second cause. With both on one card, the replies that pass through the agent left by the first gateway whatever its state, since the kernel's redirect takes a device and chooses the hop itself. The agent now names a sound gateway while another is silent.

**Still open.** IPv6 has no such setting. Linux avoids a failed gateway only on a host that does not forward, and only until it asks that gateway again: `test_known_issue_so_is_one_of_ipv6`. Nor does a resilient group of next hops avoid one. Replacing the operator's route would cure it, and would fight any routing daemon.

## Filters ahead of the agent's

The agent lists each way out's filters. The four links ahead of all filters go first to devices that have an earlier one. Where no link is to be had, the agent overtakes a filter of its own priority, and calls any other a fault.

**Tests.** All six of `tests/kernel/test_routes.py` fail on 0.4.0. The rest are in `test_uplinks.py` and `test_gateways.py` beside it.
