# The first upgrade, and replacing a dead machine

## From 0.1.0

The handover's format changed, so a running 0.1.0 node cannot hand over. On SIGUSR2 the new process names both versions and ends, and the old one
goes on. The package restarts nothing. The way up is therefore a restart of one node at a time. It was tried with real processes, one run each:

| Trial | Result |
|---|---|
| Agents, then forwarders, under load | 4,822 connections went on; none was reset or refused; the worst delay was 77 ms |
| Forwarders, then agents | The same, with 264 ms |
| A site is lost and returns halfway through | Every promise held |
| Old agents with new forwarders, the reverse, and a mix of both, in `site-loss` and `site-return-kept` | All six held |
| The same three in `seats-move-while-dark` | Held with new forwarders. With old ones it fails as 0.1.0 alone does: 715 refused in a calm, 4 to 6 unanswered |
| The kernel's TCP, TUN devices and BGP: 48 streams through every node's restart | All went on |

**Agents go first.** After 9b31c1f a forwarder asks a host to send a UDP flow's refusal, and an old agent ignores that. The three restart trials held again.
But new forwarders with old agents answered 3 UDP flows late in `rebuild-held-up`, in both of two runs; the reverse had 1, and new nodes alone none.
On a starved machine that order also broke `site-loss` once, before its first fault, with 263 late. It held when run alone. The cause was not traced.

`tests/node/released_test.cc` opens a table and etcd's values that 0.1.0 wrote.

## A dead forwarder's number

In 0.1.0 a new node displaced whoever had its name. Two machines with a copied file then displaced each other without end, so a node at another
IP address was made to wait. But nothing ends a dead forwarder's registration. Its replacement waited for ever, unless an operator came.

| Option | Why not |
|---|---|
| Take the number once its holder has no seats | A site's only forwarder keeps them, and a live newcomer has none. |
| Ask the holder's admin port | It may be on loopback, or absent. |
| Take it after a fixed wait | A copied file would still displace a live forwarder, only less often. |

So the newcomer marks the registration in etcd as claimed. A live holder writes it again without the mark. If the mark stays for 5 s, the
newcomer takes the number. In one trial a copy waited 12 s beside a live holder, and was ready 7.6 s after the holder was killed.
A holder that is cut off from etcd, or runs 0.1.0, is displaced as before. That resets nobody.

Displacing a host does reset its players, so an agent still waits for the host's retirement. With no operator that took 122 s. `backend retire`
accepted a killed host after 0.2 s, and its replacement was ready 0.05 s after its start.
