# Ending a connection only on a proof

## The problem

0.2.0 reset live connections whenever two faults overlapped. Seven small scenarios did it on nearly every seed. Under the
[strict oracle](strict-oracle.md), 300 simulated runs of the `overlap` kind had 91 wrong resets, `cut` 8, `race` 8 and `one-fault` 1.

The cause was one habit. A deadline drew near, and a timer ended the connection on the likeliest story. Each wrong reset that we had found
had added a guard to its own timer, in five classes, and six places could send a RST. Nobody could say what a given reset rested on.

## Options

| Option | For | Against |
|---|---|---|
| One more guard for each scenario | Small steps | It is how we got here. Guards on one timer moved the error to the next. |
| Never reset without a quorum | Trivially right | An even split would hang its clients, and they are owed an answer in 2 s. |
| One pure decision that needs a named proof, and otherwise waits | Chosen. It is tested row by row, and each reset is counted and logged by its proof. | Under two faults an answer can be late. |

The proofs are in [the protocol](../docs/internals/lookup.md). *Gone* and *dead* were easy. All the trouble was in *cut*, which says that
this client's own path was out for a second. The ingress knows how long the host has been silent. It does not know where the client was.

## Showing that a client stayed

| Try | Result |
|---|---|
| The client has a cached route here, so it lives here | Wrong in `cut` seed 207. It had left, and passed by once. |
| Always wait until 1.7 s into the cut | Late for any client that is first seen after 1 s, and still a guess. |
| Only packets that reach the open case count | Right, but late. A case opens when the host is suspect, 200 ms in, and a sparse client's next packet is a second off. |
| Those, and the cached route's time of last use (16 ms ticks) | Chosen. A TCP client is probed half way through the stay and at its end. |

Things that we got wrong on the way:

- **The probe.** A SYN-ACK made from the client's own packet harmed the tuple's *next* connection if that packet was a straggler. Probes now use the numbers in the votes.
- **The time of the probe.** One at 440 ms was swallowed: Linux answers one in 500 ms, and another node had just had that answer. They are 510 ms apart.
- **One packet.** We let a lone packet, late in a cut, end a UDP flow. One packet shows no stay.
- **A second try.** We took a new UDP flow's second try for its last, however early in the cut it came. An open flow that passes by twice looks the same. It must now come half a second in.
- **A client's pace.** We believed a sparse client's last packet for 950 ms, even if it sends every 280. Holding it to its own pace removed one wrong reset in 1,700 `cut` runs, and added one late answer.
- **A client's own ICMP errors** waited in the backlog through a split. About one drill in five with reused UDP tuples had a flow whose server had stopped answering, and an old flow's
  error would do just that. They are no longer kept with no quorum. We inferred this cause, and have not traced it.
- **An isolated site** has sent its players away, so it believes only packets that come after the router has had time to move them.
- **A pause of our own.** What lay in a socket through a pause looks fresh. No proof counts time from before it, and a gate opens no UDP flow from such an Admit.
- **Whose silence.** A site with no forwarder is silent long before the way to its hosts is cut, so the hosts' own silence counts too.
  And one late heartbeat makes an old split look new, so a client is taken to have stayed only after a quorum that lasted.

## The model

We meant to write `spec/ending.pml` first, and wrote it after the first version of the code. It still found a bug that thousands of seeds had not:
votes that were read before a host fell silent do not prove a UDP flow dead, since the host could release them and the tuple open elsewhere.
It finds 13 planted bugs, and its largest safe run has 7.3 million states.

## What it cost

Per 1,000 simulated runs. 0.2.0 had 3,000 seeds of each kind; each later column had fresh ones.

| Wrong resets | 0.2.0 | At first | After the fixes above |
|---|--:|--:|--:|
| `one-fault` | 0.3 | 1 | 0 |
| `cut` | 42 | 0 | 0 |
| `race` | 16 | 4 | 1 in 700 runs |
| `overlap` | 571 | 11 | 2 |

We now wait where we guessed. In `overlap`, late resets went from 28 to 48, while late answers fell from 36 to 13. One `one-fault` run and four `cut` runs in 1,000 miss a deadline.
[A second pass](unseen-clients.md) followed. What is still wrong is in [the README](../README.md#known-issues).

The change removed 1,464 lines of `src/fabric` and added 1,163.
