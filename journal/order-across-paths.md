# A UDP flow keeps its order across the kernel and user space

**Problem.** An outside check sent two datagrams of 1,400 bytes and a short one, back to back: 300 of 300 messages arrived out of order. The forwarder's kernel left the long ones to its process, and tunnelled the short one at once.
There are four such queues: the forwarder's TUN device, the agent's socket, the agent's TUN device for fragmented replies, and the forwarder that joins fragments. Any first packets before a flow is lent meet them too.

| Option | Why not |
|---|---|
| Give the flow back for 200 ms, as for bulk TCP (a prototype) | It covers one queue. And the flow is lent again by the clock, so a busy flow is reordered once at each return. |
| Count each flow's packets into and out of user space | One packet that a queue or a firewall drops would keep the flow out of the kernel for good. A flow has no slot to count in before it is lent. |
| Tunnel long packets in the kernel too | It cannot fragment the tunnel, and the other queues remain. |
| One time for each client's address, which would cover every fragment | A flood of fragments would push all flows into user space. |
| **The slot has the time of the last packet that was left, and the process publishes the time up to which it has sent everything on** | Chosen. Losses do not matter, and the process does nothing for each flow. |

**What each part gains.** `kernel.order` pauses the process that has the long datagram, so each queue has a case of its own. All 12 cases fail in 0.4.0.

| Part | Cases |
|---|---|
| The time in the forwarder's slot | The forwarder is paused. |
| A bit in the first tunnel after a sealed datagram. The host's kernel cannot read those, which mix flows. | The agent is paused. |
| The time in the host's slot, for replies | A fragmented reply |
| An ingress joins the fragments that all come to it. Before, each went to a forwarder that its id chose. | Fragments from a player |

A throwaway sender of bursts and streams, with mixed sizes and gaps of 0 to 4 ms, had 1,743 of 67,200 datagrams overtaken in 0.4.0 and none after. 531 of those were short ones in a new flow's first burst.

**The margin.** The kernel notes a packet some microseconds before it is in the queue, so the process claims only what was noted 250 µs before its pass. It would then sleep with the flow still held back, so it makes one more pass.

**Overload.** Behind a standing queue a busy flow never has a moment with nothing in user space, and after a site's loss that would keep the load on the process for good. So order is given up after 100 ms of backlog.

**Sixteen bits.** A route fills a cache line, and only the key's padding was free. The time comes round in 4.3 s. An old one seems new for under 1% of a sparse flow's packets, which then only take user space.

**A copied fragment.** A model-labelled review saw that the network's copy of a last fragment would be passed on, and complete the datagram again at its home. An ingress now passes on no piece of a packet that it has just joined.

**TCP** is left as it was. It delivers in order anyway, and a download would seldom pause for long enough to return.

**Costs.** A flow's packets take user space for longer after each one that must, and one more passes the agent. A flow that never pauses for half a millisecond stays there. Fragments that come in different passes are also sent to their joiner, in vain.
No speed was measured.
