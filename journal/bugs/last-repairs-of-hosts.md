# Three fixes that harmed other players

**Found by** the tester of the late repairs. Release 0.5.0 had none of these.

**Many UDP ports stalled the agent.** To know a server's workers, it listed the kernel's sockets once for each port, which takes 2 ms. A restart with 5,000 ports took 5 s, and reset players. It now lists 20 ports a second, and meets the others at their next flow. Test: `OwnListenersTest.ListTheWorkersOfOnlyTwentyPortsASecond`.

**A firewall's reload gave masqueraded players each other's ports.** The agent deleted a displaced flow's NAT entry, so that the rule would apply again. That entry was the only record of the masqueraded port, so such a one now stays. Test: `test_a_reload_leaves_a_masqueraded_player_its_port`.

**An open connection counted as half open.** An agent did not retract what its predecessor had told the homes, so the client got only the trickle of probes. Now every overdue handshake is retracted as it ends. A first attempt, in which a new agent took the last 20 s of handshakes for told, missed the slower ones. Test: `ForgedFlows.NorFromThoseWhoseHandshakesEndedAtTheNextAgent`.
