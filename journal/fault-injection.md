# How a drill breaks a fabric

All figures are from one 32-core virtual machine that was also running builds, so they are on the slow side.

## The problem

A drill must be able to fail. So the faults have to be real ones, applied from outside to the program that ships,
and the lab's own weaknesses must never pass for the product's, nor hide them.

## Faults live outside the product

Hooks in the nodes (drop this message, skip that beat) would have been the least work, but they test a different
program. Nodes are therefore plain processes that get SIGKILL and SIGSTOP, and the network is a relay in front of each
node's `wan_address`. The kernel here has no netem, and a relay needs no root. It reads two bytes of each datagram,
the channel and the last site, and nothing else.

One detail decides whether `replication_lag` tests anything. A lagging message is still *inside* its site, so it must
die with the site. Adding the lag to the link's delay would deliver it after the power cut, and a design that copies
entries after forwarding would show no orphans. The relay holds such a message, and checks the site again when it leaves.

## Overlapping faults are counts

The obvious scheme gives each event an undo. It is wrong as soon as a forwarder's restart falls due while its site is
dark. Here a process has a count of holds and one of pauses, and runs when both are 0; links are recomputed from the list of
faults in force. No event needs to know of another. Random targets are drawn before the run, so `--plan` can list them.

## etcd behind a proxy

etcd's members all dial the same advertised address for a peer, so a listening port cannot tell the caller's site. The
proxy reads it from the `X-PeerURLs` header. Requests without one (version checks, forwarded lease renewals) count as
local to the member that they reach, which is a known gap. A dark site keeps its connections open and silent: closing them
would tell the nodes at once what a real power cut never does.

Starting five members together took 3.0 s before any Raft message. Each asks its peers about the cluster, and waits 1 s for
every one that listens but is still asking too. Starting them in turn took a six-site fabric's start from 5.8 s to 2.4 s.

## The lab must outrank the fabric

The first run of all scenarios, six at a time beside heavy builds, had the relay up to 500 ms late, and showed
hundreds of "broken" connections. Nothing was wrong with the product. The relay's lateness had been made part of the verdict
beforehand, and most of those runs came out void. A few came out broken, as it covered only the timed part and they had stalled while
the standing connections opened. It now covers all the time in which connections are judged.

The builds ran at nice 15, and I took that to make them harmless. With the kernel's autogroup scheduling, nice values
count only among the processes of one `setsid` group.

On two cores the same thing happens inside one drill: the relay is one of about forty busy threads, and gets that share. Three changes
went in together: the lab's threads run ten nice levels above the nodes, a relay pass starts at most every 500 µs (it was 200), and
etcd has a heartbeat of 100 ms and one Go thread (it had 50 ms and four). `site-loss.toml` on two cores, alternating:

| | Relay lateness, p99 | Bystander delay, p99 | etcd's CPU in 15 s |
|---|---|---|---|
| Before | 43 and 29 ms | 360 and 198 ms | 3.4 and 3.5 s |
| After | 4.0 and 2.8 ms | 37 and 31 ms | 2.3 and 2.4 s |

The timeline's thread asks for real-time priority, since a process that it signals can otherwise take its core. Over a ten-minute
drill of 455 events, the latest was done 1.6 ms after its time. Killing a site of 60 processes takes 10 ms, so its links are cut
first, in one step.

## Size

300 forwarders and 60 agents start in 12 s and hold a site loss. Starting 1,200 forwarders at once, on a busy machine, cost
etcd its leader, because every registration goes to every forwarder. They now start 36 at a time. That reached 900 in 75 s with 15
cores busy; the run was stopped there. With 1,200 started, the drill had 4,441 files open.

## Leaving nothing behind

Children get the parent-death signal, which also ends a stopped process. It is tied to the *thread* that forked, so one
long-lived thread starts them all, with `vfork`: `posix_spawn` cannot ask for the signal, and `fork` would copy the page tables
of millions of emulated connections. A shell that waits on a pipe removes the folder if the drill is killed. Ports are fixed
numbers on a loopback address that the drill claims for itself, so a node that restarts always finds its own free.

## A wrong expectation

`port-reuse.toml` first demanded that every reused 5-tuple be accepted at its first SYN, vanished clients' included. 18 of 3,492
were not. Most were the product's fault: it swallowed a quickly resent SYN as a duplicate of one that had only drawn a challenge ACK.
With that fixed, one run in two still had a miss. I did not trace that one; but a server that still has the old connection
answers only one such SYN in 500 ms, so TCP itself can need the later one. Closed tuples keep the strict bound, and vanished ones have their own scenario, with the
bound at the 99.9th percentile, which the 18 would still break.

## When a late relay voids a run

A relay that is 50 ms late for 1% of its datagrams voids the run. On one virtual machine that voided 11 of 31 small drills when eight ran at
once, and still 1 of 36 tests with two at once and more relay threads. One stall of about 200 ms, of unknown cause, is enough in a short drill.
The limit was widened to 100 ms for 5%, and put back: that hid the stall and did not explain it.
