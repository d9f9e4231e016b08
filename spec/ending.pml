/*
 * How an ingress ends a connection: the decision of src/fabric/lookup/decision.cc.
 *
 * PROOF=ANSWERS checks GONE and DEAD, which rest on what homes and hosts say while connections open and close.
 * PROOF=CUT checks CUT, which rests on time and ends only TCP. The error is to end a connection that could have gone on.
 */

#define ANSWERS 1
#define CUT 2

#define FEW_HOMES 1
#define LATER_PACKET 2
#define SILENCE_IS_DEATH 3
#define TIED_BY_ONE 4
#define NO_BAR 5
#define BAR_LAPSES_FIRST 6
#define SEARCH_SKIPS_HOST 7
#define NO_STAY 8
#define STAY_BEFORE_OUTAGE 9
#define NO_CONFIRMATION 10
#define NOT_IN_ANSWER 11
#define OWN_PAUSE_COUNTS 12
#define VOTES_BEFORE_DEATH 13
#define PAUSE_UNCONFIRMED 14

#ifndef MUTANT
#define MUTANT 0
#endif

#if PROOF == ANSWERS

#ifndef SITES
#define SITES 3
#endif
#ifndef UDP
#define UDP 0
#endif
#define QUORUM (SITES / 2 + 1)
#define WITNESSES (SITES - QUORUM + 1)
#define HOSTS 2
#define CONNECTIONS 2

typedef Hosts { bool voted[HOSTS] };

Hosts votes[SITES];
bool home_barred[SITES];
bool host_barred[HOSTS];
bool holds[HOSTS];
bool dead[HOSTS];

/* The client's connection, numbered from 1, and the round that another ingress runs for it. */
byte connection;
byte host;
bool open;
bool in_round;
bool granted[SITES];
byte grants;

/* The lookup. `evidence` is the connection whose packet would give a RST its number. */
bool asking;
bool barred;
byte evidence;
bool answered[SITES];
byte answers;
byte named_by[HOSTS];
bool asked_after_death[HOSTS];
bool denied[HOSTS];

byte i;

#define GIVEN_UP(h) (dead[h] || MUTANT == SILENCE_IS_DEATH)
#define SETTLED(h) (denied[h] || GIVEN_UP(h))
#define NONE_LIVES ((!named_by[0] || SETTLED(0)) && (!named_by[1] || SETTLED(1)))
#define FROZEN(h) (!UDP || asked_after_death[h] || MUTANT == VOTES_BEFORE_DEATH)
#define TIED(h) (!denied[h] && FROZEN(h) && named_by[h] >= (MUTANT == TIED_BY_ONE -> 1 : WITNESSES))
#define HOMES_ANSWERED (answers >= WITNESSES - (MUTANT == FEW_HOMES))
#define HOSTS_ANSWERED (SETTLED(0) && (SETTLED(1) || MUTANT == SEARCH_SKIPS_HOST))
#define MAY_SEND (!UDP || barred || MUTANT == NO_BAR)

inline begin_round(h) {
  connection++;
  host = h;
  in_round = true
}

inline end_round() {
  in_round = false;
  grants = 0;
  for (i : 0 .. SITES - 1) { granted[i] = false }
  i = 0
}

inline ask(bars) {
  asking = true;
  barred = bars;
  asked_after_death[0] = dead[0]
}

/* An ICMP error ends whichever flow has the tuple. */
inline end_connection() {
  assert(!(open && !dead[host] && (UDP || connection == evidence)))
}

/* A TCP connection opens beside a dead host's votes, and a UDP flow does not. */
active [SITES] proctype home() {
  byte me = _pid;
end:
  do
  :: d_step {
       in_round && !granted[me] && !home_barred[me] && (!votes[me].voted[1 - host] || (!UDP && dead[1 - host])) ->
       votes[me].voted[host] = true;
       granted[me] = true;
       grants++
     }
  /* A release may be lost, which leaves a stale vote. */
  :: d_step { votes[me].voted[0] && !dead[0] && !holds[0] && !(in_round && host == 0) -> votes[me].voted[0] = false }
  :: d_step { votes[me].voted[1] && !dead[1] && !holds[1] && !(in_round && host == 1) -> votes[me].voted[1] = false }
  :: d_step {
       asking && !answered[me] ->
       answered[me] = true;
       answers++;
       named_by[0] = named_by[0] + votes[me].voted[0];
       named_by[1] = named_by[1] + votes[me].voted[1];
       home_barred[me] = barred
     }
  :: d_step { home_barred[me] && (!barred || MUTANT == BAR_LAPSES_FIRST) -> home_barred[me] = false }
  od
}

