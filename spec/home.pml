/* The homes: seats (rule 1), votes (3, 6), lookups (7), catch-up (8), rebuild (9) and retirement (10). */

#define P (_pid - ROUNDS - 1)
#define ME home[P]
#define MY_COPY copy[ME.copier - 1]
#define IS_AT(e) (ME.epoch == e || BROKEN(MIXED_EPOCHS))
#define SPEAKS_FOR(e) (ME.life == READY && IS_AT(e))
/* Only host 0's list is lacking. That host takes no more packets, and no SYN that it had can come again. */
#define VOTES_EARLY \
  (EARLY && ME.life == NEW && ME.copier > 0 && (MY_COPY.listed & BIT(1)) && \
   (host[0].life >= RETIRED || BROKEN(EARLY_BESIDE_RUNNING_HOST)) && \
   (owner != 0 || !syn_lives && !offers_last || BROKEN(EARLY_WHILE_SYNS_LIVE)))
#define MAY_VOTE (ME.life == READY || VOTES_EARLY)
#define MAY_GRANT(h) \
  (host[h].life != UNREGISTERED && !(h == 0 && (ME.knows_retired || ME.deposited && !BROKEN(DEPOSITOR_GRANTS))))
/* A verdict may come at any time, so to pass a host that is only dead is to pass any. */
#define MAY_PASS(rival) (NEW_ISN && ((rival) == 0 && ME.knows_retired || BROKEN(PASS_DEAD_HOST)))
#define NO_RIVAL(h, is_other) \
  (ME.vote[1 - (h)] == NO_VOTE || MAY_PASS(1 - (h)) && (is_other || !(ME.seen & BIT(1 - (h)))) || \
   BROKEN(GRANT_DESPITE_CONFLICT))
/* The witnesses' grants show that no rival has won. Of two rounds that have them, only the later may go on,
   and of two with one ballot, the higher host's. */
#define OVERRIDES(r) \
  (OVERRIDE && round[r].grants >= WITNESSES - BROKEN(OVERRIDE_ON_FEW) && \
   (VOTE(round[r].t) + TARGET(r) > ME.vote[1 - TARGET(r)] || BROKEN(OVERRIDE_NEWER_VOTE)))
#define ENOUGH_SOURCES (WITNESSES - BROKEN(FEW_SOURCES))

inline grant(h, ballot) {
  if
  :: BROKEN(KEEP_FIRST_BALLOT) && ME.vote[h] != NO_VOTE
  :: else -> add_vote(P, h, VOTE(ballot))
  fi
}

/* Any PROPOSE may arrive at any time, however old, and its answer may be lost. */
#define STRAY_PROPOSE(h, ballot) \
  d_step { !CALM && ballot <= BALLOTS && MAY_VOTE && MAY_GRANT(h) && NO_RIVAL(h, 1) && \
           ME.vote[h] < VOTE(ballot) && (ballot > host[h].released || STALE_VOTES) -> \
           grant(h, ballot); settle() }

/* A home that answered with a conflict may grant the same PROPOSE when it is resent. */
#define COUNTED_PROPOSE(r) \
  d_step { r < ROUNDS && round[r % ROUNDS].t > 0 && !WON(r % ROUNDS) && !(ME.granted & BIT(r)) && \
           MAY_VOTE && IS_AT(round[r % ROUNDS].epoch) && MAY_GRANT(TARGET(r)) && \
           (NO_RIVAL(TARGET(r), round[r % ROUNDS].other) || OVERRIDES(r % ROUNDS)) -> count_grant(r % ROUNDS); settle() }

/* The tally is the ingress's or the collector's: both count the grants of one round. */
inline count_grant(r) {
  grant(TARGET(r), round[r].t);
  if
  :: NEW_ISN && !round[r].other -> ME.seen = ME.seen | BIT(TARGET(r)); watched_granted = true
  :: round[r].other && BROKEN(ONE_ISN_A_VOTE) -> ME.seen = ME.seen & ~BIT(TARGET(r))
  :: else
  fi;
  ME.granted = ME.granted | BIT(r);
  round[r].grants++;
  if
  :: WON(r) -> clear_tally(r); round[r].watched = CARRIES_WATCHED(r) || round[r].offered; round[r].offered = 0
  :: else
  fi
}

