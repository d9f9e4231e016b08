# A claim's end ended the lobby's players

**Found by** a tester of games. A container's claim had lapsed, and later players of its port had reached `backend.target`. The next container's claim of another port ended them all.

**Cause.** An ended claim ended every UDP flow of its port. A release did the same to players who had come before the claim.

**Fix.** A claim with a target now ends the server records that name it or its target. One with no target still ends the whole port, since its server is the one that the port leads to anyway.

**Test.** `test_a_claims_end_spares_the_backends_own_players_on_its_port`.
