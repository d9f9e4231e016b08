/* The model's parameters, its mutants and its state. */

#ifndef SITES
#define SITES 3
#endif
#ifndef BALLOTS    /* Rounds use the timestamps 1 to BALLOTS. */
#define BALLOTS 1
#endif
#ifndef ROUNDS     /* Rounds under way at once, their ADMITs included. Round r proposes host r % 2. */
#define ROUNDS 2
#endif
#ifndef MOVES      /* How often a seat may change hands: 3 at most. */
#define MOVES 0
#endif
#ifndef COPIERS    /* Homes that may be catching up or rebuilding at once: 1 or 2. */
#define COPIERS 1
#endif
#ifndef LOOKUPS    /* Lookups and resets. */
#define LOOKUPS 0
#endif
#ifndef RETIRE     /* Host 0 may be retired. */
#define RETIRE 0
#endif
#ifndef LATE_HOST  /* Host 1 registers at any time. */
#define LATE_HOST 0
#endif
#ifndef COLD       /* The first homes are not caught up either. */
#define COLD 0
#endif
#ifndef CALM       /* To afford more moves: one round a host, and no other proposal, connection or release. */
#define CALM 0
#endif
#ifndef STALE_VOTES  /* Keep the votes that a RELEASE covers, and let ROUTEs add them. */
#define STALE_VOTES 0
#endif
#ifndef UNAWARE    /* A replaced holder that a rebuild has passed over may go on answering lookups. With 1, a reset
                      needs a host's word for the epoch, as the proof "gone" does. With 2 it needs none, like "dead". */
#define UNAWARE 0
#endif
#ifndef COLLECT    /* A round's packet is also offered to a collector, which admits it when it has a quorum. */
#define COLLECT 0
#endif
#ifndef FORMER     /* A home that loses its seat keeps its votes for the next holder. */
#define FORMER 0
#endif
#ifndef VACATE     /* The first move empties a seat, and a later one may fill it. */
#define VACATE 0
#endif
#ifndef REBUILDS   /* 0 leaves them out, to afford more moves. */
#define REBUILDS 1
#endif
#ifndef PRUNE      /* A new home copies any number of homes, and drops a vote that the witnesses lack. */
#define PRUNE 0
#endif
#ifndef OVERRIDE   /* Once the witnesses have granted a round, the other homes grant it beside older votes. */
#define OVERRIDE 0
#endif
#ifndef NEW_ISN    /* With RETIRE: a retired host's vote stands in the way of only those SYNs that it has seen. */
#define NEW_ISN 0
#endif
#ifndef DEPOSIT    /* A home may leave its vote for host 0 with host 1, for its successor's rebuild. */
#define DEPOSIT 0
#endif
#ifndef HEIR       /* With DEPOSIT: a new home may take on its predecessor's deposit unread, which then outlasts it. */
#define HEIR 0
#endif
#ifndef EARLY      /* With NEW_ISN: a rebuilding home grants TCP once host 0 has stopped and its SYNs are over. */
#define EARLY 0
#endif
#ifndef LEDGER     /* One home writes its vote for host 0 where a later process on its machine can read it. */
#define LEDGER 0
#endif
#ifndef LEND       /* With LEDGER: it has the votes for both hosts, and they may be lent to a later holder. */
#define LEND 0
#endif
#ifndef RESUME     /* A home's process may die, and the next go on under its id. */
#define RESUME 0
#endif
#ifndef ONE_SEAT   /* To afford more moves: they all hit one seat. */
#define ONE_SEAT 0
#endif
#ifndef UDP
#define UDP 0
#endif
#ifndef MUTANT
#define MUTANT NONE
#endif

