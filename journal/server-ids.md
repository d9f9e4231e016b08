# A datagram names its server

**The problem.** A player's new address is a new tuple, so 4 of 18 QUIC downloads on six hosts survived one, which is chance.

| Where ids come from | Verdict |
|---|---|
| Claims in etcd, as for ports | Each server's start needs a write and a wait for the forwarders, and fails without etcd. A freed id may pass to another server while clients still send it. |
| A hash of the host's name | It survives a reboot, and so leads old sessions to a new server. |
| The host's node id, and the backend's rank | Chosen. Node ids never repeat, and every forwarder already knows whether one lives. Nothing is stored. |

**The check.** Without one, turning `affinity = "quic"` on would end every connection with a random connection id, since each would name an unknown host.
So 24 of the 64 bits are a keyed hash of the rest. It is SipHash, because clients see the result and the key is the tables' seed.

**Where it is enforced.** The ingress puts the named host into `Open`, and the runner proposes no other, whatever happens to the round. The gate has the last word, so an ingress
with older services can cause a refusal and no wrong answer. A NAT may hand a held tuple to another client, so the gate reads the id of every datagram. Keeping those flows
out of the kernel would have been the short way. The kernel instead compares the id with the host's own, and leaves anything else to the agent. A service with no ids pays one lookup in an array for that, which was not timed.

**Not built.** QUIC-LB's encrypted ids would hide which connections share a server. They would need a key in every game server, and AES in the kernel's program.
