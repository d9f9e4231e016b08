/* Rules 5 and 6: the votes of a TCP connection that has closed in order become tombstones, which end with no release.
 * No connection may reach two hosts, and no two running hosts may hold the tuple.
 *
 * One tuple, its CLOSING homes, and two hosts. Connection 0 may close at host 0, and connection 1 has the SAME_ISN or not.
 * Rounds take any ballot, and the gate seals at any. Host 0 may stop, and with MOVES a home may be replaced.
 * Timers count down. */

#define VOTE_GOES_AT_CLOSE 1
#define TOMBSTONE_ENDS_FIRST 2
#define SEALED_HOLD_RENEWED 3
#define BURIES_LATER_BALLOT 4
#define BURIES_OTHER_ISN 5
#define GATE_TAKES_BURIED_ROUND 6
#define COPY_OMITS_TOMBSTONES 7
#define YOUNG_TOMBSTONE_OVERRIDDEN 8
#define TOMBSTONE_LACKS_ISN 9
#ifndef SAME_ISN
#define SAME_ISN 0
#endif
#ifndef MOVES
#define MOVES 0
#endif
#ifndef MUTANT
#define MUTANT 0
#endif

#define QUORUM (CLOSING / 2 + 1)
#define WITNESSES (CLOSING - QUORUM + 1)
#define LINGER 2  /* A round lasts until the next tick, which is the margin. */
#define LIFE (LINGER + 1)
#define FOR_EVER 7
#define NOBODY 2
#define BIT(n) (1 << (n))
#define ISN(c) BIT((c) && !SAME_ISN)
#define down(timer) timer = (timer > 0 && timer != FOR_EVER -> timer - 1 : timer)

typedef Home {
  byte ballot[2];  /* By host, like the next. 0 if it has no vote. */
  byte isns[2];
  byte tombstone;  /* For host 0 and connection 0's ISN. */
  byte granted     /* By round. */
};

typedef Round {
  unsigned ballot : 2;  /* 0 if there is no round. Round h proposes host h. */
  unsigned connection : 1;
  unsigned grants : 3
};

Home home[CLOSING];
Round round[2];
byte hold[2];
byte owner[2] = NOBODY;
byte syns = FOR_EVER;  /* Copies of connection 0's SYN reach an ingress for so long. */
byte sealed_at;        /* The ballot in Finished, which may arrive at any later time, again and again. */
bool has_stopped, had_other_syn, was_replaced = !MOVES;
byte i, n;

c_code { static int by_bytes(const void *a, const void *b) { return memcmp(a, b, sizeof(struct Home)); } }
inline settle() {
  assert(!hold[0] || !hold[1]);
  i = 0; n = 0;
  c_code { qsort(now.home, CLOSING, sizeof(struct Home), by_bytes); }
}

inline end_rounds() {
  for (i : 0 .. 1) { round[i].ballot = 0; round[i].connection = 0; round[i].grants = 0 };
  for (i : 0 .. CLOSING - 1) { home[i].granted = 0 }
}

#define ME home[_pid]
#define MAY_OVERRIDE(h) (round[h].grants >= WITNESSES)
#define PASSES(h, isns) (h == 1 && has_stopped && !((isns) & ISN(round[h].connection)))
#define VOTE_BLOCKS(h) \
  (ME.ballot[1 - h] && !PASSES(h, ME.isns[0]) && !(MAY_OVERRIDE(h) && round[h].ballot + h > ME.ballot[1 - h]))
/* It has no ballot. But a round that the witnesses granted before its connection opened is over within the margin. */
#define TOMBSTONE_BLOCKS(h) \
  (h == 1 && ME.tombstone && !PASSES(h, MUTANT != TOMBSTONE_LACKS_ISN) && \
   !(MAY_OVERRIDE(h) && (ME.tombstone <= LINGER || MUTANT == YOUNG_TOMBSTONE_OVERRIDDEN)))
#define GRANT(h) \
  d_step { round[h].ballot && round[h].grants < QUORUM && !(ME.granted & BIT(h)) && !VOTE_BLOCKS(h) && !TOMBSTONE_BLOCKS(h); \
           ME.ballot[h] = (ME.ballot[h] > round[h].ballot -> ME.ballot[h] : round[h].ballot); \
           ME.isns[h] = ME.isns[h] | ISN(round[h].connection); \
           ME.granted = ME.granted | BIT(h); round[h].grants++; settle() }