/* A ROUTE, however stale, adds a vote with t = 0. */
#define ROUTE(h) \
  d_step { STALE_VOTES && SEATED(P) && host[h].life != UNREGISTERED && \
           (ME.vote[h] == NO_VOTE || BROKEN(ROUTE_OVERWRITES_BALLOT) && host[h].route) -> \
           ME.vote[h] = VOTE(0); settle() }

#define DROP_VOTE(h) \
  d_step { ME.vote[h] != NO_VOTE && \
           (ME.vote[h] <= VOTE(host[h].released) || host[h].life == FORGOTTEN || BROKEN(VOTES_EXPIRE) || \
            BROKEN(RELEASE_ANY_BALLOT) && host[h].released > 0) -> ME.vote[h] = NO_VOTE; settle() }

inline stop_copying() {
  if
  :: ME.copier > 0 ->
     for (i : 0 .. HOMES - 1) { home[i].gave = home[i].gave & ~BIT(ME.copier - 1) };
     MY_COPY.busy = 0; MY_COPY.sources = 0; MY_COPY.sole = 0; MY_COPY.listed = 0;
     MY_COPY.lacking[0] = 0; MY_COPY.lacking[1] = 0;
     ME.copier = 0
  :: else
  fi
}

/* A copy that is under way starts again in the new configuration. */
inline adopt_next() {
  stop_copying();
  ME.epoch++;
  if
  :: ME.epoch == ME.until ->
     ME.since = 0; ME.whole = 0; ME.doubts = 0; ME.granted = 0; ME.answered = 0; ME.gave = 0; ME.knows_retired = 0;
     ME.deposited = 0;
#if LEDGER
     ME.writes = 0; ME.recalls = 0;
#endif
     if
     :: FORMER && (ME.life == READY || BROKEN(FORMER_NOT_READY)) -> ME.life = UNSEATED
     :: else -> ME.life = ABSENT; ME.epoch = 0; ME.until = 0; ME.seat = 0; ME.vote[0] = NO_VOTE; ME.vote[1] = NO_VOTE
     fi
  :: else
  fi
}

/* The old holder may live on, unaware: a restart is the case where it does not. */
inline lose_seat() {
  newest++;
  ME.until = newest;
  ME.seat = (ME.seat == 0 -> newest : ME.seat);
#if LEDGER
  ledger.seat = (ME.writes -> ME.seat : ledger.seat);
#endif
  if
  :: ME.deposited && deposit.until == 0 -> deposit.seat = ME.seat; deposit.until = newest
  :: else
  fi
}

inline seat_empty_process(which) {
  do
  :: home[i].life == ABSENT -> break
  :: else -> i++
  od;
  home[i].life = NEW; home[i].epoch = newest; home[i].seat = which;
  home[i].since = (FORMER || VACATE || DEPOSIT || LEDGER -> newest : 0)
#if LEDGER
  ; count = ledger.line;
  ledger.line = (which == ledger.seat -> 0 : ledger.line)
#endif
}

