# Rules and shortcuts

Each missed deadline had got a mechanism of its own, and nobody could say which code keeps answers right and which only saves time.
So each of the latter has a switch, which only the simulator turns off.

With every switch on, seeds 1 to 260 have the same digest as before the switches, `f327c1cabacef8e6`.
