# The soak with one starved node at a time

**Found by** the soaks of 0.5.0, which reset 1,527 and 449 players of live servers on busy cores. They were called void, and not traced.

**One cause was the drill's.** Its hosts have no kernel, so an agent that was silent for 1.15 s was taken for dead. The model-labelled tester of the core got 2,752 such resets from a starved agent in a drill, and none in the lab, with real kernels.
The drill's relay now answers for the kernel of an agent that is starved or slow to start. It can do so only at the wide-area address, so a monitor asks there too after 200 ms with no answer.
Nothing answers during an `agent_restart`'s stated time, or on several machines.

**Three were the product's:** [a monitor that heard no kernel](bugs/one-slow-monitor.md), [late reports](bugs/late-reports.md) and, for the hangs, [a stale queue](bugs/stale-queue.md). None is proved to have struck in those old runs.

## The run

    scripts/drill scenarios/long/starved-soak.toml

Both programs ran at once, under the mended drill, on three cores of a machine whose load average was 70 to 200 on 32. Each column is one run.

| | 0.5.0 | With the fixes |
|---|--:|--:|
| Connections | 497,532 | 490,047 |
| Second servers, doubled datagrams, left hanging | 0 | 0 |
| Resets of live servers' players | 21,619 | 3,263 |
| Late resets | 4,709 | 1,811 |
| Late deliveries | 15,843 | 25,534 |
| Late answers | 11,482 | 10,822 |
| Calm refusals | 218 | 379 |
| Holds left 210 s after the load | 336 | 1,731 |
| A forwarder's memory at 9, 18 and 30 minutes, MiB | 62, 60, 63 | 61, 69, 68 |
| An agent's | 36.4, 37.4, 40.0 | 37.0, 38.4, 41.6 |

The 3,263 resets came in eight bursts. Each struck only the host whose agent was being starved, to 0.3 ms in 700 or 1 ms in 300, and 5.2 s or more after that had begun. Two of those agents had also been restarted.
That fits the rule for an agent that is silent for 5 s, since on those cores such a turn often brought no CPU at all. The heartbeats themselves were not recorded. No reset had the cause `cut`.

Some of the added late deliveries may be players who used to be reset. That was not checked. The agents' memory grows alike in both, and was not traced.
The scenario has since been given 420 s without load, and restarts no agent while one is starved. Its first five minutes then had 80,012 connections, with no wrong reset and no hang.
That run ended with a site dark, so nothing yet shows that the holds that were left go away.

A site's loss under 60,000 connections and 3,000 new a second held on five cores, with five copies and with three, as it does with 0.5.0.

## The resets, traced

A run of 240 s on shared cores reset 327 players, again all of the agent that was being starved. We then read that agent's CPU time after each turn, in a small drill beside two busy loops.
Just before its players were reset, eight turns in a row had brought it 2 to 51 µs each, and not the stated 300. So it had had no turn for 5 s, and the verdict was the promised one.
The fault was the drill's, whose turns could pass in the wait for a core. It now repeats such a turn. With real kernels, an agent that was stopped for 700 ms at a time, for 20 s, kept its players.

**The holds** were no leak. That run went on for 400 s without load, and ended with no hold and no vote. The first had waited for 210 s, and a UDP flow lasts for 300.

**The agents' memory** rises in steps of up to 3 MB, which fit the queues of a starved node, and creeps as tables of a fixed size are first touched. We took no profile of the heap.
A faster drill gave each agent about 140,000 connections, 70 crashes of forwarders and 55 of etcd's leader in 280 s, which is more than the whole soak does. Over the second half of it they grew by 0.3 to 0.4 MB.

## The whole run again

It ran on three cores, with the first form of relief. Of 489,568 connections none hung or reached a second server, and no hold or vote was left. 719 resets, 2,190 answers and 13,842 deliveries were late, and 7 players were refused in a calm.
The four agents that never restarted had 36 to 38 MiB after 9 minutes, 38 to 40 after 18, and 40 to 42 after 30. So their memory is not shown to be flat.

**217 live players were still reset,** in one burst, 6.6 s after their agent began to get 0.3 ms in every 700. That agent did deliver some packets 3 s before, so it was not wholly without turns.
Our guess is that one step of its loop took all of its 2 ms between two heartbeats. That is not traced.

A starved node is now [relieved of its duties](relief.md).

**Tests.** `Relay.AnswersOnlyForTheKernelThatItIsToldOf`. The throttle has none of its own.
