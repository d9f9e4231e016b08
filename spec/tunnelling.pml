/* A route that a forwarder lends to the kernel (src/fabric/offload/lent_route.h), and its host's place.
 *
 * A program takes packets of the route's flow, each step on its own. The forwarder takes turns,
 * takes the route back, and gives the place to host 2; or it stops at any step, and time goes on. Host 1 may fall
 * silent. lending.pml has the slot's reuse. */

#define NO_LEASE 1
#define NO_EXPIRY 2
#define NO_REVIEW 3
#define SAME_TAG 4
#define NO_RECHECK 5
#ifndef MUTANT
#define MUTANT 0
#endif

#define SUSPECT 1 /* A host's silence. */
#define LEASE 1
#define DEAD 3
#define LINGER 2 /* A route's disuse. */
#define KEPT 4   /* A hold's. */
#define END 5

byte now, until = LEASE;
bool in_use = true;      /* The route, whose tag is 1. */
byte used_at;
byte tag = 1, address = 1; /* The place. */
byte host_heard, hold_heard;
bool silent;

active proctype clock() {
end:
  do
  :: atomic { now < END -> now++; if :: !silent -> host_heard = now :: else fi }
  :: silent = true
  od
}

active proctype forwarder() {
  byte began;
end:
  do
  :: began = now;
     if :: tag == 1 && began >= host_heard + SUSPECT && MUTANT != NO_REVIEW -> tag = 0 :: else fi;
     atomic { until = began + LEASE; began = 0 }
  :: in_use = false
  :: address == 1 ->
     tag = 0;
     address = 2;
     tag = (MUTANT == SAME_TAG -> 1 : 2)
  od
}

active proctype program() {
  byte came, to;
  bool had_ended;
end:
  do
  :: atomic {
       came = now;
       had_ended = !in_use || now - hold_heard >= KEPT || now - host_heard >= DEAD
     };
     if
     :: (MUTANT != NO_LEASE && came >= until) || !in_use -> goto leave
     :: else
     fi;
     if :: MUTANT != NO_EXPIRY && came >= used_at + LINGER -> goto leave :: else fi;
     if :: tag != 1 -> goto leave :: else fi;
     to = address;
     if :: MUTANT != NO_RECHECK && (!in_use || tag != 1) -> goto leave :: else fi;

     /* The packet is tunnelled: to its own host, by a route that had not ended when it came. */
     atomic {
       assert(to == 1 && !had_ended);
       used_at = came;
       if :: !silent -> hold_heard = now :: else fi
     };
leave:
     atomic { came = 0; to = 0; had_ended = false }
  od
}
