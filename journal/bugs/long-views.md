# Views of thousands of hosts

**Found by** a model-labelled review of 0.3.0.

| Seen | Cause | Fix |
|---|---|---|
| With 5,400 hosts in trouble no view could be sent, so all hosts would have fenced themselves. Past 8,000, a dead host stayed alive. | Each view held every exception, in one datagram, and the rest were cut off. | A long list goes as numbered changes, with no limit. Hosts are told only of forwarders. The monitor merges sorted lists, and only when one has changed. |
| A search of 6,000 hosts took 2.7 s of an ingress's thread. | Each answer walked all hosts. | The walk goes on where it stopped, and only a search's last answer is weighed. |
| With claims and the weight 0, one forwarder relayed a site's traffic, and `status` said that no host accepts. | Such hosts all lay at the start of the line, and counted as closed. | Each lies at a point that its name picks. Its beat says that it is closed only for its weight. |

**Cost.** While changes are missing, a reader takes the listed dead for suspect. A lost page delays a verdict by a beat or a round trip.

**Not chosen.** To report the weight 0 as open: a change of weight would then wait for etcd, and address affinity would ignore it.

**Tests.** `ManyHosts`. Their first forms, with up to 5,400 agents, failed on 0.3.0. They now use 600, and demand that no datagram passes `max_datagram`.
