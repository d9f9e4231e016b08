/* The hosts: the gate (rule 4), holds (5), releases (6), routes (7) and retirement (10). */

#define H (_pid - ROUNDS - 1 - HOMES)
#define IT host[H]

inline deliver_watched() {
  assert(owner == NOBODY || owner == H);
  owner = H
}

/* Any ingress may know any route, and uses it as soon as it can: the packet may be delayed or lost anyway.
   So may any home that has a moved packet. A TCP client sends data only once a host has answered. */
inline spread_route() {
  IT.route = 1;
  for (i : 0 .. HOSTS - 1) {
    host[i].routed = host[i].routed || host[i].route && (MAY_TUNNEL || MOVED_PACKET) && (UDP || owner != NOBODY)
  }
}

#define ADMITTED(r) \
  (r < ROUNDS && TARGET(r) == H && WON(r % ROUNDS) && ADMISSIBLE(H, round[r % ROUNDS].t, round[r % ROUNDS].epoch))
#define ADMIT_OTHER(r) \
  d_step { !CALM && ADMITTED(r) && !IT.others && (!NEW_ISN || round[r % ROUNDS].other) -> \
           IT.others = 1; IT.earlier = NEW_ISN && !watched_granted; spread_route(); settle() }
#define ADMIT_WATCHED(r) \
  d_step { ADMITTED(r) && round[r % ROUNDS].watched -> deliver_watched(); IT.watched = 1; spread_route(); settle() }

/* A host that does not hold the tuple is always being audited, so a RELEASE with its floor is always on its
   way. Its next hold will have a fresh id, which no route or packet of today carries. */
inline release_if_free() {
  if
  :: (!HOLDS(H) || BROKEN(RELEASE_WHILE_HELD)) && IT.floor > IT.released ->
     IT.released = IT.floor;
     for (i : 0 .. HOMES - 1) {
       count = home[i].vote[H];
       home[i].vote[H] = NO_VOTE;
       add_vote(i, H, count)
     }
  :: else
  fi;
  if
  :: !HOLDS(H) && !BROKEN(HOLD_ID_REUSED) -> IT.route = 0; IT.routed = 0
  :: else
  fi
}

inline retire() {
  IT.life = RETIRED;
  if
  :: BROKEN(RETIRE_RUNNING_HOST)
  :: else -> IT.watched = 0; IT.others = 0; IT.earlier = 0; IT.route = 0; IT.routed = 0; IT.floor = 0; IT.minimum = 0
  fi;
  end_dead_rounds()
}

inline forget_if_known() {
  for (i : 0 .. HOMES - 1) { count = count + (home[i].knows_retired && home[i].until == 0) };
  IT.life = (count >= QUORUM -> FORGOTTEN : RETIRED)
}

active [HOSTS] proctype hosts() provided (IN_PLAY) {
end:
  do
  :: ADMIT_OTHER(0) :: ADMIT_OTHER(1) :: ADMIT_OTHER(2)
  :: ADMIT_WATCHED(0) :: ADMIT_WATCHED(1) :: ADMIT_WATCHED(2)

  /* A UDP flow's very first packet may follow a route, and then keeps that hold alive. A TCP packet fits
     the hold of any earlier connection. With NEW_ISN, only its numbers keep it out of a later one's. */
  :: d_step { IT.routed && RUNS(H) &&
              (NEW_ISN && !BROKEN(GATE_IGNORES_NUMBERS) -> IT.watched || IT.earlier : HOLDS(H)) ->
              deliver_watched(); IT.watched = IT.watched || UDP }

  :: d_step { !CALM && RUNS(H) && IT.floor < BALLOTS -> IT.floor++; end_dead_rounds(); release_if_free(); settle() }
  :: d_step { BROKEN(FLOOR_FORGOTTEN) && IT.floor > 0 -> IT.floor = 0 }
  :: d_step { IT.others -> IT.others = 0; IT.earlier = 0; IT.watched = IT.watched && !BROKEN(ONE_RECORD);
              release_if_free(); settle() }
  :: d_step { IT.watched && (!watched_open && (!offers_last || BROKEN(HOLD_IGNORES_OFFERS)) || BROKEN(LET_GO_EARLY)) ->
              IT.watched = 0; release_if_free(); settle() }

  :: d_step { H == 1 && deposit.kept -> deposit.kept = 0; deposit.vote = NO_VOTE; deposit.seen = 0 }
  :: d_step { IT.life == UNREGISTERED -> IT.life = RUNNING; IT.registered = newest;
              IT.minimum = (BROKEN(NEW_HOST_NO_MINIMUM) -> 0 : newest) }
  :: d_step { RETIRE && H == 0 && IT.life == RUNNING -> retire(); settle() }
  :: d_step { IT.life == RETIRED && (WAITED_OUT(H) || BROKEN(FORGET_NO_WAIT)) -> forget_if_known(); settle() }
  od
}