/* Each mutant drops or weakens one rule. runs.txt says which, and at what size it must fail. */
mtype = {
  NONE, MIXED_EPOCHS, NO_DEADLINE, SMALL_QUORUM, GRANT_DESPITE_CONFLICT, KEEP_FIRST_BALLOT,
  RETRY_KEEPS_GRANTS, NO_FLOOR, FLOOR_FORGOTTEN, HOLD_ID_REUSED, LET_GO_EARLY, ONE_RECORD,
  RELEASE_WHILE_HELD, RELEASE_ANY_BALLOT, VOTES_EXPIRE, ROUTE_OVERWRITES_BALLOT, SHORT_LOOKUP,
  RESET_LATER_PACKETS, NO_CATCH_UP, FEW_SOURCES, SOURCE_KEEPS_EPOCH, SOURCE_NOT_READY, NO_MINIMUM,
  LIST_AT_FLOOR, NEW_HOST_NO_MINIMUM, REBUILD_NO_WAIT, RETIRE_RUNNING_HOST,
  FORGET_NO_WAIT, UDP_REFUSED_AT_DEADLINE, UDP_REFUSED_FOR_DEAD_VOTE, NO_LAPSE, HOLD_IGNORES_OFFERS,
  WAIT_IGNORES_OFFERS, ANY_FORMER_HOLDER, FORMER_KEEPS_EPOCH, FORMER_NOT_READY, WHOLE_WITHOUT_COPY,
  WHOLE_AFTER_FILLING, MOVED_NO_LAPSE, PRUNE_ON_FEW, OVERRIDE_ON_FEW, OVERRIDE_NEWER_VOTE,
  ONE_ISN_A_VOTE, ISN_FORGOTTEN_EARLY, COPY_OMITS_ISNS, LIST_OMITS_ISNS, GATE_IGNORES_NUMBERS, DEPOSITOR_GRANTS,
  WITHDRAWN_AFTER_LISTING, ANY_DEPOSITOR, DEPOSITOR_NOT_READY, SURVIVORS_WILL_DO, PASS_DEAD_HOST,
  HEIR_HAS_VOTED, EARLY_WHILE_SYNS_LIVE, EARLY_BESIDE_RUNNING_HOST, LEDGER_WRITTEN_LATE, LEDGER_UNLOCKED,
  LEDGER_IGNORES_LINE, LEDGER_NOT_READY, LENDER_KEEPS_EPOCH, ANY_LENDER, PASSED_KEEPS_EPOCH,
  RESUMES_AT_OLDER_EPOCH, RESUMES_WITHOUT_DEPOSIT, RESUMES_BY_CATCHING_UP
};
#define BROKEN(name) (MUTANT == name)

#define HOSTS 2
#define HOMES (SITES + MOVES - VACATE)
#define QUORUM (SITES / 2 + 1)
#define WITNESSES (SITES - QUORUM + 1)
#define BIT(n) (1 << (n))
#define NOBODY HOSTS

/* A vote is kept as its ballot plus one. */
#define NO_VOTE 0
#define VOTE(t) ((t) + 1)

#define ABSENT 0  /* Not yet seated, stopped, or aware that it has lost its seat. */
#define NEW 1
#define READY 2
#define UNSEATED 3  /* It had caught up, knows that it has lost its seat, and still has the votes. */
#define SEATED(p) (home[p].life == NEW || home[p].life == READY)

/* A process that has, or had, one of the shard's seats. Nothing refers to it by its place in the array. */
typedef Home {
  unsigned life : 2;
  unsigned epoch : 2;      /* The configuration that it has adopted. */
  unsigned until : 2;      /* The first configuration without it; 0 while it is seated. */
  unsigned seat : 2;       /* Shared by the holders of a seat that has changed hands; else 0. */
  unsigned since : 2;      /* The first configuration with it. Kept only where a rule reads it. */
  unsigned whole : 2;      /* It has every vote that won in a configuration before this one. */
  unsigned granted : 3;    /* The rounds that have counted its grant. */
  unsigned answered : 1;   /* The lookup has counted its answer. */
  unsigned copier : 2;     /* 1 + its place in `copy`, while it copies or rebuilds. */
  unsigned gave : 2;       /* The copiers that have counted its votes. */
  unsigned doubts : 1;     /* It has noticed its own absence, and its answers to lookups do not count. */
  unsigned knows_retired : 1;
  unsigned seen : 2;       /* With NEW_ISN: the hosts whose vote has seen the watched connection's ISN. */
  unsigned deposited : 1;  /* It has made the deposit, and not heard that it is withdrawn. */
#if LEDGER
  unsigned writes : 1;     /* It has the ledger. */
  unsigned recalls : 1;    /* Its seating shows that nobody without the ledger has sat since that was written. */
#endif
  byte vote[HOSTS]
};

