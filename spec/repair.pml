/* A repair that is foretold by an alarm, on top of a log that agreement.pml has shown to be safe.
 * So an entry commits in one step, and an election forgets all that a coordinator had only planned.
 *
 * One set has the survivors and one more rank. Version 1 has met once, and gives that rank to a
 * victim. A repair gives it to either spare. Alarms and arrivals are never used up, so each may come
 * late, often, and to a later coordinator.
 */
#ifndef SURVIVORS
#define SURVIVORS 1
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 5
#endif

#define PROCESSES (SURVIVORS + 2)
#define VICTIM PROCESSES /* comes to every meeting on its versions, with no value */
#define ARRIVALS 3       /* of each process. The k-th has the value 10 * k + PROCESSES - its id */
#define NO_VALUE 255
#define VALUE(p, k) (10 * (k) + PROCESSES - (p))
#define IS_MEMBER(p, holder) ((p) < SURVIVORS || (p) == (holder))
#define EVERYONE(holder) (((1 << SURVIVORS) - 1) | ((holder) == VICTIM -> 0 : 1 << (holder)))

/* The set as it is after an entry. */
typedef Entry {
  byte version;
  byte holder;
  byte made_in;
  byte meetings
}
typedef Arrival {
  byte version;
  byte meeting;
  byte foretold
}
typedef Client {
  byte applied;
  bool heard;    /* the alarm of the next entry */
  byte promised; /* the version that a check has said to have a successor */
  bool stopped;
  bool visiting; /* its last arrival stands */
  bool early;    /* and that was on an alarm whose entry has yet to come */
  bool held;     /* and its meeting has held */
  byte count;
  Arrival sent[ARRIVALS]
}

Entry entry[ENTRIES + 1];
byte last;
byte alarm[ENTRIES + 2]; /* for each entry, 1 + the holder that was foretold; 0 if none was */
byte renewal;            /* the newest version whose successor has been asked for */
Client client[PROCESSES];

/* The coordinator's memory. */
byte term = 1;
Entry ahead;
bool verdict = true; /* that the victim is dead. A later coordinator need not reach it */
byte arrived;
byte least = NO_VALUE;

hidden byte i, lowest;

#define ME client[p]
#define SEEN entry[ME.applied]
#define LAST_SENT(p) client[p].sent[client[p].count - 1]
#define PLANNED (ahead.version != entry[last].version)
#define ROOM (last < ENTRIES)

inline copy(to, from) {
  to.version = from.version;
  to.holder = from.holder;
  to.made_in = from.made_in;
  to.meetings = from.meetings
}

inline forget_arrivals() {
  arrived = 0;
  least = NO_VALUE
}

inline commit() {
  last++;
  copy(entry[last], ahead)
}

inline plan(next_holder) {
  ahead.version++;
  ahead.holder = next_holder;
  ahead.made_in = last + 1;
  ahead.meetings = 0;
  forget_arrivals();
  if
  :: alarm[last + 1] = 1 + ahead.holder
  :: commit()
  fi
}

/* Every member has stopped and waits for this very meeting, and the value is the least of theirs. */
inline check_meeting() {
  lowest = NO_VALUE;
  for (i : 0 .. PROCESSES - 1) {
    if
    :: IS_MEMBER(i, ahead.holder) ->
      assert(client[i].stopped && client[i].visiting && !client[i].held);
      assert(LAST_SENT(i).version == ahead.version && LAST_SENT(i).meeting == ahead.meetings + 1);
      /* One that came on a void alarm will take its arrival back, and never collect this. */
      assert(!client[i].early || LAST_SENT(i).foretold == ahead.made_in);
      lowest = (VALUE(i, client[i].count - 1) < lowest -> VALUE(i, client[i].count - 1) : lowest)
    :: else
    fi
  }
  assert(least == lowest)
}

#ifdef DROP_FORETOLD
#define FITS(a) true
#else
#define FITS(a) (a.foretold == 0 || a.foretold == ahead.made_in)
#endif
#define COUNTS(a) (a.version == ahead.version && a.meeting == ahead.meetings + 1 && FITS(a))
/* Relays merge arrivals, so the value of one who is no member can't be told apart. */
#define IS_NEWS(k) \
  (k < ME.count && COUNTS(ME.sent[k]) && \
   (VALUE(p, k) < least || IS_MEMBER(p, ahead.holder) && !(arrived & 1 << p)))

inline deliver(k) {
  arrived = arrived | (IS_MEMBER(p, ahead.holder) -> 1 << p : 0);
  least = (VALUE(p, k) < least -> VALUE(p, k) : least)
}

