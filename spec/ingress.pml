/* Rules 2, 3 and 7 at the ingresses: rounds, and lookups with their resets. */

#define ENOUGH_GRANTS (QUORUM - BROKEN(SMALL_QUORUM))
#define WON(r) (round[r].grants >= ENOUGH_GRANTS)
#define TARGET(r) ((r) % HOSTS)
#define MAY_TUNNEL (watched_open || BROKEN(NO_DEADLINE))
#define CARRIES_WATCHED(r) (MAY_TUNNEL && syn_lives && !round[r].other)

/* Rule 4. An ADMIT that fails this once fails it for ever, so its round is dropped from the state. */
#define ADMISSIBLE(h, ballot, e) \
  (RUNS(h) && (ballot > host[h].floor || BROKEN(NO_FLOOR)) && (e >= host[h].minimum || BROKEN(NO_MINIMUM)))

inline clear_tally(r) {
  for (i : 0 .. HOMES - 1) { home[i].granted = home[i].granted & ~BIT(r) }
}

inline end_round(r) {
  round[r].t = 0; round[r].epoch = 0; round[r].grants = 0; round[r].watched = 0; round[r].offered = 0;
  round[r].other = 0;
  clear_tally(r)
}

inline end_lookup() {
  lookup.busy = 0; lookup.epoch = 0; lookup.answers = 0; lookup.named = 0; lookup.said_no = 0; lookup.stands = 0;
  for (i : 0 .. HOMES - 1) { home[i].answered = 0 }
}

/* A first try, a retry after a conflict and a rerun after TOO_OLD are all a new round: any host, any ballot,
   and any configuration that has ever existed. The offer leaves at once, since it may be delayed or lost anyway. */
#define START(ballot, e, is_other) \
  d_step { round[R].t == 0 && ballot <= BALLOTS && e <= newest && ADMISSIBLE(TARGET(R), ballot, e) && \
           (NEW_ISN || !is_other) -> round[R].t = ballot; round[R].epoch = e; round[R].other = is_other; \
           round[R].offered = COLLECT && CARRIES_WATCHED(R) }
#define START_FOR_ANY_ISN(ballot, e) START(ballot, e, 0) :: START(ballot, e, 1)
#define START_IN_ANY_EPOCH(ballot) \
  START_FOR_ANY_ISN(ballot, 0) :: START_FOR_ANY_ISN(ballot, 1) :: START_FOR_ANY_ISN(ballot, 2) :: \
  START_FOR_ANY_ISN(ballot, 3)

#define R (_pid)
active [ROUNDS] proctype rounds() provided (IN_PLAY) {
end:
  do
  :: START_IN_ANY_EPOCH(1)
  :: START_IN_ANY_EPOCH(2)
  :: d_step { !CALM && round[R].t > 0 -> end_round(R); settle() }
  :: d_step { BROKEN(RETRY_KEEPS_GRANTS) && round[R].t == 1 && !WON(R) -> round[R].t = 2 }
  od
}

/* The watched connection is established: what a reset of a packet that arrives now must not break. */
#define ESTABLISHED (watched_open && owner != NOBODY && host[owner].watched && RUNS(owner))

/* The ingress resets the watched connection, having declared the hosts in `dead` dead. */
inline reset(dead) {
  assert(!ESTABLISHED || ((dead) & BIT(owner)))
}

/* A lookup for any other packet changes nothing, so only those that could do harm are begun. A UDP packet's
   round is such a lookup too: grants and conflicts name the homes' votes. */
#define BEGIN(e) \
  d_step { LOOKUPS && !lookup.busy && e <= newest && (ESTABLISHED || BROKEN(RESET_LATER_PACKETS)) -> \
           lookup.busy = 1; lookup.epoch = e }
#define ASK(h) \
  d_step { (lookup.named & ~lookup.said_no & BIT(h)) && RUNS(h) && !(NEW_ISN -> host[h].watched : HOLDS(h)) -> \
           lookup.said_no = lookup.said_no | BIT(h) }
/* A rebuild raises the minimum of every host that it lists, so any one of them can expose a past quorum. */
#define ASK_FOR_MINIMUM(h) \
  d_step { UNAWARE == 1 && lookup.busy && !lookup.stands && RUNS(h) && host[h].minimum <= lookup.epoch -> lookup.stands = 1 }
#define MAY_END (UNAWARE != 1 || lookup.stands)

active proctype lookups() provided (IN_PLAY) {
end:
  do
  :: BEGIN(0) :: BEGIN(1) :: BEGIN(2) :: BEGIN(3)
  :: ASK(0) :: ASK(1) :: ASK_FOR_MINIMUM(0) :: ASK_FOR_MINIMUM(1)
  :: d_step { lookup.busy -> end_lookup(); settle() }
  /* Verdicts may be wrong, so every named host that has not said no may be declared dead. */
  :: d_step { lookup.answers >= QUORUM - BROKEN(SHORT_LOOKUP) && MAY_END -> reset(lookup.named & ~lookup.said_no) }
  :: d_step { UDP && BROKEN(UDP_REFUSED_AT_DEADLINE) && lookup.busy -> reset(0) }
  :: d_step { UDP && BROKEN(UDP_REFUSED_FOR_DEAD_VOTE) && lookup.answers >= QUORUM && (lookup.named & BIT(0)) ->
              reset(BIT(0)) }
  od
}
