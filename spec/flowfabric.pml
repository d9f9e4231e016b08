/* The fabric's rules for one 5-tuple. README.md says what is modelled, and how; run it with ./check. */

#include "state.pml"
#include "ingress.pml"
#include "home.pml"
#include "host.pml"

init {
  d_step {
    for (i : 0 .. SITES - 1) { home[i].life = (COLD -> NEW : READY) };
    for (i : 0 .. HOSTS - 1) { host[i].life = (LATE_HOST && i == 1 -> UNREGISTERED : RUNNING) };
#if LEDGER
    home[0].writes = 1; ledger.line = 1;
#endif
    started = true;
    settle()
  };
#if NEW_ISN
end_of_syns:
  d_step { syn_lives -> syn_lives = false };
#endif
  /* The client falls silent, and the time within which its packets may reach an ingress and leave it ends. */
end:
  d_step { watched_open -> watched_open = false; end_lookup(); settle() };
#if COLLECT
  /* Every offer quoted a stamp that its collector gave out before that. By the collector's own clock they all lapse. */
end_of_offers:
  d_step {
    offers_last -> offers_last = false;
    for (i : 0 .. ROUNDS - 1) { round[i].offered = round[i].offered && BROKEN(NO_LAPSE) };
    settle()
  }
#endif
}
