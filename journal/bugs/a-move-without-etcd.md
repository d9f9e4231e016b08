# An agent that moved while etcd was down lost its players

**Found by** a model-labelled tester. The agent restarted with another port in `node.address`. It took up its table, was not heard, and all its players were reset.

**Cause.** The others learn a known host's address only from etcd, and an agent without etcd knows only those who speak to it.

**Fix.** A move within the machine is allowed only while the old address is there and free. So the agent first asks etcd for a quorum read and its alarms. If that fails, it stays at the old address, and logs why.

**Cost.** Such a start takes two round trips to etcd more, and 0.6 s at most. The move waits for the next restart, and until then a reload is refused and a handover finds no agent, as after any edit of `[node]`.
An etcd that fails just after its answer, or a move that was vouched for because the old address has gone, still costs the players.

**Test.** `test_a_host_keeps_its_address_and_its_players_until_etcd_can_record_a_move`.

**A dark first member.** The same tester found that the question only ever reached the first endpoint, so the move was put off at every start. All members are now asked at once, and the registry begins at the quickest.
If none gives a quorum read within 0.4 s, the agent still stays, and only its log says so. Test: `test_a_host_moves_with_its_players_though_the_first_member_of_etcd_is_dark`.

**A far etcd.** Another model-labelled tester moved a host that was 60 ms from every member. The question was answered in time, but the registration takes some twenty round trips more, and all the host's players were reset.
The others take its datagrams from any address, and only send to the old one. So the agent now reads there too, until nothing has come for 5 s. The kernel's tunnels are not taken there.
Test: `test_a_host_moves_with_its_players_however_long_etcd_takes_to_record_it`.

**An etcd that nobody follows.** Found by reading. A member that was restored alone, or a marked etcd, answered the question, and the host died unheard. The same read now fetches the cluster's recorded id and the mark.
Test: `test_nor_does_it_move_on_the_word_of_an_etcd_that_the_others_do_not_follow`.

**Open: a second restart.** A model-labelled tester restarted the agent again before etcd had the move. `owner.json` then has only the new address, so it does not read at the old one, and its players are reset.
No fix was tried; that file would have to keep both until the membership shows the new one. The move itself lost about 50 datagrams of 7 players, in a gap of under a second.
Test: `test_known_issue_a_moved_agent_may_restart_before_etcd_has_its_address`.
