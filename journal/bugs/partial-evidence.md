# Resets on old or partial evidence

**Found by** a model-labelled review of 0.3.0, in the simulator.

| Seen | Fix | Test, which fails on 0.3.0 |
|---|---|---|
| A report of 17 s ago completed a majority. | A report counts for 1,150 ms, and the link's round trip. | `FalseDeaths.AnOldReportCompletesNoMajority` |
| "Every host has denied it", though a newer host had it. | Any newer node that is heard or listed shows that the membership lags. Denials prove nothing while a suspect site's hosts are not heard, since a new one would be as silent. | `IngressAnswers.TheOldHostsDenials...` |
| New forwarders buried a live host whose site had none, and which had not heard etcd. It beat to their predecessors. | Monitors send views to the hosts of a silent site, 128 a beat. | `FalseDeaths.NewForwardersFindAHost...` |
| Two forwarders that had lost their seats unawares formed a quorum of the old epoch, and found no vote. | An ingress that knows that it lags needs every site in sight to say "nobody has it". | `UnawareHolder` |

**Cost.** With a lagging membership and a dead home in a live site, a reset for *gone* waits.

## Two stale forwarders that hear no other

They were a quorum of the old epoch with nobody to correct them, took the third site and its hosts for dead, and reset its connections as *gone*.

**Fix.** Two quorums can be apart only if some site is divided. So while the silent sites, and those with a silent forwarder that is still seated, are a quorum, the homes' "nobody has it" is not enough.
Every host is asked, even the dead, who get one round trip to answer. Those in sight must all deny it. With etcd in reach a dead forwarder soon loses its seats, which ends that state.

**Cost.** In that state a reset for *gone* takes a search of the hosts.

**Failed.** To begin only at the forwarder's verdict. The dead were then first asked just as a UDP flow's refusal was due, and two tests of `TwoFaults` were late.
Not chosen: to withhold the proof whenever a membership lags and a site is silent, which would leave clients unanswered in a site's loss.

**Limit.** The site is not seen to be divided if the forwarder that took the seats had none in the stale membership. So the hosts are also asked while a site is silent, and a host's heartbeat shows a membership that no forwarder in sight has.
That leaves a new forwarder beside stale hosts, or a stale ingress that is no monitor. Those were only reasoned.

**Test.** `UnawareHolder.TwoThatHearNoOtherForwarderResetNobody`.

### Just after their paths return

In 28 of 125 runs that moved the clients within a second of the paths' return, one was still reset.

**Cause.** An ingress that knew its membership to lag waited one round trip for the hosts, and then did without their answers, even those of hosts that it heard. The hosts' ways to it were still changing, and lost 70 ms of answers.

**Fix.** Every live host of its membership must deny the tuple, whether that lags or not. For TCP the dead get 400 ms more, since one lost datagram was enough in 3 of 360 runs with 5% loss. None of those runs now has a reset.

**Cost.** In that state a TCP reset for *gone* comes 400 ms later. A UDP flow may be new, and has no such time.

**Tests.** `UnawareHolder.TwoStaleForwardersResetNobodyJustAfterTheirPathsReturn` and `NorIfADeadHostsFirstAnswerIsLost` each fail without their half.