#define UNREGISTERED 0
#define RUNNING 1
#define RETIRED 2
#define FORGOTTEN 3  /* Its tombstone has been removed. */

typedef Host {
  unsigned life : 2;
  unsigned floor : 2;
  unsigned minimum : 2;
  unsigned registered : 2;  /* The newest configuration when it registered. */
  unsigned watched : 1;     /* It has a record of the watched connection. */
  unsigned others : 1;      /* It has records of other connections with the same tuple. */
  unsigned earlier : 1;     /* With NEW_ISN: they began before the watched connection had a grant. */
  unsigned released : 2;    /* The highest floor in a RELEASE that it has sent. */
  unsigned route : 1;       /* Routes exist whose hold id its gate would accept. */
  unsigned routed : 1       /* A watched packet is on its way to it by such a route. */
};

typedef Round {
  unsigned t : 2;        /* 0 if there is no round. */
  unsigned epoch : 2;
  unsigned grants : 3;   /* With a quorum, an ADMIT of some other connection is on its way. */
  unsigned watched : 1;  /* So is one of the watched connection. */
  unsigned offered : 1;  /* A watched packet is at the collector, or on its way there. */
  unsigned other : 1     /* With NEW_ISN: it is for another ISN than the watched connection's. */
};

typedef Copy {
  unsigned busy : 1;
  unsigned sources : 3;  /* Homes copied. */
  unsigned sole : 1;     /* One of them was enough by itself. */
  unsigned listed : 2;   /* Hosts listed or skipped. */
  byte lacking[HOSTS]    /* With PRUNE: the homes copied that had no vote for each host. */
};

typedef Lookup {
  unsigned busy : 1;
  unsigned epoch : 2;
  unsigned answers : 3;
  unsigned named : 2;
  unsigned said_no : 2;
  unsigned stands : 1  /* With UNAWARE: a host has said that it still accepts the lookup's epoch. */
};

typedef Deposit {
  unsigned made : 1;   /* One home at a time makes one. */
  unsigned kept : 1;   /* Host 1 has it. */
  unsigned seat : 2;
  unsigned until : 2;  /* As in the depositor's Home. */
  unsigned vote : 2;
  unsigned seen : 1
};

/* The last three are epochs plus one. */
typedef Ledger {
  unsigned vote : 2;
  unsigned other : 2;   /* With LEND: the vote for host 1. */
  unsigned seen : 2;
  unsigned seat : 2;    /* As in its writer's Home. */
  unsigned others : 3;  /* With LEND: the seat's latest tenure in which others voted, as their own ledgers say. */
  unsigned tenure : 3;  /* 0 until it is written. */
  unsigned line : 3     /* Since when the seat has had no other holders than its writers. 0 while it has. */
};

typedef Vacancy {
  unsigned seat : 2;
  unsigned since : 2;  /* 0 until a seat is emptied. */
  unsigned until : 2   /* 0 until it is filled. */
};

Home home[HOMES];
Host host[HOSTS];
Round round[ROUNDS];
Copy copy[COPIERS];
Lookup lookup;
Deposit deposit;
#if LEDGER
Ledger ledger;
#endif
Vacancy vacancy;
byte newest;               /* The newest configuration in etcd. */
bool started;
bool watched_open = true;  /* An ingress may still tunnel packets of the watched connection. */
bool syn_lives = true;     /* ... and copies of its SYN. Only NEW_ISN lets this end sooner. */
bool watched_granted;      /* With NEW_ISN: some home has granted a round for its SYN. */
bool offers_last = COLLECT;  /* The stamp that one of its offers quotes may be under 3 s old. */
byte owner = NOBODY;       /* The host that its packets have reached. Only the checks read it. */
byte i, count;             /* Scratch: 0 between steps. */

