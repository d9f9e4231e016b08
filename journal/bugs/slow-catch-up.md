# Why a catch-up took 1.9 s

## The problem

In `slowest-packets` a site dies and another's forwarder restarts. Its catch-up took 1.83 to 1.97 s, of 2 s allowed.

## A wrong guess

We blamed the copy: a busy source serves at a sixteenth of its pace. But at a tenth of the load the catch-up still took 1.52 s, and with no site lost,
150,000 votes took 0.65 s on Kestrel's links. Timed alone, the copy took 0.09 s at a tenth of the load, and 0.36 s for 300,000 votes.

The logs showed the rest. The dead site had etcd's leader. The forwarder's registration went to a member that passed it to the dead leader, and it was lost without a word.
Copies of a write went after 0.5, 1.25 and 2.4 s, so the forwarder registered up to 0.7 s after the election.

## Options

| Option | Why |
|---|---|
| A copy every 200 ms | No: [copies bury a busy etcd](../membership-in-etcd.md), and a whole fleet may start at once. |
| Let the member refuse while it has no leader | No: the write is lost in the second before the member knows. |
| Ask the member for its term, and send a copy when that changes | Chosen. The question needs no quorum, and a slow member is asked less often. |

`catch_up_ms.max` at a twentieth of the load, one figure a run:

| Before | After |
|---|---|
| 1,522, 1,625, 1,762, 1,645, 1,756 | 1,041, 1,151, 766, 1,734, 1,527, 999, 935, 954, 1,057, 1,770 |

The mean fell from 1.66 to 1.19 s, but the worst did not. An election takes 1 to 2 s from the leader's death, and that is etcd's.

## The slowest packets

Delays of 74 ms appear at every load. They are 30 ms of waiting for the crashed home, before it is suspect, and then the 44 ms trip to another site.
The rise to 173 ms at the catch-up's end did not appear on 8 cores, with 300,000 votes to merge or at a fifth of the load. Three sources together send
3 million entries a second, which probably fills the inbox of a forwarder that is already busy. That is untested, so the pace was left alone.
