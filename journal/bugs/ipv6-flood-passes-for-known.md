# An IPv6 flood passed for known IPv4 networks

**Found by** the model-labelled tester of the core. A forwarder knew 10,000 IPv4 networks, and a SYN flood came from random IPv6 addresses. Two in three players from known networks needed a second try.

**Cause.** An IPv6 /32 was hashed into the 16 bits that name the IPv4 /16s, so 15% of the flood was familiar.

**Fix.** IPv6 networks have 131,072 places of their own. The hash has no key, since the sites share their sets, and a sender who can choose a network can as well forge a known one.

**Cost.** A set takes 32 KiB in place of 8. `Networks` messages keep their form: 0.5.0 ignores the new offsets, so during an upgrade the two releases do not share their IPv6 networks.

**Left.** Each 1,300 known IPv6 networks let 1% of such a flood pass.

**Test.** `FamiliarNetworks.IncludeNoIpv6OneIfAllClientsHaveIpv4`.
