# The test of tunnels failed by chance

`TunnellingTest` got nothing at its agent's socket in 3 cases of two runs of the suite on a busy machine. Each had an IPv6 tunnel.

The likely cause, from the kernel's behaviour and not from a capture: an address with `nodad` can be bound at once, but a work queue adds its local route later, and a datagram that comes first is dropped.
The rig now waits for that route. No demand changed, and no product code.
