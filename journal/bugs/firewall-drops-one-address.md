# A forwarder announced an address that its firewall dropped

**Found by** a tester of the operator's tools. One forwarder accepted forwarded packets by address, and `service apply` added a second. It stayed ready, and a third of
that address's UDP players heard nothing. A first IPv6 address beside a default-deny IPv6 firewall was accepted too, and then made every route a last resort.

**Cause.** The firewall's test had one verdict for each family, which any packet could pass, and it knew only the services in force.

**Fix.** The kernel counts arrivals by address, and 16 addresses are tried in each turn. A forwarder tries a proposal's new or changed addresses before it is ready for them.

**Cost.** A fault still lowers all of a forwarder's routes, since its keeper offers one metric. With thousands of addresses, a new rule against one is noticed within a minute.

**Test.** `test_each_address_must_pass_the_forwarders_firewalls`.