active proctype coordinator() {
  d_step {
    entry[0].version = 1;
    entry[0].holder = VICTIM;
    entry[0].meetings = 1;
    copy(ahead, entry[0]);
    client[SURVIVORS].stopped = true;
    client[SURVIVORS + 1].stopped = true
  }
  do
  :: atomic { ROOM && !PLANNED && verdict && ahead.holder == VICTIM -> plan(SURVIVORS) }
  :: atomic { ROOM && !PLANNED && verdict && ahead.holder == VICTIM -> plan(SURVIVORS + 1) }
  :: atomic { ROOM && !PLANNED && renewal == ahead.version -> plan(ahead.holder) }
  /* It is hurried, or has waited long enough. */
  :: d_step { ROOM && PLANNED -> commit() }
  :: d_step {
      ROOM && arrived == EVERYONE(ahead.holder) ->
      check_meeting();
      ahead.meetings++;
      forget_arrivals();
      commit()
    }
  :: atomic {
      ROOM && term < TERMS ->
      term++;
      copy(ahead, entry[last]);
      forget_arrivals();
      commit();
      if
      :: verdict = true
      :: verdict = false
      fi
    }
  /* Nothing more can happen. Unless the run has used up its entries, nobody may be left waiting. */
  :: timeout ->
    d_step {
      for (i : 0 .. PROCESSES - 1) {
        assert(!ROOM || client[i].promised == 0);
        assert(!ROOM || entry[last].meetings > 0 || client[i].count == ARRIVALS ||
               !IS_MEMBER(i, entry[last].holder) || (arrived & 1 << i))
      }
    }
    break
  od
}

inline arrive(at_version, at_meeting, at_entry) {
  ME.sent[ME.count].version = at_version;
  ME.sent[ME.count].meeting = at_meeting;
  ME.sent[ME.count].foretold = at_entry;
  ME.count++;
  ME.visiting = true;
  ME.early = at_entry != 0
}

inline apply() {
  ME.applied++;
  ME.heard = false;
  ME.promised = (ME.promised == SEEN.version -> ME.promised : 0);
  if
  :: ME.visiting && !ME.held ->
    ME.held = LAST_SENT(p).version == SEEN.version && LAST_SENT(p).meeting == SEEN.meetings;
#ifdef DROP_VOID
    ME.visiting = LAST_SENT(p).version >= SEEN.version;
#else
    ME.visiting = LAST_SENT(p).version == SEEN.version;
#endif
    ME.early = false
  :: else
  fi
}

#define MAY_ARRIVE (ME.stopped && !ME.visiting && ME.count < ARRIVALS)
#ifdef DROP_GUESTS
#define IS_GUEST true
#else
#define IS_GUEST IS_MEMBER(p, alarm[ME.applied + 1] - 1)
#endif

proctype process(byte p) {
  byte on = 1; /* the version on which it computes */
  do
  :: d_step { ME.applied < last -> apply() }
  :: d_step { !ME.heard && alarm[ME.applied + 1] != 0 -> ME.heard = true }
  /* pset_check */
  :: d_step { !ME.stopped && on < SEEN.version -> ME.stopped = true }
  :: d_step { !ME.stopped && on == SEEN.version && ME.heard -> ME.stopped = true; ME.promised = on }
#ifdef MEETS_AGAIN
  :: d_step { !ME.stopped && ME.count == 0 -> ME.stopped = true }
#endif
#ifndef DROP_PROMISE
  :: d_step { !ME.heard && ME.promised > renewal -> renewal = ME.promised }
#endif
  /* pset_rebuild */
  :: d_step { MAY_ARRIVE && ME.heard && IS_GUEST -> arrive(SEEN.version + 1, 1, ME.applied + 1) }
  :: d_step {
      MAY_ARRIVE && !ME.heard && ME.promised == 0 && IS_MEMBER(p, SEEN.holder) ->
      arrive(SEEN.version, SEEN.meetings + 1, 0)
    }
  :: d_step {
      ME.held ->
      on = LAST_SENT(p).version;
      ME.held = false;
      ME.visiting = false;
      ME.stopped = false
    }
  :: d_step { IS_NEWS(0) -> deliver(0) }
  :: d_step { IS_NEWS(1) -> deliver(1) }
  :: d_step { IS_NEWS(2) -> deliver(2) }
  od
}

init {
  atomic {
    entry[0].version == 1;
    for (i : 0 .. PROCESSES - 1) { run process(i) }
  }
}
