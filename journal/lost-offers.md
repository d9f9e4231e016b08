# A lost offer, and an admission that comes twice

## A lost offer

**Found by** a model-labelled review of 0.3.0, in `lossy-network`: 14 of 17 slow handshakes had lost their `Offer`.

**Cause.** After `Chosen` the ingress waited 126 ms for the collector's admission. The client's first timeout is three times its handshake, so two later losses in a row made it late.

**Fix, in part.** On links that are known to be lossy, a SYN is admitted at `Chosen`. Slow handshakes in a run fell from 7 to 3. The server may get that SYN twice.

**Open.** Until a forwarder has seen a loss, it still waits. The whole cure is to admit every SYN twice, and have the gate deliver one. That was not built: the gate would have to tell this copy from a client's resend,
and the ingress could no longer leave a held-up SYN for its repeat, since the collector may have admitted it.

**Tests.** `Openings.ALostOfferCostsNoTime...`, and `KnownIssueOpenings.ALinksFirstLossCostsAHandshakeNoTime`.

## A first datagram that arrives twice

**Found** when `kernel.kernel_path` failed once on busy cores; that this was its cause is an inference.

An ingress admits a flow again if the host's answer is late, and the gate delivered the datagram each time. It now remembers the latest admissions of UDP flows, in 512 kB, and only answers a repeat.
An agent's successor does not know them.

**Test.** `Openings.AFirstDatagramArrivesOnceThoughItsHostIsAskedAgain`.
