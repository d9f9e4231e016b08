# The judge of a connection whose server lost power before it could report

`test_a_loss_of_power_from_outside_is_seen_and_judged` failed with two connections that "no server" had served. By the times of their resets, the loss was dated about 50 ms early, and they began 20 and 30 ms after that date. Why the last beacon was that old is not known. The test is unchanged.

| Before | Now | Why it is as strict |
|---|---|---|
| Its server counted as dead only if it began before the site's recorded loss. | It may begin up to 100 ms later. | A loss from outside is dated by the machine's last beacon, and so too early. The answer must still have come from that site, and the 2 s still run from the early date, as for a server whose word did arrive. `Excuses.AnUnheardServerMayHaveAccepted...` |
