# Any local user could keep a node from handing over

**Found by** [a model-labelled review](handover-strangers.md), and left open then. The handover's socket has an abstract name, which any process can take while the node is
away. That gave it nothing, but the node needed a restart in place of a handover.

**Fix.** A node that finds the name taken listens under it, with 64 random bits added. A successor looks such names up in `/proc`, tries them first, and passes over
those of other users. Both sides still sign the plain name.

A process of the node's own user can still be in the way, as it could kill the node.

**Test.** `test_a_node_hands_over_though_a_stranger_has_taken_its_sockets_name`.
