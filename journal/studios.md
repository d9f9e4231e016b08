# Keeping studios from each other's slips

In a trial with two studios, one's claim token ended the other's match, one's `service apply` removed the other's idle service, and
nothing recorded who had drained a site. Keys for single hosts would stop an attacker too, but they change the wire and etcd's access. These three changes stop the slips.

**A token for one service** begins with the service's name, so the admin port derives one candidate and needs no list of services. The
request then sees only that service's backends, in the one function that picks a claim's backend. A former name still counts, or a rename would let every running match lapse.

**`--only`** builds a whole list from etcd's tables and the file's, and reads it with the same code as a file. So overlaps are found once. The list is
written only if etcd's record is unchanged since it was read, so two studios at once cannot undo each other.

**A dry run** asks no host. Proposing and then withdrawing would give the true answer, but hosts take a proposed address for their own, and a
proposal displaces that of a command that is running.

**The author** could have been a field in each drain, weight and block. That changes five stored values, and loses who *removed* one. Instead
the etcd client adds one entry to a command's first write, so a change and its entry stand or fall together. `service apply` adds its own to the write that
puts the services in force, since a refused one also writes. The log is trimmed by the commands, to 1,000 entries, which costs each change one more read.
