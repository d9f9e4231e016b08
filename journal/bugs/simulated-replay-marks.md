# A doubled datagram in the simulator

**Found by** `simulate --kind race --seed 246`. A server got a datagram at 21 s, and again at 35 s, after its agent had restarted four times and the forwarders dozens of times.

**Cause.** A table has a replay mark for each seat, and a retired sender's gives way when all are used. That run had 8 shards, and so 24 marks, where a real table has thousands.
The manual states the limit: a copy that the network holds up across its receiver's restart may pass.

**Fix.** Simulated hosts get 512 more marks, and the seed now holds. Other changes had come in meanwhile, so that is no strict proof. The product is unchanged.
