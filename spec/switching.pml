/* Rule 13: a UDP client that keeps its tuple changes servers (src/fabric/gate/strangers.h).
 *
 * Three homes, SWITCHING hosts and one tuple, which host 0 holds. Its client has begun with datagrams that name nobody,
 * and then names any hosts in any order. The first kind stays in the network for a while. Any message may be lost or
 * late, and any round may stop half way. A datagram that names its server is checked at the gate, and needs no model.
 * This checks that one of the others reaches only host 0, and that some host always holds the tuple. */

#define NO_PROBATION 1
#define LEAVES_AT_ONCE 2
#define KEEPS_OLD_HOLD 3
#define SWITCH_ERASES_VOTES 4
#define NO_YIELD 5
#ifndef MUTANT
#define MUTANT 0
#endif

#define HOMES 3
#define MOST_SWITCHES 2
#define BALLOTS 3
#define vote(home, host) votes[(home) * SWITCHING + (host)]

byte votes[HOMES * SWITCHING]; /* Its highest ballot, or 0. */
byte floor[SWITCHING];
byte hold[SWITCHING]; /* Its id, or 0. */
byte last_id = 1, switches;
bool on_probation[SWITCHING]; /* It takes only datagrams that name it. That outlasts the lingering ones. */

/* Two ingresses may each have a round. `former` is the hold that has sent the datagram back, and 0 in a plain round. */
typedef Round { bool runs; byte host; byte ballot; byte former; byte granted; bool is_admitted };
Round rounds[2];

#define has_won(round) (round.granted == 3 || round.granted >= 5)
/* A switch passes the votes of earlier rounds. */
#define blocks(round, other) (vote(home, (other) % SWITCHING) >= (round.former != 0 -> round.ballot : 1))
#define is_blocked(round) (blocks(round, round.host + 1) || blocks(round, round.host + SWITCHING - 1))
#define may_admit(which) (rounds[0].runs && rounds[0].host == which || rounds[1].runs && rounds[1].host == which)

inline erase(id) {
  for (each : 0 .. SWITCHING - 1) {
    if
    :: hold[each] == id ->
       hold[each] = 0; on_probation[each] = false;
       floor[each] = (MUTANT != NO_YIELD && rounds[one].ballot > floor[each] -> rounds[one].ballot : floor[each])
    :: else
    fi
  };
  each = 0
}

active proctype world() {
  byte one, other, home, each;
  atomic { hold[0] = 1; vote(0, 0) = 1; vote(1, 0) = 1; select(home : 0 .. 1); vote(2, 0) = home; home = 0 };
end:
  do
  :: atomic {
       select(one : 0 .. 1); select(other : 0 .. SWITCHING - 1); select(home : 0 .. HOMES - 1);
       if
       :: !rounds[one].runs -> rounds[one].runs = true; rounds[one].host = other; rounds[one].ballot = home + 1
       /* `home` stands for the former host here. */
       :: !rounds[one].runs && home < SWITCHING && home != other && hold[home % SWITCHING] != 0 && switches < MOST_SWITCHES ->
          switches++; rounds[one].runs = true; rounds[one].host = other; rounds[one].former = hold[home];
          select(each : 1 .. BALLOTS); rounds[one].ballot = each + 1; each = 0;
          if :: MUTANT == LEAVES_AT_ONCE -> erase(rounds[one].former) :: else fi
       :: rounds[one].runs && !is_blocked(rounds[one]) ->
          if
          :: MUTANT == SWITCH_ERASES_VOTES -> for (each : 0 .. SWITCHING - 1) { vote(home, each) = 0 }; each = 0
          :: else
          fi;
          other = rounds[one].host;
          vote(home, other) = (rounds[one].ballot > vote(home, other) -> rounds[one].ballot : vote(home, other));
          rounds[one].granted = rounds[one].granted | 1 << home
       :: rounds[one].runs && has_won(rounds[one]) && !rounds[one].is_admitted && rounds[one].ballot > floor[rounds[one].host] ->
          other = rounds[one].host; rounds[one].is_admitted = true;
          if
          :: hold[other] == 0 || (rounds[one].former != 0 && MUTANT != KEEPS_OLD_HOLD) ->
             last_id++; hold[other] = last_id; on_probation[other] = rounds[one].former != 0 && MUTANT != NO_PROBATION
          :: else
          fi
       :: rounds[one].is_admitted && rounds[one].former != 0 -> erase(rounds[one].former)
       :: rounds[one].runs ->
          rounds[one].runs = false; rounds[one].host = 0; rounds[one].ballot = 0; rounds[one].former = 0;
          rounds[one].granted = 0; rounds[one].is_admitted = false
       /* Rule 6. */
       :: hold[other] == 0 && !may_admit(other) -> vote(home, other) = 0
       :: else
       fi;
       assert(other == 0 || hold[other] == 0 || on_probation[other]);
       assert(hold[0] != 0 || hold[1] != 0 || hold[SWITCHING - 1] != 0);
       one = 0; other = 0; home = 0
     }
  od
}