/* The process that has just been seated is on the ledger's machine, so the one that had the lock has died. */
inline take_ledger() {
  ledger.line = (count > 0 -> count : newest + 1);
  home[i].recalls = ledger.tenure > 0 && (ledger.line <= ledger.tenure || BROKEN(LEDGER_IGNORES_LINE));
  count = i;
  for (i : 0 .. HOMES - 1) {
    if
    :: home[i].writes && !BROKEN(LEDGER_UNLOCKED) ->
       home[i].life = ABSENT; home[i].epoch = 0; home[i].until = 0; home[i].seat = 0; home[i].since = 0;
       home[i].whole = 0; home[i].granted = 0; home[i].answered = 0; home[i].gave = 0; home[i].doubts = 0;
       home[i].knows_retired = 0; home[i].deposited = 0; home[i].recalls = 0;
       home[i].vote[0] = NO_VOTE; home[i].vote[1] = NO_VOTE
    :: else
    fi;
    home[i].writes = (i == count)
  }
}
/* A copy can be given up at any time, so the death may as well come after that. */
#define IS_IDLE(p) (!home[(p) % HOMES].writes || home[(p) % HOMES].copier == 0)
#define MAY_TAKE_LEDGER (IS_IDLE(0) && IS_IDLE(1) && IS_IDLE(2) && IS_IDLE(3) && IS_IDLE(4) && IS_IDLE(5) && IS_IDLE(6))
/* Whoever has the ledger, or that of a holder in between, is at the borrower's epoch. So those vote no more. */
#define MAY_STILL_VOTE(p) \
  (SEATED(p) && home[p].seat == ME.seat && home[p].epoch < ME.since && home[p].since + 1 >= ledger.tenure && \
   !(home[p].writes -> BROKEN(LENDER_KEEPS_EPOCH) : BROKEN(PASSED_KEEPS_EPOCH)))
#define IS_DONE(p) !MAY_STILL_VOTE((p) % HOMES)
#define MAY_BORROW \
  (ME.seat > 0 && ME.seat == ledger.seat && ledger.tenure > 0 && ledger.tenure <= ME.since && \
   (ledger.others < ledger.tenure || BROKEN(ANY_LENDER)) && \
   IS_DONE(0) && IS_DONE(1) && IS_DONE(2) && IS_DONE(3) && IS_DONE(4) && IS_DONE(5) && IS_DONE(6))

#define MAY_MOVE (SEATED(P) && ME.until == 0 && newest < MOVES && (!ONE_SEAT || newest == 0 || ME.seat != 0))
#define MAY_GROW_WHOLE (VACATE && ME.life == READY && ME.whole < ME.epoch)
#define START_COPYING(c) \
  d_step { c < COPIERS && (ME.life == NEW || MAY_GROW_WHOLE) && ME.copier == 0 && !copy[c % COPIERS].busy -> \
           copy[c % COPIERS].busy = 1; ME.copier = c + 1; settle() }

/* Rule 8, seen from the source: home `i` is the copier with the number c. */
#define MAY_GIVE(c) (c < COPIERS && copy[c % COPIERS].busy && copy[c % COPIERS].listed == 0 && ME.copier != c + 1)
#define GIVE_VOTES(c) \
  d_step { MAY_GIVE(c) && !(ME.gave & BIT(c)) && \
           (ME.life == READY || BROKEN(SOURCE_NOT_READY) && ME.life == NEW && ME.copier == 0) -> \
           give_votes(c % COPIERS); settle() }
#define GIVE_SOLE_COPY(c) \
  d_step { (FORMER || VACATE) && MAY_GIVE(c) && ME.life >= READY && !copy[c % COPIERS].sole -> \
           give_sole_copy(c % COPIERS); settle() }

inline find_copier(c) {
  do
  :: home[i].copier == c + 1 -> break
  :: else -> i++
  od
}

inline merge_into(p) {
  add_vote(p, 0, ME.vote[0]);
  add_vote(p, 1, ME.vote[1]);
  home[p].seen = home[p].seen | (BROKEN(COPY_OMITS_ISNS) -> 0 : ME.seen)
}

inline give_votes(c) {
  find_copier(c);
  if
  :: (copy[c].sources < ENOUGH_SOURCES || PRUNE) &&
     (ME.epoch == home[i].epoch || BROKEN(SOURCE_KEEPS_EPOCH) && ME.epoch < home[i].epoch && ME.until == 0) ->
     merge_into(i);
     for (count : 0 .. HOSTS - 1) {
       copy[c].lacking[count] = copy[c].lacking[count] + (PRUNE && ME.vote[count] == NO_VOTE)
     };
     ME.gave = ME.gave | BIT(c);
     copy[c].sources++
  :: else
  fi
}

/* One home is enough if it has every vote that the copier's seat gave before the copier took it. An
   empty seat gives none. The former holder and the copier may be one process. */
