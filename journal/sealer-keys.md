# A key for each sealer

## The problem

Version 0.2.0 signed every datagram with AES-GMAC under the cluster key itself. The nonce was the sender's id and a counter that began at the
process's `random_seed`. A restarted forwarder builds two or three sealers from one configuration (its caretaker, the caretaker again under a newer
id, and the forwarder), and they can speak under one id. In `all-forwarders-killed`, 10 to 12 of 36 processes signed different datagrams with one nonce.
Two such datagrams give away GMAC's hash key, and with it an observer can forge any message.

No test saw it, because the simulator and the fixtures gave each object a fresh seed, which production did not.

## Options

| | Cost | Verdict |
|---|---|---|
| Draw a new seed at each of the three places | None | It mends the case. The fourth place would break it again. |
| A random 96-bit nonce for each datagram | A call for randomness a datagram | One key may sign only 2^32 such messages. A fabric at 5 million datagrams a second gets there in 15 minutes. |
| A MAC with no nonce, such as keyed BLAKE2b | Several times GMAC's time for each byte (not measured here) | Too slow for 40 Gbit/s. |
| A key for each sealer, from the cluster key and a salt that the sealer draws itself | 12 bytes a datagram, and one derivation for each peer process | Chosen. |

The constructor takes no seed and the class cannot be copied, so a caller has no way to cause a repeat. A receiver keeps a derived key only after it has verified a datagram,
so made-up salts cost a derivation each and no memory.

## What it changed elsewhere

The simulator's digest covered whole datagrams, which are now random in their salt and tag; it leaves those out. We thought of letting the simulator
pass a salt in. That is exactly the door by which tests and production came to differ.

`tests/control/test_nonces.py` taps real processes through three rounds of restarts. It requires that nonces *do* repeat, so that it is the keys that are tested.

## The upgrade

Keeping version 1 readable would have kept the hole open, so the versions do not mix. A rolling upgrade would make each half declare the other dead.
With no forwarder running, nobody can be reset, and the agents' tables are enough to rebuild from. `tests/upgrade/run` does that with 48,000 connections: none was reset.
Nor was any in five runs of 19,000 on the final code. The drill's verdict was "broken" in six of the seven runs, since a stop of 1.5 s makes some bytes and answers late; one run also refused 71 clients afterwards.