active [HOSTS] proctype gate() {
  byte me = _pid - SITES;
end:
  do
  :: d_step {
       in_round && host == me && grants >= QUORUM && !host_barred[me] ->
       holds[me] = true;
       open = true;
       end_round()
     }
  :: d_step { holds[me] && !(open && host == me) -> holds[me] = false }
  :: d_step { asking && !holds[me] && !denied[me] -> denied[me] = true; host_barred[me] = barred }
  :: d_step { host_barred[me] && (!barred || MUTANT == BAR_LAPSES_FIRST) -> host_barred[me] = false }
  :: d_step { me == 0 -> dead[me] = true }; break
  od
}

active proctype client() {
end:
  do
  :: d_step { !open && !in_round && connection < CONNECTIONS -> begin_round(0) }
  :: d_step { !open && !in_round && connection < CONNECTIONS -> begin_round(1) }
  :: d_step { in_round -> end_round() }
  :: d_step { open -> open = false }
  :: d_step { open && (!asking || MUTANT == LATER_PACKET) -> evidence = connection }
  od
}

active proctype ingress() {
  if
  :: d_step { ask(UDP) }
  :: d_step { ask(false) }
  fi;
end:
  do
  :: d_step { barred -> barred = false }
  :: d_step { NONE_LIVES && (TIED(0) || TIED(1)) -> end_connection() }
  :: d_step { NONE_LIVES && (HOMES_ANSWERED || HOSTS_ANSWERED) && MAY_SEND -> end_connection() }
  od
}

#else

/* In ticks. Heartbeats take TRIP, and an outage of STAY allows a reset. */
#define STAY 4
#define TRIP 2
#define LONGEST (STAY + TRIP + 2)
#define COUNT_UP(x) x = (x < LONGEST -> x + 1 : x)
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* The truth. */
bool way[TRIP + 1];  /* Whether there was one, that many ticks ago. */
bool here;
bool met;            /* The client has been here during the present outage... */
byte out_for;        /* ...so long ago. It is allowed to be reset once it is here again a stay later. */
bool allowed;

/* What the ingress knows. */
byte silence;
byte awake;
bool seen;
byte stayed;
byte since_packet;
bool proved;         /* A packet has come a whole stay after the first... */
byte since_proof;    /* ...so long ago. */

bool paused;
bool packet;
byte stuck;
byte i;

inline pass_time() {
  for (i : 0 .. TRIP - 1) { way[TRIP - i] = way[TRIP - i - 1] }
  i = 0;
  if
  :: met -> COUNT_UP(out_for)
  :: else
  fi;
  COUNT_UP(stayed);
  COUNT_UP(since_packet);
  COUNT_UP(since_proof);
  COUNT_UP(awake)
}

inline observe() {
  if
  :: way[0] -> met = false; out_for = 0
  :: else -> met = met || here; allowed = allowed || (here && out_for >= STAY)
  fi;
  /* A process that is paused hears nothing. */
  if
  :: way[TRIP] && !paused -> silence = 0
  :: else -> COUNT_UP(silence)
  fi;
  if
  :: paused && MUTANT != OWN_PAUSE_COUNTS -> awake = 0
  :: else
  fi;
  if
  :: packet -> stayed = (seen -> stayed : 0); seen = true; since_packet = 0
  :: else
  fi
}

/*
 * The stay counts from its first packet in the outage. The ingress cannot see a client leave and return between
 * two packets, so the packet that completes the stay must be followed by a trip of silence.
 */
inline decide() {
  if
  :: (silence == 0 || awake == 0) && MUTANT != STAY_BEFORE_OUTAGE -> seen = false; proved = false
  :: else
  fi;
  stuck = (MUTANT == NO_STAY -> silence : stayed);
  if
  :: seen && !proved && since_packet == 0 && stuck >= STAY -> proved = true; since_proof = 0
  :: else
  fi;
  if
  :: proved && !paused && MIN(silence, awake) > STAY &&
     (MUTANT == PAUSE_UNCONFIRMED -> stuck - STAY : since_proof) >= (MUTANT == NO_CONFIRMATION -> 0 : TRIP) &&
     since_packet <= (MUTANT == NOT_IN_ANSWER -> 1 : 0) ->
     assert(allowed && here)
  :: else
  fi;
  stuck = 0
}

active proctype world() {
  do
  :: atomic {
       d_step { pass_time() };
       if :: way[0] = true :: way[0] = false fi;
       if :: paused = true :: paused = false fi;
       if :: here = false; packet = false :: here = true; packet = false :: here = true; packet = true fi;
       d_step { observe(); decide() }
     }
  od
}

#endif
