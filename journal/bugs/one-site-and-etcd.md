# One site refused half of its players after one machine died

**Found by** the tester of grown fabrics. The manual put a single site's only member of etcd on its first forwarder's machine, and promised that the site outlives one of several forwarders.

**Cause.** Seats move only through etcd, which had died with their holder.

**Fix.** The manual's single site has three members on three machines. The program is unchanged, so a fabric that was set up with one member still refuses until it has three. That stays a known issue.

**Set aside, unbuilt.**

- The lone member on a game host. The site would outlive either machine, but a routine reinstall of that host would lose etcd's data, and its death would stop all claims.
- An epoch that each seating reserves for an heir, who takes it without etcd. Ledgers and deposits count as complete because etcd shows that nobody has held the seat in between. An unrecorded holder breaks that, and so risks a second server.

**Test.** `test_the_manuals_etcd_outlives_any_one_machine` runs the manual's command.
