# A deleted pod did not restart its crashed agent

Found by the tester of the clients. After SIGTERM the supervisor serves on until another pod has taken over, but it ended with its last child, whatever that one's status. So a crash during a slow image pull reset all of the host's players.
It now ends only when its agent has exited with 0, or another pod has the table. The cost is that a pod whose agent keeps failing may use its whole grace period.

Test: `test_a_deleted_agent_serves_until_its_successor_has_come`.
