/* One slot of the table that an agent shares with the kernel (src/fabric/offload/lent_hold.h). A forwarder's routes
 * use the same slots, with no number.
 *
 * Programs on LENDING cores take packets of hold 1, each step on its own. The agent lends that hold, takes it
 * back, and gives the slot to hold 2; or it stops at any step, and time goes on.
 *
 * The last core's packet is a FIN, which sets a mark. So do a handshake's last ACK and a server's RST. */

#define NO_LEASE 1
#define NO_RECHECK 2
#define READ_BEFORE_REMOVAL 3
#define PLAIN_STORE 4
#define ENDLESS_RENEWAL 5
#define UNCOUNTED_MARKS 6
#define MARK_BEFORE_NUMBER 7
#ifndef MUTANT
#define MUTANT 0
#endif

#define LEASE 1
#define RENEWAL 1      /* The echoes may add so much. */
#define FENCE 3        /* After so long a silence, the host's holds have ended. */
#define SECOND_START 9 /* Hold 2's sequence number. */
#define FIN 1          /* The rest of `marks` counts the lendings. */
#define SECOND_MARKS (MUTANT == UNCOUNTED_MARKS -> 0 : 2)

byte now, heard, until, last;
byte version, key, number, marks; /* The slot. */
byte stored;               /* Hold 1's number in the agent's table. */
byte stored_marks;
bool taken_back;

inline turn() { atomic { if :: now - heard < FENCE -> heard = now; until = now + LEASE; last = until + RENEWAL :: else fi } }

active proctype agent() {
  key = 1;
  number = 0;
  version++;
  turn();
  /* It looks at the hold, and would end it if the FIN's number seemed acknowledged. */
  stored_marks = marks;
  stored = number;
  assert(stored_marks != FIN || stored == LENDING + 1);
#if MUTANT == READ_BEFORE_REMOVAL
  stored_marks = marks;
  stored = number;
  version++;
#else
  version++;
  stored_marks = marks;
  stored = number;
#endif
  taken_back = true;
  key = 2;
  number = SECOND_START;
  marks = SECOND_MARKS;
  version++;
  turn();
  assert(number == SECOND_START && marks == SECOND_MARKS)
}

active proctype clock() {
end:
  do
  :: atomic { now < FENCE + 2 -> now++ }
  od
}

/* The kernel answers a monitor, which may ask at any time. */
active proctype echo() {
end:
  do
  :: atomic { now < until && (until < last || MUTANT == ENDLESS_RENEWAL) && until <= now + LEASE -> until++ }
  od
}

inline mark() { atomic { if :: is_fin && marks == marked -> marks = marked | FIN :: else fi } }

active [LENDING] proctype program() {
  byte seen, before, marked, mine = _pid - 1;
  bool had_ended, moved, is_fin = mine == LENDING + 1;
  atomic {
    had_ended = taken_back || now - heard >= FENCE;
    if
    :: MUTANT != NO_LEASE && now >= until -> goto leave
    :: else
    fi
  }
  seen = version;
  if :: seen % 2 == 0 || key != 1 -> goto leave :: else fi;
  marked = marks;
  before = number;
  if :: version != seen -> goto leave :: else fi;
#if MUTANT == MARK_BEFORE_NUMBER
  mark();
#endif
  atomic {
    moved = before >= mine || number == before || MUTANT == PLAIN_STORE;
    if :: moved && before < mine -> number = mine :: else fi
  }
#if MUTANT != MARK_BEFORE_NUMBER
  if :: moved -> mark() :: else fi;
#endif
  if :: !moved || (MUTANT != NO_RECHECK && version != seen) -> goto leave :: else fi;

  /* The packet passes: its hold had not ended when it came, and the agent will not miss its number. */
  assert(!had_ended);
end_wait:
  taken_back -> assert(stored >= mine && (!is_fin || stored_marks == FIN));
leave:
  skip
}
