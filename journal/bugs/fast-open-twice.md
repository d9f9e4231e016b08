# A Fast Open request was read twice

**Found by** the tester of clients.

**How it showed.** About 20 of 3,000 short requests reached the server's program twice, around short cuts.

**Cause.** The ingress repeats an `Admit` whose answer is late. The gate dropped the copy only while the connection was open, and compared an ISN that already included the SYN's data.

**Fix.** A SYN with data is dropped if its `Admit` has come before, or if its handshake has ended. None of 3,153 requests was then read twice.

**Cost.** If the host itself loses such a SYN, the client's resend repairs that, and not the ingress's.

**Tests.** `FastOpen.ARequestIsNotDeliveredAgainAfterItsConnectionHasClosed`.
