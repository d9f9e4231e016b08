# A second copy, or a question, passed for the answer to a SYN cookie

Found by a model-labelled tester of real sockets. After an agent's pause of 150 ms, a server with SYN cookies read 10 of 600 requests twice. The question's case was a known issue.

**Cause.** After a slow handshake the ingress tunnels a client's first segments again, 500 ms later. A short connection had closed by then, and the copy was a valid answer to its cookie.
Linux's check sees only the difference between the two numbers, to within three. So on older kernels a later segment fits too if both ends have sent as much, and so does the agent's question.

**Fix.** Once a connection is over, the gate replaces any bytes that fit by a question, which draws the same ACK or RST from a server without cookies. No question fits, unless the server has only answered the SYN.

A bare FIN still passes. Replacing it too reset a simulated client whose last ACK had been lost.

**Still open to doubt.** If the agent restarts between the close and the copy, and the kernel passed that close, the next agent does not know of it. That takes two stalls of one agent within 500 ms, and was not tried.

**Tests.** `FarEnds.BearSecondCopiesAfterTheyHaveClosed` and `QuestionForServer.NeverFitsTheCookieOfAConnectionThatWasUsed`.
