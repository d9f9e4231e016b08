# A vanished container's listener ignored its reset

**Found by** a second run of `test_one_that_falls_silent_while_the_agent_is_away_has_its_players_told`. With 16 copies at once it failed in 10 of 32 runs, though the agent had counted a reset.

**Cause.** The kernel had passed the connection's last bytes, and what it knew went with the killed agent. The next agent's RST had an old number, and the server that could have corrected it was gone.

**Fix.** If its numbers may lag, the agent follows the RST with a probe. The client's answer finds no hold, and its forwarder resets it with the exact number.

**Cost.** One packet, and a lookup for such a client.

**Tests.** That one, and `test_a_listener_is_told_though_the_next_agent_has_missed_its_servers_last_bytes`. Both passed in 14 of 14 such runs. Without the fix the second failed in one of two, since the agent may have read the numbers in time.