#define SAT_JUST_BEFORE(p) \
  (FORMER && ME.seat == home[p].seat && (ME.life == UNSEATED || BROKEN(FORMER_KEEPS_EPOCH)) && ME.until > 0 && \
   (ME.until == home[p].since || ME.until == vacancy.since && vacancy.until == home[p].since || \
    BROKEN(ANY_FORMER_HOLDER) && ME.until < home[p].since))
/* While only a quorum of seats is filled, no round wins without this home. */
#define IN_EVERY_QUORUM_UNTIL(e) \
  (SITES - 1 == QUORUM && vacancy.since > 0 && ME.whole >= vacancy.since && \
   (vacancy.until == 0 || vacancy.until >= (e) || BROKEN(WHOLE_AFTER_FILLING)))
#define WHOLE_FOR(p) \
  (VACATE && ME.life == READY && ME.epoch == home[p].epoch && \
   (ME.whole >= home[p].since || IN_EVERY_QUORUM_UNTIL(home[p].since)))

inline give_sole_copy(c) {
  find_copier(c);
  if
  :: home[i].life == NEW && home[i].since > 0 && (SAT_JUST_BEFORE(i) || WHOLE_FOR(i)) ->
     merge_into(i);
     copy[c].sole = 1
  :: else
  fi
}

/* Rule 9. */
#define MAY_LIST(h) \
  (REBUILDS && ME.copier > 0 && ME.life == NEW && !MY_COPY.sole && !(MY_COPY.listed & BIT(h)) && \
   MY_COPY.sources == (BROKEN(SURVIVORS_WILL_DO) -> WITNESSES - 1 : 0))
#define LIST(h) d_step { MAY_LIST(h) && RUNS(h) -> list_holds(h); settle() }
/* A home may not have heard of a host that registered after its configuration was made. */
#define SKIP(h) \
  d_step { MAY_LIST(h) && \
           (LATE_HOST && h == 1 && (host[h].life == UNREGISTERED || host[h].registered >= ME.epoch) || \
            host[h].life >= RETIRED && (WAITED_OUT(h) || BROKEN(REBUILD_NO_WAIT) || BROKEN(SURVIVORS_WILL_DO))) -> \
           MY_COPY.listed = MY_COPY.listed | BIT(h) }

/* The deposit stands in for host 0's list, whether or not that host runs. It outlasts an empty seat. */
#define DEPOSIT_IS_PREDECESSORS \
  (deposit.kept && deposit.seat == ME.seat && \
   (ME.deposited || deposit.until > 0 && \
    (deposit.until == ME.since || deposit.until == vacancy.since && vacancy.until == ME.since || BROKEN(ANY_DEPOSITOR))))
/* A home that has read it may make its own at once, so that the seat can change hands again. */
#define HAS_READ_DEPOSIT (ME.life == NEW && ME.copier > 0 && MY_COPY.listed == BIT(HOSTS) - 1 && DEPOSIT_IS_PREDECESSORS)
#define KEEPER_HEEDS (RUNS(1) && ME.epoch >= host[1].minimum)

inline list_holds(h) {
  host[h].minimum = (ME.epoch > host[h].minimum -> ME.epoch : host[h].minimum);
  if
  :: HOLDS(h) -> add_vote(P, h, VOTE(host[h].floor + 1 - BROKEN(LIST_AT_FLOOR)))
  :: else
  fi;
  ME.seen = ME.seen | (NEW_ISN && host[h].watched && !BROKEN(LIST_OMITS_ISNS)) << h;
  if
  :: h == 1 && DEPOSIT_IS_PREDECESSORS ->
     add_vote(P, 0, deposit.vote); ME.seen = ME.seen | deposit.seen; MY_COPY.listed = MY_COPY.listed | BIT(0)
  :: else
  fi;
  MY_COPY.listed = MY_COPY.listed | BIT(h);
  end_dead_rounds()
}

inline end_dead_rounds() {
  for (count : 0 .. ROUNDS - 1) {
    if
    :: round[count].t > 0 && !ADMISSIBLE(TARGET(count), round[count].t, round[count].epoch) &&
       !BROKEN(FLOOR_FORGOTTEN) -> end_round(count)
    :: else
    fi
  }
}

