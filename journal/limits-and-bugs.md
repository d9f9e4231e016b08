# Which known issues are limits

0.5.1 listed 104 known issues. Some were bugs, and some were cases in which two promises conflict, which also stood in the guarantees. A reader could not tell what might be fixed.

## The test

A case is a limit only if two runs need different answers, and look the same to the node that decides. Each was checked by reading, and keeps its test.

| Case | The other run | Is the answer the lesser harm? |
|---|---|---|
| A paused host, or a starved agent | It never runs again. | No: it is a wrong reset. But promise 3 demands one within 2 s. |
| An isolated site's UDP players | The site is dead, and its clients only listen. | The same. |
| A client that crosses a split twice | It stayed on the wrong side. | The same. |
| Forwarders that were replaced unawares | etcd is down and a host has died. | No, but that run takes two faults, and this one takes many more. |
| UDP in a split; no majority left | The other sites are cut off, and serving. | Yes. We asked whether a minority could still probe silent TCP clients. It would then reset those that a short split would have spared. |
| Clients with no record left, or out of reach | There is no such client. | Yes. Its next packet is answered. |
| A lossy host; a NAT pool in a flood | The next packet gets through; the SYN is forged. | Yes. The client's time-out bounds it. |
| A route that the router drops; a copy of etcd | The route is taken, but draws no player; it is the real etcd. | Yes. Neither ends a connection by itself. |
| A site that is alone for 90 s | Most sites live, and give its 5-tuples away. | Yes: a reset, in place of a second server. |
| A server that claims late, and restarts | Its successor claimed before it listened. | The same. |
| A dead agent on a live machine | The agent is restarting. | Yes: late, in place of a wrong reset. |

## What did not pass

- **A source check in only one family or protocol.** The agent could test each, so the two runs need not look the same.
- **A container behind a gateway that vanishes.** One that has answered before and then stops does not look like one that never answers.

Neither is a limit merely because the agent does not ask today. Each has had an attempt that failed, since it would have harmed sound hosts: [a probe to the anycast address](source-checks.md), and [asking the container's sockets](bugs/container-behind-a-gateway.md).
