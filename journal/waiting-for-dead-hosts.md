# Why a dead host is waited for

## The problem

Two refusals last for up to 280 s after a host has died. A UDP client with a fixed port cannot use that port again. And if
a shard must be rebuilt meanwhile, it takes no new connection at all: one drill refused 2,076 in a calm that way. Both were
looked at again, for a safe way to shorten or narrow them. None was built, and this is reasoning, with no new runs.

## Where the time goes

| Part | Time | What it rests on |
|---|---|---|
| Until the host is retired | 120 s | A silent host may only be cut off. It stops itself after 90 s. A reboot or `backend retire` ends this part at once. |
| Until it is forgotten | 160 s | A client resends a SYN for up to 140 s, and the dead host may have got the first copy. |

A resent SYN looks like a first one, and a UDP flow's next datagram like a new flow's first. Only the votes tell them apart,
and a rebuild is the case in which the votes are lost. The model's `REBUILD_NO_WAIT` and `FORGET_NO_WAIT` each give a second backend.

## Options

| Option | Why not |
|---|---|
| Refuse only the tuples that Maglev gives to the dead host | An ingress skips hosts that it suspects, and sites have different tables. Any tuple can have gone to any host. |
| Refuse for a few seconds, so that every old client has given up | The refusal can be lost, or ignored by a UDP program. Promise 2 holds under any loss. |
| Trust the one home that is left | It lacks what the other two granted without it. That is rare, and most likely just as a site dies. |
| Stop admitting after 5 s out of touch, and count the wait from then | It saves 115 s of 280, for TCP only, at the price of a second fence in rule 10. |
| Keep the votes in a mapped file | It covers killed processes, but not a reboot, and [costs every packet](planned-restart.md). |
| Empty a dark site's seats, and have the others copy from each other | With two of three seats filled every quorum has both, so one home is witness enough. This would end the three-site case, and is the one to try. It changes rules 1 and 8, and needs a site to write another's seating. |

## What stands

The wait needs two faults: a dead host, and within 280 s the loss of most of a shard's homes. With six sites that is four
homes of one shard. Open connections resume meanwhile, and new ones are refused in time. The last option [has since been built](one-witness.md).
