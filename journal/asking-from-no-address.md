# The agent's ARP questions kept a guest from its address

**The problem.** A `backend.target` was a guest with dhcpcd and a static address. After its restart, dhcpcd reported a duplicate address and had none 20 s later, so all players were refused.

**Cause.** The agent asked from 0.0.0.0, so as to change nobody's table. By RFC 5227, section 2.1.1, such a question from another machine means that it is about to take the address. The agent sent one every 150 ms while the guest was silent.

| Option | Verdict |
|---|---|
| Keep 0.0.0.0 for the questions to a known hardware address | No. A guest keeps that through a restart, so one such question can still fall into its check. |
| Look up the route's source for each question | No. That is two more calls to the kernel for each container, twice a second. |
| **Keep the route's source for as long as the host has that address** | Chosen. It is what Linux itself asks from. With no source, nothing is sent. |

**A wrong guess.** We took it that a guest which ignores the host's address would be left to Linux's own verdict. A question from 0.0.0.0 passes `arp_ignore=2`, and no proxy answers it. One with a sender differs in both, and four cases went wrong.

| Case | What happened | Cure |
|---|---|---|
| The guest answers only its own subnet, and its route names another source. | It had answered Linux, so its silence to the agent reset its players within 2.5 s. | Ask from the device's nearest address, as Linux does for forwarded packets. |
| It has a /32 too, and the host has a permanent entry for it. | It was never identified, so its players hung when it vanished. | The entry says who it is, until it answers for itself. |
| Such a guest had answered 0.5.1. | The upgrade reset its players. | The file tells the two kinds of answer apart. |
| Two proxies answer for it. | Linux delays a proxy's answer to a broadcast by up to 0.8 s, so the other passed for a successor. 0.5.1 could take Linux's own answers so too. | The known one is also asked directly, which it answers at once. |

Asking such guests from 0.0.0.0 again was not built: one that is starting is just as silent.

**What it costs.** A guest that answers no question is missed only when its device goes. A proxy that takes over from a dead one, with another hardware address, looks like a new guest.

**The other probes.** IPv6 solicitations have always had a source, and a guest that is checking its address ignores those. The searches that the agent asks Linux for have the host's address. The tests of hooks and of a forwarder's firewall end inside the host. The anycast addresses lie on a device with no ARP, and get no check for duplicates.

**Tests.** `tests/kernel/test_starting_guests.py`. The IPv4 case fails on 0.5.1, and the IPv6 case passes there too. With dhcpcd 9.4.1, run by hand, the guest now gets its address. `tests/kernel/test_picky_guests.py` has the four cases.
