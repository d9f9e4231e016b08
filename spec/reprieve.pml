/* Rule 10: reprieves (src/fabric/cluster/reprieve.h). fence.pml assumes that a steward hears of each touch before
 * its wait is over. This checks that for a lease that is made of reprieves: none is earned unless the steward's wait
 * has been broken since the lease's start.
 *
 * One host, one steward and REPRIEVE sites. With each tick, each site may gain or lose its monitors, and begin or
 * cease to hear the host. The steward sees any of the sites that have monitors. A startup forwarder keeps nothing, so
 * the state of its disk plays no part. Answers may be lost, and their ages count up.
 *
 * The first site may also have a voucher: a forwarder that gives reprieves, though no report that the steward reads says so.
 * It has been removed, or misses its site's monitors. It may come and go, and tells the monitors that it is there. With
 * GAP, the steward does not hear it: see docs/known-issues/two-fabrics.toml.
 *
 * With SPLIT, a partition may run through the sites. Any of them may then have a registered forwarder that the steward
 * does not hear, and that gives reprieves beyond the partition. The host is beyond it too. */

#define ONE_FEWER 1
#define NO_STREAK 2
#define OLD_ANSWERS 3
#define SILENT_VOUCHER 4
#define WAITS_ALONE 5
#define IGNORES_VOUCHERS 6
#define IGNORES_THE_UNHEARD 7
#ifndef SPLIT
#define SPLIT 0
#endif
#ifndef GAP
#define GAP 0
#endif
#ifndef MUTANT
#define MUTANT 0
#endif

#define SITES REPRIEVE
#define MAJORITY (SITES / 2 + 1)
#define WINDOW 2 /* An answer counts while it is younger than this. */
#define HOLD (MUTANT == NO_STREAK -> 1 : WINDOW)

/* A site with no monitor is `dark`, or has a startup forwarder, whose word the steward need not hear. */
mtype = { dark, vacant, misses_host, hears_host };
mtype state[SITES] = dark;
byte held[SITES];         /* For so many ticks its forwarder has had grounds. */
byte voucher_held;        /* And the voucher. */
byte age[SITES] = WINDOW; /* Of the site's newest reprieve. */
byte waited = WINDOW;     /* The steward's wait has gone on for so many ticks. */

/* The planted bug has a startup forwarder miss its site's monitors, and tell nobody. */
#define has_grounds(s) (state[s] == vacant || state[s] == hears_host || (state[s] == misses_host && MUTANT == SILENT_VOUCHER))
#define one_more(ticks) (ticks < HOLD -> ticks + 1 : HOLD)

active proctype world() {
  byte s, seen, granted, unheard;
  bool hears;
end:
  do
  :: atomic {
       for (s : 0 .. SITES - 1) {
         if :: state[s] = dark :: state[s] = vacant :: state[s] = misses_host :: state[s] = hears_host fi;
         if
         :: state[s] == misses_host || state[s] == hears_host -> seen++; hears = hears || state[s] == hears_host
         :: true
         fi;
#if SPLIT
         if :: held[s] = one_more(held[s]); unheard++ :: held[s] = 0 fi
#endif
       }
       hears = hears || (unheard >= MAJORITY && MUTANT != IGNORES_THE_UNHEARD);
       if
       :: voucher_held = one_more(voucher_held); hears = hears || (!GAP && MUTANT != IGNORES_VOUCHERS)
       :: voucher_held = 0
       fi;
       if
       :: hears || (seen < MAJORITY && MUTANT != WAITS_ALONE) -> waited = 0
       :: else -> waited = (waited < WINDOW -> waited + 1 : WINDOW)
       fi;

       for (s : 0 .. SITES - 1) {
#if !SPLIT
         held[s] = (has_grounds(s) -> one_more(held[s]) : 0);
#endif
         if
         :: held[s] == HOLD || (s == 0 && voucher_held == HOLD) -> age[s] = 0
         :: age[s] = (age[s] < WINDOW && MUTANT != OLD_ANSWERS -> age[s] + 1 : age[s])
         fi;
         granted = granted + (age[s] < WINDOW);
         state[s] = dark
       }
       assert(granted < MAJORITY - (MUTANT == ONE_FEWER) || waited < WINDOW);
       s = 0; seen = 0; granted = 0; unheard = 0; hears = false
     }
  od
}
