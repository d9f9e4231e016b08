# An agent's restart without a pause

## The problem

A restart paused every connection of the host until the new agent served, which takes 0.2 to 0.8 s after it is started. Two rules caused that, though the old programs stay in the kernel with all that they need.

- A forwarder took a suspect host's packets out of its kernel, 200 ms after the agent's end, and sent them sealed. Only an agent can open those.
- The host's programs stopped after 900 ms, so that no reply could outrun the resets of a verdict at 1,150 ms.

Both rules are older than [the kernel's echo](kernel-echo.md), which puts that verdict off to 5,150 ms. That entry turned a longer lease down for the resets' sake. It overlooked that the lease can follow the echoes, as the verdict does.

## Options

| Option | Verdict |
|---|---|
| [A quicker start](bugs/agents-own-start.md) | Tried before. An agent that is started after 950 ms is late at any speed. |
| A lease of 4.9 s | No. If no question arrives, the verdict comes after 1.15 s, and replies would outrun its resets for 3.7 s. |
| Tunnel to any suspect host in the kernel | No. A dead host's clients answer probes, and those answers must reach the process. |
| The ingress writes tunnels in user space | Not built. A killed agent's whole load would pass through the forwarders' threads. |
| **Each echo renews the lease, and forwarders tunnel to a stalled host** | Chosen. It adds no message and no timer. |

A monitor now asks after 100 ms of silence in place of 200, so the first view that suspects the host also says that it has stalled. A renewal is a compare-and-swap that cannot revive a lease which has ended or been withdrawn.
`spec/lending.pml` has it, with a planted bug for a renewal without a bound.

## What the kernel may not carry alone

The programs on devices outlive the agent, but the one at socket lookups does not, and a new container's device gets none. Those two catch a datagram that the host's NAT leads to a second server.
TCP needs neither, since another server has no socket for the connection.

Our first rule passed a datagram if its socket was still open. That would have left a way to a second server for 4.9 s: a new NAT rule for a live server's port.
Our second gave the datagram its socket (`bpf_sk_assign`), in the belief that Linux then looks for no other. A test that adds a redirect during the absence showed the second server getting it: NAT's input hook takes an unconnected socket away again.

So from 200 ms after the agent's last turn, a datagram passes only to a named target, or while the program at socket lookups is still there, as it is for a frozen agent. It keeps its socket then too, because Linux forwards no packet that has one.
**A killed agent's other UDP flows still pause.** To carry them, the lookup's link must outlive the agent: in systemd's descriptor store, or in the supervisor of a container. The programs would notice that by themselves.

## What it costs

- The echo is not authenticated, so a stranger can keep the lease going. So can a monitor that does not hear the answers, until its verdict. Replies may then outrun the first resets, by 3.7 s and 0.9 s. The next packet of each client draws another reset, within the 7 s of a silent agent.
- A forwarder used to keep a stalled host's packets for a while, and send them when it was back. Now a packet that the host's kernel leaves to a killed agent is lost, and TCP or the nudge makes up for it.

## Measured

`tests/kernel/test_stalled_agent.py` has each player answered after 1.1 s of absence, with the agent frozen, and each TCP player with it killed. [Under load](real-path.md#measured) the median delay is gone, but the new agent is then overloaded, and a fifth of the messages are late.

## Left

The new agent has new maps, so each connection's next packet passes through it once. It could inherit the old maps only through a mount or another process. Replies through an exit stop when their pass ends, which the exit could renew for a stalled host.