/* A catch-up from the witnesses that follow the `first`. The main model checks what becomes of the rounds meanwhile. */
inline replace(first) {
  was_replaced = true;
  end_rounds();
  ME.ballot[0] = 0; ME.ballot[1] = 0; ME.isns[0] = 0; ME.isns[1] = 0; ME.tombstone = 0;
  for (n : 1 .. WITNESSES) {
#define SOURCE home[(_pid + 1 + (first + n) % (CLOSING - 1)) % CLOSING]
    for (i : 0 .. 1) {
      ME.ballot[i] = (ME.ballot[i] > SOURCE.ballot[i] -> ME.ballot[i] : SOURCE.ballot[i]);
      ME.isns[i] = ME.isns[i] | SOURCE.isns[i]
    };
    ME.tombstone = (ME.tombstone > SOURCE.tombstone || MUTANT == COPY_OMITS_TOMBSTONES -> ME.tombstone : SOURCE.tombstone)
  }
}

active [CLOSING] proctype homes() {
end:
  do
  :: GRANT(0) :: GRANT(1)
  :: d_step { sealed_at && ME.ballot[0] && (ME.ballot[0] <= sealed_at || MUTANT == BURIES_LATER_BALLOT) &&
              (ME.isns[0] == ISN(0) || MUTANT == BURIES_OTHER_ISN);
              ME.ballot[0] = 0; ME.isns[0] = 0;
              ME.tombstone = (MUTANT == VOTE_GOES_AT_CLOSE -> 0 : LIFE - (MUTANT == TOMBSTONE_ENDS_FIRST)); settle() }
  :: d_step { !was_replaced; replace(0); settle() }
  :: d_step { !was_replaced; replace(1); settle() }
  :: d_step { !was_replaced; replace(2); settle() }
  od
}

#define START(h, c, t) \
  d_step { !round[h].ballot && (c == 1 || syns); round[h].ballot = t; round[h].connection = c }
#define START_ANY(h) START(h, 0, 1) :: START(h, 0, 2) :: START(h, 1, 1) :: START(h, 1, 2)
/* Its votes may be tombstones by now, so it must not renew the hold. */
#define IS_BURIED(h) \
  (h == 0 && sealed_at && hold[0] != FOR_EVER && hold[0] && round[0].ballot <= sealed_at && \
   ISN(round[0].connection) == ISN(0) && MUTANT != GATE_TAKES_BURIED_ROUND)
/* A hold that is not sealed ends by a release, as in the main model. The floor has passed the seal when the hold ends. */
#define ADMIT(h) \
  d_step { round[h].grants == QUORUM && !(h == 0 && has_stopped) && !IS_BURIED(h) && \
           !(h == 0 && sealed_at && !hold[0] && round[0].ballot <= sealed_at); \
           assert(owner[round[h].connection] != 1 - h); \
           owner[round[h].connection] = h; hold[h] = FOR_EVER; \
           had_other_syn = had_other_syn || h == 0 && ISN(round[h].connection) != ISN(0); settle() }
/* With one ISN the gate takes them for one connection, so the close is that of both. */
#define SEAL(t) \
  d_step { owner[0] == 0 && hold[0] && !sealed_at && !had_other_syn && \
           (!SAME_ISN || owner[1] != 0); sealed_at = t; hold[0] = LIFE; syns = LINGER }

active proctype world() {
end:
  do
  :: START_ANY(0) :: START_ANY(1) :: ADMIT(0) :: ADMIT(1) :: SEAL(1) :: SEAL(2)
  :: d_step { end_rounds(); down(hold[0]); down(syns);
              for (i : 0 .. CLOSING - 1) { down(home[i].tombstone) };
              settle() }
  :: d_step { MUTANT == SEALED_HOLD_RENEWED && hold[0] && hold[0] != FOR_EVER; hold[0] = LIFE }
  :: d_step { has_stopped = true; hold[0] = 0 }
  od
}
