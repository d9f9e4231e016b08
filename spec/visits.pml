/*
 * Who can tell, in a split, that a TCP client has been cut off for a whole stay? A client is where its last packet
 * went. Each side sees only the packets that come to it, though both can probe the client.
 *
 * VISITS=INGRESS is the product's rule: the client's packets have come here, with no long pause, for a stay.
 * VISITS=GATE is the other choice: none has come to the host for that long. Each is safe only without its GAP.
 */

#define INGRESS 1
#define GATE 2

#define SHORT_VISITS 1  /* The router takes the client away and back between two of its answers. */
#define LOST_ANSWERS 2  /* The client's own link is out, or its firewall drops probes. */

#ifndef GAP
#define GAP 0
#endif

/* In ticks. */
#define STAY 4
#define ANSWERS_EVERY 2
#define LONGEST (STAY + ANSWERS_EVERY + 1)
#define COUNT_UP(x) x = (x < LONGEST -> x + 1 : x)

/* The truth. */
bool across;
byte since_move;
byte since_sent;
bool out;
byte out_for;

/* What each side knows. */
byte stayed;
byte unseen_for = LONGEST;
byte unheard_for;

inline arrive() {
  since_sent = 0;
  out_for = (out && across -> out_for : 0);
  out = across;
  if
  :: across -> stayed = (unseen_for > ANSWERS_EVERY -> 0 : stayed); unseen_for = 0
  :: else -> unheard_for = 0
  fi
}

#define RESETS (VISITS == GATE -> unheard_for >= STAY + ANSWERS_EVERY : unseen_for == 0 && stayed >= STAY)

active proctype world() {
  do
  :: atomic {
       d_step {
         COUNT_UP(since_move); COUNT_UP(since_sent); COUNT_UP(out_for);
         COUNT_UP(stayed); COUNT_UP(unseen_for); COUNT_UP(unheard_for)
       };
       if
       :: since_move >= ANSWERS_EVERY || GAP == SHORT_VISITS -> across = !across; since_move = 0
       :: skip
       fi;
       if
       :: arrive()
       :: since_sent < ANSWERS_EVERY || GAP == LOST_ANSWERS
       fi;
       assert(!RESETS || (out && out_for >= STAY))
     }
  od
}
