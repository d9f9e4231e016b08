# A change of a service's first address hung UDP players

**Found by** the tester of field setups, with a server that connects a wildcard socket for each player. The unused first address was removed, or swapped with the second, and 12 of 12 players hung.

**Cause.** Such a socket gets the service's first address, and keeps it. The host looked for sockets only at the present first address, and took a removed one off its device.

**Fix.** The host keeps a former first address, on its device and in that list, until no connected socket has it. It notes them in `udp-sources` in `state_dir`, for the next agent.

Refusing the change was not chosen: `--force` would then have had to end the UDP flows of every other address, which most servers keep well.

**Cost.** While there is a former address, the host lists its UDP sockets once a minute. The kernel's list has room for seven such addresses of a family, with the present ones first.

**Test.** `test_connected_sockets_outlive_their_services_first_address`.
