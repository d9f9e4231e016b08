# A successor got the last server's players once its claim had lapsed

**Found by** a tester of games. Players of an unclaimed port stayed quiet until the next server's claim had lapsed, and then reached that server.

**Cause.** Only claims in force made a new socket another server's.

**Fix.** So does a socket's having heard a claim's player.

**What is left.** A successor that has had no player is not noticed, and the next agent does not know who has.

**Test.** `test_a_successor_whose_claim_has_lapsed_gets_no_players_of_the_last_server`.
