/* Rule 9: a rebuild waits out the UDP flows that no host lists, though a client may be sending at the silent site.
 *
 * One tuple and its three homes, of which the last is in the site that is cut off. The client pauses for less than
 * STRANDING ticks, which is as long as a flow may be idle. The router may move it at any time, except away from that
 * site before the homes have heard of it from there. With GAP it does that too. All timers count down. */

#define SITE_FORGETS 1
#define HOMES_FORGET 2
#define DOUBT_RUNS_OUT 3
#define COPY_OMITS_DOUBT 4
#define FORGETS_THE_LIVING 5
#ifndef MUTANT
#define MUTANT 0
#endif
#ifndef GAP
#define GAP 0
#endif

#define IDLE STRANDING
#define down(timer) timer = (timer > 0 -> timer - 1 : 0)
#define each(what) what(0); what(1); what(2)
#define count(what) (what(0) + what(1) + what(2))

typedef Home {
  bool vote = true;
  byte doubts;  /* It has forgotten some flow. */
  byte closed   /* It has denied this tuple. */
};

Home home[3];
bool is_cut, has_been_cut, at_that_site, only_that_site_knows, is_marked;
bool hold = true;      /* The rebuild has not yet forgotten the flow. */
byte heard = IDLE;     /* By the homes that listen. */
byte stranded;         /* By the ingress of that site. */
byte patience = IDLE;  /* The client sends before this runs out. */

#define TICK(h) \
  home[h].doubts = (is_cut && home[h].doubts > 0 && MUTANT != DOUBT_RUNS_OUT -> IDLE + 1 : home[h].doubts); \
  down(home[h].doubts); down(home[h].closed)
#define DENIES(h) (!home[h].vote && (is_marked && home[h].doubts > 0 || home[h].closed > 0))
#define GRANTS_ANEW(h) (!DENIES(h))
#define HEAR(h) home[h].closed = (DENIES(h) && MUTANT != HOMES_FORGET -> IDLE : 0)
#define ME home[_pid]
#define OTHER home[1 - _pid]

active [2] proctype catch_up() {
end:
  do
  :: d_step { is_cut; ME.vote = OTHER.vote; ME.doubts = (OTHER.doubts > 0 && MUTANT != COPY_OMITS_DOUBT -> IDLE : 0) }
  od
}

active proctype world() {
end:
  do
  :: d_step { patience > 1; patience--; down(heard); down(stranded); each(TICK) }
  :: d_step { !has_been_cut; is_cut = true; has_been_cut = true }
  :: d_step { is_cut; is_cut = false }
  :: d_step { !only_that_site_knows || GAP; at_that_site = !at_that_site }

  :: d_step { hold && has_been_cut && (heard == 0 || MUTANT == FORGETS_THE_LIVING); hold = false;
              home[0].vote = false; home[1].vote = false; home[0].doubts = IDLE; home[1].doubts = IDLE }

  :: d_step { at_that_site && is_cut; patience = IDLE; only_that_site_knows = true;
              stranded = (MUTANT == SITE_FORGETS -> 0 : IDLE) }
  :: d_step { !(at_that_site && is_cut) && hold; patience = IDLE; only_that_site_knows = false; heard = IDLE }
  :: d_step { !(at_that_site && is_cut) && !hold; patience = IDLE; only_that_site_knows = false;
              is_marked = at_that_site && stranded > 0; stranded = (is_marked -> IDLE : stranded);
              assert(count(GRANTS_ANEW) < 2); each(HEAR) }
  od
}
