# The agent's ARP questions kept a guest from its address

**The problem.** A `backend.target` was a guest with dhcpcd and a static address. After its restart, dhcpcd reported a duplicate address and had none 20 s later, so all players were refused.

**Cause.** The agent asked from 0.0.0.0, so as to change nobody's table. By RFC 5227, section 2.1.1, such a question from another machine means that it is about to take the address. The agent sent one every 150 ms while the guest was silent.

| Option | Verdict |
|---|---|
| Keep 0.0.0.0 for the questions to a known hardware address | No. A guest keeps that through a restart, so one such question can still fall into its check. |
| Look up the route's source for each question | No. That is two more calls to the kernel for each container, twice a second. |
| **Keep the route's source for as long as the host has that address** | Chosen. It is what Linux itself asks from. With no source, nothing is sent. |

**What it costs.** A router that answers ARP for a guest now answers the agent too, as it always has in IPv6. A guest that ignores the host's address no longer answers, and Linux's own verdict on it counts.

**The other probes.** IPv6 solicitations have always had a source, and a guest that is checking its address ignores those. The searches that the agent asks Linux for have the host's address. The tests of hooks and of a forwarder's firewall end inside the host. The anycast addresses lie on a device with no ARP, and get no check for duplicates.

**Tests.** `tests/kernel/test_starting_guests.py`. The IPv4 case fails on 0.5.1, and the IPv6 case passes there too. With dhcpcd 9.4.1, run by hand, the guest now gets its address.
