# A host stayed with an exit that got no replies out

**Found by** reading the manual against the promises. With one of two exits behind a source check, that exit's players hung.

**Cause.** The probes took whichever exit their witness's address chose.

**Fix.** A host also has each of its exits send the probes, and uses those for which the fewest addresses fail.

**Cost.** One more probe a second for each exit and address, up to 40 a second.

**Failed.** At first they shared the host's own 40 trials a second. A tester of the fix showed that a host with 8 services and 4 exits then took 8 s to find a source check.

**Test.** `test_all_are_served_if_one_of_two_exits_is_behind_a_source_check`. The older test of a host with a filtered exit now names that exit's site in `exit_sites`, since the host would otherwise move to another.
