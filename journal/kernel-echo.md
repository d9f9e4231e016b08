# A stalled agent is not a dead host

**The problem.** An agent that did not run for 1.15 s got its host's players reset, though their game servers lived. A CPU limit during a restart was enough, and so were swapping and a file system that held up writes.
It had been listed as forced by the 2 s for a reset. It is not, since a dead host's kernel answers nothing and this one's does.

## The options

| Option | Verdict |
|---|---|
| A later verdict for every host | No. A dead host's clients are owed their reset in 2 s. |
| Ping the host | No. It takes a raw socket, firewalls drop it, and a rebooted machine answers too. |
| A second process that sends heartbeats | No. It stalls with the agent under one cgroup's limit, and is one more thing to supervise. |
| Let the kernel pass packets for longer | No. The lease keeps replies from outrunning a verdict's resets. Connections pause instead. |
| **The agent's tc program sends a question back** | Chosen. It outlives the agent, ends with the boot, and needs no core of the agent's. |

A monitor asks every 50 ms, from the suspicion until the verdict. While answers come, the verdict waits for 5.15 s of the agent's silence. It comes 1.15 s after the last answer if that is sooner.

The question is a datagram of its own, not an empty tunnel. A running agent would count a tunnel with a nonce for a token as forged, and a tunnel has no bit to tell a question from an answer, so two hosts could be made to bounce one for ever.
It has its own DSCP, because a sender joins datagrams to one peer into a run, and the program would not see it inside one.

## What else had to change, and wrong guesses

- *A later verdict is enough.* No: an ingress resets the clients of a host that has had no verdict for 2.3 s, as behind one-way cuts. So views say that a host has *stalled*, and that rule waits.
- *The latest view says whether a host has stalled.* A pause of the site's only monitor took the word away, and 46 of 96 clients were reset. Each node now remembers it for as long as that trouble lasts.
- *Every monitor that watches a host may ask.* A host beats to other sites while it has no monitor of its own, and then stops. Those sites took a healthy host for stalled, which broke three old scripts. They now ask only while the host's site is silent.
- A monitor that has never heard an agent does not call it stalled, or each restart of a monitor would undo an old verdict for 5 s. At first it said nothing of the echo either, and a model-labelled review reset a stalled host's clients by restarting its site's only forwarder. Its report now has a flag for the echo, which puts off a verdict and undoes none.
- *The membership says which nodes are hosts.* A monitor that had not read of a new host asked nothing, as a simulated run showed. The agent's own heartbeats now count too.
- An agent that runs and hears nobody, as behind a firewall, turns the echo off. So does one with no way to its players. Their clients keep their 2 s.

## Measured

| Simulator, 300 runs from seed 7000000 | Before | After |
|---|--:|--:|
| `one-fault`: live connections reset behind an outage | 724 | 666 |
| `overlap`: the same | 2,504 | 2,262 |
| `one-fault`: UDP flows that opened as a stall began, and waited for over 2 s | 0 | 2 |

The last row is part of the price: the stalled agent may have admitted such a flow, so nobody else may refuse it.
If the machine dies a second or more into a stall, silent clients are probed afresh. On links of 175 ms their reset then comes up to 3 s after the death, and within 7 s of the stall's start.

A drill's agents have no programs in a kernel, so there a silent agent is dead after 1.15 s, and the drill's judge is unchanged.

**Tests.** `StalledAgents` and `KernelEcho` in virtual time, and `tests/kernel/test_stalled_agent.py` with Linux. What stays forced is `KnownIssueResets.APausedMachineOrALongStalledAgentKeepsItsClients`.
