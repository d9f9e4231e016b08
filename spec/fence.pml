/* Rule 10: a host has stopped before a retirement says so (src/membership/lease.h). The other models assume that.
 *
 * One host, one steward, an operator and etcd. The host may be touched, take a lease or give one up at any time.
 * Each read and write of etcd takes effect at any later time, or never, and the steward's membership may be of
 * any age. All timers count down. */

#define NO_MARK 1
#define HELD_IS_PROOF 2
#define NO_COUNT 3
#define COUNT_AT_DECISION 4
#define LEASE_FROM_ANSWER 5
#define NO_WAIT 6
#define LEASE_ADMITS 7
#define OWN_SITE_VOUCHES 8
#define SPARES_DARK_SITES 9
#ifndef MUTANT
#define MUTANT 0
#endif

/* Ways to keep a lone site's hosts running: see journal/fence-without-a-clock.md. */
#ifndef ONLY_ON_PROOF
#define ONLY_ON_PROOF 0
#endif
#define SPARES (ONLY_ON_PROOF || MUTANT == SPARES_DARK_SITES)
#define VOUCHES (SPARES || MUTANT == OWN_SITE_VOUCHES)

#define ADMITS 1
#define FENCE_AFTER 4
#define LEASE (FENCE_AFTER - ADMITS + (MUTANT == LEASE_ADMITS))
#define RETIRE_AFTER 5
#define held(count) (count % 2 == 1)
#define down(timer) timer = (timer > 0 -> timer - 1 : 0)

mtype = { registered, may_run, stopped };

/* etcd. FENCE is the number of the lease's turns. */
mtype record = registered;
byte turns;

/* The host. It has stopped for good once `fence` is 0. */
byte fence = FENCE_AFTER, touch = ADMITS, lease;
bool asks, granted, gives_up;

/* The steward. */
byte known, first, decided, silence, dismissal;
bool counts, retires;
bool is_dark; /* The host's site is, to the steward. */

active proctype world() {
end:
  do
  :: d_step { down(fence); down(touch); down(lease); down(silence); down(dismissal) }

  /* The steward hears of a touch before its wait is over, unless that ends first. Only a lease lets a host
   * live to be touched so late, or one that an operator has retired: a site that lags may do that, and the
   * wait for it begins again. */
  :: d_step {
       fence > 0 && record != stopped;
       fence = FENCE_AFTER; touch = ADMITS; dismissal = RETIRE_AFTER;
       counts = counts && silence <= 1
     }
  :: d_step { fence > 0 && !asks; asks = true; granted = false; lease = LEASE }
  :: d_step {
       asks && record == registered && (held(turns) || turns < FENCE);
       turns = turns + (MUTANT != NO_MARK && !held(turns)); granted = true
     }
  :: d_step {
       asks; asks = false;
       if :: MUTANT == LEASE_FROM_ANSWER -> lease = LEASE :: else fi;
       if :: granted && fence > 0 && lease > fence -> fence = lease :: else fi
     }
  :: d_step { fence > 0; gives_up = true }
  :: d_step { gives_up && record == registered && held(turns); turns++; gives_up = false }

  :: d_step { VOUCHES && !is_dark; is_dark = true; counts = counts && !SPARES }
  :: d_step { is_dark && fence > 0 && fence < LEASE; fence = LEASE }

  :: d_step { known < turns; known++ }
  /* An absence cannot begin while the host is being touched. */
  :: d_step { !counts && touch == 0 && !(SPARES && is_dark); counts = true; first = known; silence = RETIRE_AFTER }
  :: d_step { counts && silence == 0; retires = true; decided = (MUTANT == COUNT_AT_DECISION -> known : first) }
  :: d_step {
       retires && record == registered;
       dismissal = RETIRE_AFTER;
       record = ((MUTANT == HELD_IS_PROOF || !held(turns)) && (MUTANT == NO_COUNT || turns == decided) -> stopped : may_run)
     }
  :: d_step { record == registered; record = may_run; dismissal = RETIRE_AFTER }
  :: d_step { record == may_run && (dismissal == 0 || MUTANT == NO_WAIT) && !(ONLY_ON_PROOF && is_dark); record = stopped }

  :: assert(record != stopped || fence == 0)
  /* A rebuild counts on a gate's admitting nothing long after the last touch. */
  :: assert(fence <= FENCE_AFTER - ADMITS || touch > 0)
  od
}
