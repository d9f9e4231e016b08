# A restart takes nothing from a UDP flow's 300 s

**Problem.** A flow could end early in two ways, and its client then reached a second server.

- The time in which its agent did not run counted as idle. A client that spoke again at 299 s, in the middle of a restart, was not heard, and neither was its server.
- The kernel carries a flow, and the agent reads of its datagrams once a second. One that passed just before a crash went with the kernel's table. So a flow that was heard at 200 s ended at 300 s.

**Choice.** An agent that does not run sees no quorum, so its absence is given back as a short split is. The table's last heartbeat dates it. No UDP flow ends until the sweep has taken up that time.
A flow that the last agent had lent begins its 300 s again. The agent takes a flow back after a rest of 20 s, so that only those in use are renewed.

| Option | Why not |
|---|---|
| Renew every UDP flow at a restart. | It is simpler, but keeps all the ended flows of the last 300 s for as long again. That may double the table's use, and an agent that keeps crashing would end none. |
| Renew the lent flows, and take none back. | A flow stayed lent until its end, so this is nearly the same. |
| Count on the awake clock, as before. | It stands still in a pause, so a pause was never given back. |

**Tests.** `IdleFlows.*`, of which four failed before.
