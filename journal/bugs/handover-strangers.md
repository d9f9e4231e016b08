# A container could read the key from the handover socket

Found by a model-labelled review of 0.3.0. The socket is abstract, so it belongs to the network namespace, and it checked only the caller's numeric user.
A container on the host's network got the keys and all descriptors without asking.

Now each side signs the other's nonce, with its side and the socket's name, under each of its keys. The two lists also show whether the key files are one step of a
rotation apart, so no key is sent. A caller that has not signed holds no place: the next one displaces it. Its parcel must be a memory file of 1 kB at most.

A socket in a folder of mode 0700 was not taken. A forwarder has no folder outside systemd, and a container's root may have it mounted. So another process can
still take the name while the node is away. That gives it nothing, but the node then warns, and needs a restart in place of a handover.

The cost is one more round trip, while the old process serves. Tests: `test_only_a_caller_with_the_key_...` and `test_a_successor_takes_nothing_...` in `tests/control/test_handover.py`.
