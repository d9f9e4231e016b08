/* Rule 10: a stopped host's UDP tuple stays closed for as long as its client sends. The main model assumes that
 * the wait after a retirement outlasts the flow, which no fixed wait can do for UDP.
 *
 * One tuple, its three homes, a steward and etcd. The client pauses for less than FORGETTING ticks, and every home
 * hears its datagrams. Any home may lose its memory at any time, and its deposit and its ledger too. A report is up
 * to a tick old, and the steward's write takes effect at any later time. All timers count down. */

#define FORGET_UNASKED 1
#define ONE_REPORT 2
#define BEHIND_REPORTS 3
#define LAPSE_FREES_ALL 4
#define SHORT_LISTENING 5
#define NO_PRESUMING 6
#define RECALLED_IS_SILENT 7
#define COPY_OMITS_USE 8
#ifndef MUTANT
#define MUTANT 0
#endif

#define WAIT FORGETTING
#define down(timer) timer = (timer > 0 -> timer - 1 : 0)
#define each(what) what(0); what(1); what(2)
#define count(what) (what(0) + what(1) + what(2))

mtype = { retired, lapsed, forgotten };

typedef Home {
  bool is_behind;
  bool vote;
  bool has_record = true;  /* Its deposit or its ledger has the vote that it had when it last was caught up. */
  bool recorded;
  bool reports_silence;
  byte heard;
  byte listens
};

Home home[3];
mtype tombstone = retired;
byte wait = WAIT;
bool has_begun, forgets;
byte patience = WAIT;  /* The client sends before this runs out. */

#define TICK(h) down(home[h].heard); down(home[h].listens); home[h].reports_silence = false
#define HEAR(h) \
  home[h].vote = home[h].vote || home[h].is_behind && tombstone != forgotten && MUTANT != NO_PRESUMING; \
  home[h].heard = (home[h].vote -> WAIT : 0)
#define IS_SILENT(h) home[h].reports_silence
#define GRANTS(h) (!home[h].is_behind && !home[h].vote)
#define ME home[_pid]
#define OTHER(n) home[(_pid + n) % 3]

active [3] proctype homes() provided (has_begun) {
end:
  do
  :: d_step { ME.recorded = (ME.is_behind -> ME.recorded : ME.vote);
              ME.is_behind = true; ME.vote = false; ME.heard = 0; ME.listens = WAIT - (MUTANT == SHORT_LISTENING) }
  :: d_step { ME.is_behind && ME.has_record; ME.has_record = false }

  /* A rebuild with a record, one with none, and a catch-up. */
  :: d_step { ME.is_behind && ME.has_record; ME.vote = ME.vote || ME.recorded; ME.is_behind = false;
              ME.heard = (ME.vote && MUTANT != RECALLED_IS_SILENT -> WAIT : ME.heard) }
  :: d_step { ME.is_behind && (tombstone == forgotten || tombstone == lapsed && ME.listens == 0);
              ME.is_behind = false; ME.has_record = true }
  :: d_step { ME.is_behind && !OTHER(1).is_behind && !OTHER(2).is_behind;
              ME.vote = ME.vote || OTHER(1).vote || OTHER(2).vote; ME.is_behind = false; ME.has_record = true;
              ME.heard = (OTHER(1).heard + OTHER(2).heard > 0 && MUTANT != COPY_OMITS_USE -> WAIT : ME.heard) }

  :: d_step { tombstone == forgotten || tombstone == lapsed && (ME.heard == 0 || MUTANT == LAPSE_FREES_ALL);
              ME.vote = false; ME.heard = 0 }
  :: d_step { (!ME.is_behind || MUTANT == BEHIND_REPORTS) && ME.heard == 0; ME.reports_silence = true }
  od
}

active proctype world() {
  /* The flow's round was won without the third home. */
  d_step { home[0].vote = true; home[1].vote = true; has_begun = true };
end:
  do
  :: d_step { patience > 1; patience--; down(wait); each(TICK) }
  :: d_step { assert(count(GRANTS) < 2); patience = WAIT; each(HEAR) }

  :: d_step { tombstone == retired && wait == 0; tombstone = lapsed }
  :: d_step { wait == 0 && (count(IS_SILENT) >= 2 - (MUTANT == ONE_REPORT) || MUTANT == FORGET_UNASKED); forgets = true }
  :: d_step { forgets; tombstone = forgotten }
  od
}