#define IS_EARLIER_HOLDER(p) (ME.seat != 0 && home[p].seat == ME.seat && SEATED(p) && home[p].epoch < ME.epoch)
#define IS_ADOPTER(p) (SEATED(p) && home[p].epoch >= ME.epoch)
#define COPIED (MY_COPY.sources >= ENOUGH_SOURCES || MY_COPY.sole)
/* A home that has caught up is a witness itself. */
#define GROWN_WHOLE (VACATE && MY_COPY.sources + 1 + BROKEN(WHOLE_WITHOUT_COPY) >= ENOUGH_SOURCES)

/* A rebuild waits for a quorum to adopt its configuration. The seat's earlier holders cannot be told from
   stopped ones, so they are assumed to have noticed that they were paused or alone. */
inline finish_copying() {
  for (i : 0 .. HOMES - 1) { count = count + IS_ADOPTER(i) };
  if
  :: ME.life == READY || COPIED || count >= QUORUM ->
     for (i : 0 .. HOMES - 1) {
       home[i].doubts = home[i].doubts || LOOKUPS && !UNAWARE && ME.life == NEW && !COPIED && IS_EARLIER_HOLDER(i)
     };
     for (i : 0 .. HOSTS - 1) {
       ME.vote[i] = (ME.life == NEW && MY_COPY.lacking[i] >= WITNESSES - BROKEN(PRUNE_ON_FEW) -> NO_VOTE : ME.vote[i])
     };
     ME.whole = (GROWN_WHOLE -> ME.epoch : ME.whole);
     stop_copying();
     ME.life = READY
  :: else
  fi
}

/* There is room for one deposit, so the next must wait while a maker or an heir is bound by this one. */
inline withdraw() {
  ME.deposited = 0;
  for (i : 0 .. HOMES - 1) { count = count + (HEIR && home[i].deposited) };
  if
  :: count == 0 -> deposit.made = 0; deposit.seat = 0; deposit.until = 0
  :: else
  fi
}

/* Rule 14. The ledger has the votes of a home that had caught up, and the bookmark its epoch and its deposit. The
   rest is lost. Its grants are still on their way, so a catch-up in the same configuration cannot replace the ledger. */
inline resume() {
  stop_copying();
  ME.whole = 0;
  if :: BROKEN(RESUMES_BY_CATCHING_UP) -> ME.life = NEW :: else fi;
  if :: ME.life == NEW -> ME.vote[0] = NO_VOTE; ME.vote[1] = NO_VOTE; ME.seen = 0 :: else fi;
  if :: BROKEN(RESUMES_AT_OLDER_EPOCH) && ME.seat == 0 -> ME.epoch = 0 :: else fi;
  if :: BROKEN(RESUMES_WITHOUT_DEPOSIT) -> ME.deposited = 0 :: else fi
}

