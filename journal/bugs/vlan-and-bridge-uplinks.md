# Hosts on a VLAN or a bridge

Found by a model-labelled review of 0.3.0.

**How it showed.** On a VLAN whose card had an address too, every open connection hung. On a bridge with br_netfilter, players' packets skipped the host's NAT, so containers' connections were reset.

**Cause.** The tunnel was unwrapped on the card, with its tag still on. And a packet that was unwrapped on the uplink itself went on in the same buffer, which the bridge had already taken through PREROUTING.

**Fix.** Tagged frames are left to the VLAN device's own filter. An unwrapped packet is always redirected, which makes it forget its tunnel.

**Cost.** 0 to 4 µs of a round trip of 23 µs, in three noisy pairs of runs.

**Test.** `test_players_packets_pass_the_nat_of_a_host_on_a_bridge` in `tests/kernel/test_uplinks.py`, which fails on 0.3.0. The VLAN's test beside it needs the 8021q module, and has not yet run on a kernel with that.
The script that it was made from passed with this fix on Linux 6.1.