#define HOLDS(h) (host[h].watched || host[h].others)
#define RUNS(h) (host[h].life == RUNNING || BROKEN(RETIRE_RUNNING_HOST) && host[h].life != UNREGISTERED)
/* W has passed since the host stopped, so any connection that reached it is over. */
#define WAITED_OUT(h) (owner != h || !watched_open && (!offers_last || BROKEN(WAIT_IGNORES_OFFERS)))

/* Once the watched connection is over, only a packet that is still on its way to a second host can do harm.
   The search stops where there is none. What may follow is covered by runs that watch a later connection. */
#define STRAY_ADMIT(r) (round[(r) % ROUNDS].watched && (r) % ROUNDS % HOSTS != owner)
#define STRAY_PACKET(h) (host[h].routed && h != owner)
#define MOVED_PACKET (COLLECT && !UDP && (offers_last || BROKEN(MOVED_NO_LAPSE)))
#define OFFERED(r) round[(r) % ROUNDS].offered
#define IN_PLAY \
  (started && (watched_open || BROKEN(NO_DEADLINE) || STRAY_ADMIT(0) || STRAY_ADMIT(1) || STRAY_ADMIT(2) || \
               STRAY_PACKET(0) || STRAY_PACKET(1) || OFFERED(0) || OFFERED(1) || OFFERED(2) || MOVED_PACKET))

/* Sites are interchangeable, so states that differ only in the order of the homes are stored as one. */
c_code {
  static void sort_homes(struct Home *homes, int size) {
    for (int sorted = 1; sorted < size; sorted++) {
      for (int at = sorted; at > 0 && memcmp(&homes[at - 1], &homes[at], sizeof *homes) < 0; at--) {
        struct Home lower = homes[at - 1];
        homes[at - 1] = homes[at];
        homes[at] = lower;
      }
    }
  }
}

#define WRITES(p) (home[p].writes && (home[p].life == READY || BROKEN(LEDGER_NOT_READY) && home[p].life == NEW))
#define write_ledger(p) \
  ledger.vote = home[p].vote[0]; ledger.other = (LEND -> home[p].vote[1] : NO_VOTE); \
  ledger.seen = home[p].seen & (LEND -> 3 : 1); ledger.tenure = home[p].since + 1

/* Ends every step. */
inline settle() {
#if NEW_ISN
  for (i : 0 .. HOMES - 1) {
    home[i].seen = home[i].seen & ((home[i].vote[0] != NO_VOTE) | (home[i].vote[1] != NO_VOTE) << 1)
  };
#endif
#if LEDGER
  for (i : 0 .. HOMES - 1) {
    if
    :: WRITES(i) && !BROKEN(LEDGER_WRITTEN_LATE) -> write_ledger(i)
    :: LEND && !home[i].writes && home[i].life == READY && home[i].seat > 0 && home[i].seat == ledger.seat &&
       home[i].since >= ledger.others -> ledger.others = home[i].since + 1
    :: else
    fi
  };
#endif
  i = 0;
  count = 0;
  c_code { sort_homes(now.home, sizeof now.home / sizeof *now.home); }
}

/* A vote that an earlier RELEASE covers is stale: a late message may remove it or bring it back at any time.
   Stale votes all behave alike, so they are stored with t = 0, or, without STALE_VOTES, as already removed. */
#define STALE (STALE_VOTES -> VOTE(0) : NO_VOTE)
#define add_vote(p, h, v) \
  home[p].vote[h] = ((v) <= home[p].vote[h] -> home[p].vote[h] : ((v) <= VOTE(host[h].released) -> STALE : (v)))
