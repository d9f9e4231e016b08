/* Rule 10: a stopped host's UDP tuple stays closed until its server has not heard the flow for as long as a flow may
 * be idle, which is FORGETTING ticks. The main model assumes that. No wait depends on what the client does.
 *
 * One tuple, its three homes, a steward and etcd. The host may still run when it is retired. Any home may lose its
 * memory at any time, and its deposit and its ledger too. The steward may be replaced, and its write takes effect at
 * any later time. All timers count down. */

#define LAPSE_FREES_ALL 1
#define LAPSE_ENDS_REBUILD 2
#define FORGETS_AT_LAPSE 3
#define TIMED_WHILE_IT_MAY_RUN 4
#define LAPSE_COUNTS_FOR_MORE 5
#ifndef MUTANT
#define MUTANT 0
#endif

#define IDLE FORGETTING
#define LAPSE (FORGETTING / 2)
#define UNTIMED 255
#define down(timer) timer = (timer > 0 && timer != UNTIMED -> timer - 1 : timer)
#define each(what) what(0); what(1); what(2)
#define count(what) (what(0) + what(1) + what(2))

mtype = { may_run, stopped, lapsed, forgotten };

typedef Home {
  bool is_behind;
  bool vote;
  bool has_record = true;  /* Its deposit or its ledger has the vote that it had when it last was caught up. */
  bool recorded;
  byte wait = UNTIMED
};

Home home[3];
mtype tombstone = may_run;
byte steward = UNTIMED;
byte flow = IDLE;  /* It has ended at 0. */
bool has_begun, lapses, forgets;

#define IS_TIMED (tombstone != may_run || MUTANT == TIMED_WHILE_IT_MAY_RUN)
#define FIRST_WAIT (tombstone == lapsed -> IDLE - LAPSE - (MUTANT == LAPSE_COUNTS_FOR_MORE) : IDLE)
#define TICK(h) down(home[h].wait)
#define IS_OVER(h) (tombstone == forgotten || home[h].wait == 0 || tombstone == lapsed && MUTANT == LAPSE_FREES_ALL)
#define GRANTS(h) (!home[h].is_behind && (!home[h].vote || IS_OVER(h)))
#define ME home[_pid]
#define OTHER(n) home[(_pid + n) % 3]

active [3] proctype homes() provided (has_begun) {
end:
  do
  :: d_step { ME.recorded = (ME.is_behind -> ME.recorded : ME.vote);
              ME.is_behind = true; ME.vote = false; ME.wait = UNTIMED }
  :: d_step { ME.is_behind && ME.has_record; ME.has_record = false }

  /* A rebuild with a record, one with none, and a catch-up. */
  :: d_step { ME.is_behind && ME.has_record; ME.vote = ME.recorded; ME.is_behind = false }
  :: d_step { ME.is_behind && (tombstone == forgotten || tombstone == lapsed && MUTANT == LAPSE_ENDS_REBUILD);
              ME.is_behind = false; ME.has_record = true }
  :: d_step { ME.is_behind && !OTHER(1).is_behind && !OTHER(2).is_behind;
              ME.vote = OTHER(1).vote || OTHER(2).vote; ME.is_behind = false; ME.has_record = true }

  :: d_step { IS_TIMED && ME.wait == UNTIMED; ME.wait = FIRST_WAIT }
  :: d_step { IS_OVER(_pid); ME.vote = false }
  od
}

active proctype world() {
  /* The flow's round was won without the third home. */
  d_step { home[0].vote = true; home[1].vote = true; has_begun = true };
end:
  do
  :: d_step { down(flow); down(steward); each(TICK) }
  :: d_step { assert(flow == 0 || count(GRANTS) < 2); flow = (tombstone == may_run -> IDLE : flow) }

  :: d_step { tombstone == may_run; tombstone = stopped }
  :: d_step { steward = (IS_TIMED -> FIRST_WAIT : UNTIMED) }
  :: d_step { steward <= IDLE - LAPSE; lapses = true; forgets = forgets || steward == 0 || MUTANT == FORGETS_AT_LAPSE }
  :: d_step { lapses && tombstone == stopped; tombstone = lapsed }
  :: d_step { forgets; tombstone = forgotten }
  od
}
