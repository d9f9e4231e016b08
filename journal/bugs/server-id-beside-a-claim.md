# A server id opened flows on another's claimed port

The tester of clients found it. One host had claimed a port, and ten new sockets sent another host's id there. That host's server answered all ten.

**Cause.** A round proposed the named host without a look at the claims.

**Fix.** The round refuses if another host has the port, and the gate if another of its backends has. It costs one look-up for each new flow that names a server.

**Tests.** `ServerIdsTest.AnIdOpensNoFlowOnAPortThatAnotherHostHasClaimed` and `QuicIdsTest.AnIdOpensNoFlowOnAPortThatAnotherBackendHasClaimed`.
