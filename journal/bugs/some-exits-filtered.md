# A host stayed with an exit that got no replies out

**Found by** reading the manual against the promises. With one of two exits behind a source check, that exit's players hung.

**Cause.** The probes took whichever exit their witness's address chose.

**Fix.** A host also has each of its exits send the probes, and uses those for which the fewest addresses fail.

**Cost.** One more probe a second for each exit and address, up to 40 a second.

**Failed.** At first they shared the host's own 40 trials a second. A tester of the fix showed that a host with 8 services and 4 exits then took 8 s to find a source check.

**Test.** `test_all_are_served_if_one_of_two_exits_is_behind_a_source_check`. The older test of a host with a filtered exit now names that exit's site in `exit_sites`, since the host would otherwise move to another.

## With only one sound site

**Found by** a tester of that fix. The host kept its filtered exit, and reported nothing.

**Cause.** A miss counted only if two other sites could send from the anycast address: one to the witness, and the witness back. And the witness was chosen by the host's site, so a far exit could be its own.

**Fix.** An exit's witness and controls are chosen by the exit's site, and one sound site may send both controls. That is weaker evidence, so it only moves a host to another exit, and gives no fault.

**Cost.** One more probe in each doubted trial of an exit.

**Test.** `test_a_filtered_exit_is_left_though_only_one_site_is_sound`, which was an expected failure.