active [HOMES] proctype homes() provided (IN_PLAY) {
end:
  do
  :: STRAY_PROPOSE(0, 1) :: STRAY_PROPOSE(0, 2) :: STRAY_PROPOSE(1, 1) :: STRAY_PROPOSE(1, 2)
  :: COUNTED_PROPOSE(0) :: COUNTED_PROPOSE(1) :: COUNTED_PROPOSE(2)
  :: ROUTE(0) :: ROUTE(1)
  :: DROP_VOTE(0) :: DROP_VOTE(1)
  :: d_step { ME.seen && (!syn_lives && !offers_last || BROKEN(ISN_FORGOTTEN_EARLY)) -> ME.seen = 0; settle() }
  :: d_step { lookup.busy && lookup.answers < QUORUM && !ME.answered && !ME.doubts && SPEAKS_FOR(lookup.epoch) ->
              lookup.named = lookup.named | (ME.vote[0] != NO_VOTE) | (ME.vote[1] != NO_VOTE) << 1;
              lookup.answers++; ME.answered = 1; settle() }

  :: d_step { MAY_MOVE && (!VACATE || vacancy.since > 0) -> lose_seat(); seat_empty_process(ME.seat); settle() }
  :: d_step { MAY_MOVE && VACATE && vacancy.since == 0 ->
              lose_seat(); vacancy.seat = ME.seat; vacancy.since = newest; settle() }
  :: d_step { MAY_MOVE && vacancy.since > 0 && vacancy.until == 0 ->
              newest++; vacancy.until = newest; seat_empty_process(vacancy.seat); settle() }
#if LEDGER
  :: d_step { MAY_MOVE && !VACATE && MAY_TAKE_LEDGER && (ME.writes || ME.seat != 0 && ME.seat == ledger.seat) ->
              lose_seat(); seat_empty_process(ME.seat); take_ledger(); settle() }
  :: d_step { MAY_MOVE && vacancy.since > 0 && vacancy.until == 0 && MAY_TAKE_LEDGER && vacancy.seat == ledger.seat ->
              newest++; vacancy.until = newest; seat_empty_process(vacancy.seat); take_ledger(); settle() }
  /* The ledger stands in for host 0's list, whether or not that host runs. */
  :: d_step { MAY_LIST(0) && ME.recalls ->
              add_vote(P, 0, ledger.vote); ME.seen = ME.seen | ledger.seen & 1; MY_COPY.listed = MY_COPY.listed | BIT(0);
              settle() }
  :: d_step { BROKEN(LEDGER_WRITTEN_LATE) && WRITES(P) -> write_ledger(P) }
#endif
#if LEND
  /* Rule 8: it is witness enough, like the former holder that wrote it. */
  :: d_step { ME.life == NEW && ME.copier > 0 && !MY_COPY.sole && MY_COPY.listed == 0 && MAY_BORROW ->
              add_vote(P, 0, ledger.vote); add_vote(P, 1, ledger.other); ME.seen = ME.seen | ledger.seen;
              MY_COPY.sole = 1; settle() }
#endif
  :: d_step { SEATED(P) && ME.epoch < newest -> adopt_next(); settle() }
  :: d_step { RESUME && SEATED(P) -> resume(); settle() }
  :: START_COPYING(0) :: START_COPYING(1)
  :: GIVE_VOTES(0) :: GIVE_VOTES(1) :: GIVE_SOLE_COPY(0) :: GIVE_SOLE_COPY(1)
  :: LIST(0) :: LIST(1) :: SKIP(0) :: SKIP(1)
  :: d_step { ME.copier > 0 && (ME.life == READY -> GROWN_WHOLE : COPIED || MY_COPY.listed == BIT(HOSTS) - 1) ->
              finish_copying(); settle() }
  :: d_step { ME.copier > 0 -> stop_copying(); settle() }
  :: d_step { BROKEN(NO_CATCH_UP) && ME.life == NEW && ME.copier == 0 -> ME.life = READY; settle() }

  :: d_step { SEATED(P) && host[0].life == RETIRED && !ME.knows_retired -> ME.knows_retired = 1; settle() }

  :: d_step { DEPOSIT && KEEPER_HEEDS && !ME.deposited &&
              (HAS_READ_DEPOSIT || !deposit.made && (ME.life == READY || BROKEN(DEPOSITOR_NOT_READY) && ME.life == NEW)) ->
              ME.deposited = 1; deposit.made = 1; deposit.kept = 1; deposit.vote = ME.vote[0];
              deposit.seen = ME.seen & 1; deposit.seat = ME.seat; deposit.until = ME.until; settle() }
  :: d_step { HEIR && (ME.life == NEW || BROKEN(HEIR_HAS_VOTED) && ME.life == READY) && !ME.deposited &&
              DEPOSIT_IS_PREDECESSORS -> ME.deposited = 1; deposit.until = ME.until; settle() }
  /* Host 1 may lose the deposit at any time. That it has none counts only at the depositor's own epoch. */
  :: d_step { ME.deposited && !deposit.kept && (KEEPER_HEEDS || BROKEN(WITHDRAWN_AFTER_LISTING)) ->
              withdraw(); settle() }
  od
}
