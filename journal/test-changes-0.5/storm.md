# Tests that changed with the storm after a loss, and with slow routers

| Old | New | Why it is as strict |
|---|---|---|
| `Handover.AnAgentKeepsItsDeposits` put its vote in the page. | It puts it in the deposit's bytes. | Only the message's form changed. |
| `overlap` was 10% of the drawn runs. | It is 9%, and the new kind `slow-router` is 1%. | A run of a named kind is unchanged. |
| `check_timing` counted every deadline from the fault. | In `slow-router` runs alone, a client that had a packet routed to the dark site gets the router's time on top. | No other kind sets `route_moves_at`, so their judgement is unchanged. |
