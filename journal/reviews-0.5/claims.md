# Review: claims, repeated resets, clashing ports and the drill's status

A model-labelled review, by a model that wrote none of this work. The runs had three sites with real sockets, BIRD and etcd, on three cores.

## Changed tests

Each row of [the list](../test-changes-0.5/claims.md) was compared with its diff, but for the stand-in in `etcd_faults_test.cc` and the scripts in `bench/`. All are as strict about the new rules.
The drills in CI pass `--allow-excused`, so they accept the same runs as before. A new test demands the status 4 without it.

## Attempts

| Fix | What was run | Verdict |
|---|---|---|
| A claim's 200 | One port moved among three hosts nine times, with 24 TCP and UDP players straight after each answer. Also with a site cut off from etcd, with address affinity, with weights of 0, and during handovers. | Held. No player reached another host. One was refused during a handover. |
| The same | One forwarder in each of two sites was cut off from etcd. | Claims got 503, as the manual says. In a large site one such forwarder holds back the whole site's word. |
| A claim's end | `claim --while` was killed while its server ran. The agent was paused for 4 s under `--ttl 3`. | **Broke:** all 8 UDP players of a live server were reset, and none under 0.4.0. A lapse now ends no flow, and both runs hold. |
| The same | After a lapse: the server died and another took its port, with and without an agent's restart between; another host claimed the port. | Held. |
| The same | After a lapse, a claim with no `process` took the port while the first server still ran. | Its UDP players were reset, since that is another claimant. That is the documented rule. |
| The same | The server was replaced while its agent was dead, and the new one claimed nothing. | The four UDP players who were sending reached it until the agent was back. |
| Repeated resets | A host, and then a site, lost power. Each client dropped every RST for 300 ms from its first. | Held: all were told within 1.6 s. Under 0.4.0 every silent client hung. |
| Clashing ports | An agent started with the example of 0.4.0's manual. | **It refused a file that had worked.** Now only `config check` fails. An upgrade with such a file kept all 96 sessions. |

## Not run

An agent on a forwarder's machine, `ttl_s=0` from a container, and the drill's exit status were only read. Nothing was run under load, or with a storm of resets.
