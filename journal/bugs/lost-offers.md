# A lost offer, and an admission that comes twice

## A lost offer

**Found by** a model-labelled review of 0.3.0, in `lossy-network`: 14 of 17 slow handshakes had lost their `Offer`.

**Cause.** After `Chosen` the ingress waited 126 ms for the collector's admission. The client's first timeout is three times its handshake, so two later losses in a row made it late.

**Fix, in part.** On links that are known to be lossy, a SYN is admitted at `Chosen`. Slow handshakes in a run fell from 7 to 3. The server may get that SYN twice.

**Open.** Until a forwarder has seen a loss, it still waits.

**An attempt that was not kept.** The ingress also admitted every SYN whose round had been on time. Both `Admit`s bore a flag, and the gate heeded the first. It needed an exact table, carried through a handover, to deliver each SYN once.
That cured the test, and 8 of 1,000 seeds broke a promise against 10 without it. But `Answers.ASynThatAFailureHoldsUpIsLeftForItsRepeat` then had a handshake of 359 ms, where 350 are allowed.
That SYN had no second `Admit`: its collector admitted it when a restarted forwarder's vote came, 248 ms after the offer. So a collector must first learn to leave such a SYN for its repeat.

**Tests.** `Openings.ALostOfferCostsNoTime...`, and `KnownIssueOpenings.ALinksFirstLossCostsAHandshakeNoTime`.

## A first datagram that arrives twice

**Found** when `kernel.kernel_path` failed once on busy cores; that this was its cause is an inference.

An ingress admits a flow again if the host's answer is late, and the gate delivered the datagram each time. It now remembers the latest admissions of UDP flows, in 512 kB, and only answers a repeat.
An agent's successor does not know them.

**Test.** `Openings.AFirstDatagramArrivesOnceThoughItsHostIsAskedAgain`.
