# No node started on a CPU without AES-NI

A tester of other systems found this on QEMU's default model. The agent registered, and exited with "cannot compute AES-GMAC". Version 0.5.1 ran there, and the upgrade has no way back.

**Cause.** Debian's intel-ipsec-mb has no code for such a CPU, and the choice between it and OpenSSL was made by the build.

**Fix.** OpenSSL computes the same tags if that library cannot start.

**Cost.** One branch for each datagram. The tests need qemu-user.

**Test.** `wire.without_aes_ni`.
