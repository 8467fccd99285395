/* The protocol of docs/protocol.md. Each assertion is a promise; each DROP_ switch removes one
 * condition, so that the search must then find a violation. */

#include "state.pml"
#include "quorum.pml"

#define coordinates(d) (daemon[d].role == APPENDING || daemon[d].role == IDLE)

/* ---- Terms and the log ---- */

inline step_down() {
  me.role = FOLLOWING;
  me.backers = 0;
  clear(_pid);
  if
  :: reader == _pid -> reader = NONE; beat_change = 0; outdated = false; clear(BEAT)
  :: else
  fi
}

inline adopt(heard) {
  if
  :: heard > me.term -> me.term = heard; me.unpledged = true; step_down()
  :: else
  fi
}

/* Takes `source` through `entry`, and cuts whatever conflicts with it. */
inline take(source) {
  prefix = source & through(entry);
  if
  :: !within(prefix, me.log) ->
     assert(has(prefix, me.settled)); /* nothing committed is cut */
     me.log = prefix;
     step_down()
  :: else
  fi;
  me.settled = (recorded[entry] > me.settled -> recorded[entry] : me.settled);
  /* A flag earned in a seat that never came to be goes with that seat. */
  me.readable = me.readable && (me.seat == me.settled_seat || has(me.log, me.change));
  derive(_pid)
}

/* An Append, or a pull from a peer that has matched the coordinator of term t. A daemon without a
 * seat also takes entries of past terms, since a candidate that adds it may need its vote. So does
 * any daemon whose log is worse, since the one that has them may be unable to stand. */
#ifdef STALLS
#define is_better(t) (sent[t] > me.log)
#else
#define is_better(t) false
#endif
#define seatless (!has(roster[me.change].voters | roster[me.settled].voters, me.seat))
#define can_follow(t) (t < TERMS && !within(sent[t], me.log) && \
  (t >= me.term || ((seatless || is_better(t)) && has(sent[t], me.settled))))
inline follow(t) {
  printf("%d follows term %d\n", _pid, t);
  adopt(t);
  find_first((sent[t] & ~me.log), entry);
  take(sent[t])
}

/* A Decision, or a pull of committed entries. Whoever passes them on has at least the term in which
 * they were decided, so that term is the least that the puller can adopt. */
#define unlearnt(t) (decided[t] & (~me.log | (changes & ~through(me.settled))))
#define can_learn(t) (t < TERMS && unlearnt(t) != 0)
inline learn(t) {
  printf("%d learns a commit of term %d\n", _pid, t);
#ifndef DROP_TERM_ADOPTION
  adopt(t);
#endif
  find_first(unlearnt(t), entry);
  me.settled = (has(changes, entry) -> entry : me.settled);
  take(decided[t])
}

/* ---- Rounds ---- */

/* Sets `entry` to the number of this coordinator's next one. */
inline next_entry(c) {
  find_last(daemon[c].log, entry);
  entry = (term_of(entry) == daemon[c].term -> entry + 1 : daemon[c].term * PER_TERM)
}

inline append(c) {
  printf("%d appends entry %d\n", c, entry);
  recorded[entry] = daemon[c].settled;
  daemon[c].log = daemon[c].log | bit(entry);
  sent[daemon[c].term] = daemon[c].log;
  daemon[c].role = APPENDING;
  derive(c)
}

inline win(c) {
  printf("%d wins term %d\n", c, daemon[c].term);
  assert(sent[daemon[c].term] == 0); /* a term has one coordinator */
  for (i : 0 .. daemon[c].term) {
    assert(within(decided[i], daemon[c].log)) /* it holds every commit of an earlier term */
  }
  daemon[c].backers = 0;
  clear(c);
#ifdef DROP_OWN_TERM
  /* Every other coordinator counts copies of what it inherited. */
  if
  :: daemon[c].term % 2 == 0 -> sent[daemon[c].term] = daemon[c].log; daemon[c].role = APPENDING
  :: else -> next_entry(c); append(c)
  fi
#else
  next_entry(c);
  append(c)
#endif
}

inline commit(c) {
  printf("%d commits\n", c);
  decided[daemon[c].term] = daemon[c].log;
  for (i : daemon[c].term .. TERMS - 1) {
    assert(sent[i] == 0 || within(daemon[c].log, sent[i])) /* later coordinators hold it */
  }
  daemon[c].settled = daemon[c].change;
  daemon[c].role = IDLE;
#if WORDS > 0
  ignored = (tally[c].early -> ignored : 0);
#endif
  clear(c);
  derive(c)
}

/* A wave ends at its first quorum. A later end looks the same as a pause of its origin. */
inline decide(c) {
  weigh(c, c);
  if
  :: met && daemon[c].role == CAMPAIGNING -> win(c)
  :: met && daemon[c].role == APPENDING -> commit(c)
  :: else
  fi
}

inline copy_roster() {
  changes = changes | bit(entry);
  roster[entry].voters = roster[me.change].voters;
  roster[entry].absent = roster[me.change].absent;
  for (i : 0 .. MACHINES - 1) { roster[entry].holder[i] = roster[me.change].holder[i] }
  skip
}

/* Admits each of these daemons, or gives it the next seat if its machine has none. */
inline enrol(daemons) {
  copy_roster();
  for (i : 0 .. DAEMONS - 1) {
    if
    :: has(daemons, i) ->
       find_seat(entry, machine(i), place);
       if
       :: place == NONE ->
          place = 0;
          for (j : 0 .. MACHINES - 1) { place = place + (roster[entry].holder[j] != 0) }
          roster[entry].voters = roster[entry].voters | bit(place)
       :: else
       fi;
       printf("%d is listed for seat %d\n", i, place);
       roster[entry].holder[place] = daemon[i].incarnation;
       roster[entry].absent = roster[entry].absent & ~bit(place)
    :: else
    fi
  }
  skip
}

/* Sets `members` to the daemons that the coordinator's roster does not list. */
inline find_unlisted() {
  members = 0;
  for (i : 0 .. DAEMONS - 1) {
    find_seat(me.change, machine(i), place);
    if
    :: daemon[i].incarnation != 0 && (place == NONE || !lists(me.change, place, i)) ->
       members = members | bit(i)
    :: else
    fi
  }
  skip
}

/* Any seats may be judged silent, and any may return, rightly or not. */
#define can_record(seats) (seats != roster[me.change].absent && \
  within(seats, roster[me.change].voters & ABSENCES) && \
  (within(seats, roster[me.change].absent) || nearly_all(~seats, roster[me.change].voters)))

/* The same entry may admit everyone who waits. */
inline record_absent(seats, admitting) {
  printf("the absent seats are now mask %d\n", seats);
  find_unlisted();
  enrol(members * admitting);
  roster[entry].absent = seats
}

#define can_acknowledge(c) (c < DAEMONS && daemon[c].role == APPENDING && \
  daemon[c].term >= me.term && within(daemon[c].log, me.log) && news(c, _pid))
inline acknowledge(c) {
  adopt(daemon[c].term);
  agree(c, me.standing)
}

/* ---- Elections ---- */

/* An uncommitted seat may be another's in the candidate's log. */
#ifdef DROP_SAME_SEAT
#define same_seat(c) true
#else
#define same_seat(c) (me.settled_seat != NONE || \
  roster[daemon[c].change].holder[me.seat] == roster[me.change].holder[me.seat])
#endif

#if defined(DROP_VOTE_LIST) || defined(DROP_STANDING)
#define listed_by(c) true
#else
#define listed_by(c) lists(daemon[c].change, me.seat, _pid)
#endif

#define can_vote(c) (c < DAEMONS && daemon[c].role == CAMPAIGNING && daemon[c].log >= me.log && \
  (daemon[c].term > me.term || \
   (daemon[c].term == me.term && (me.unpledged || has(daemon[c].backers, _pid)))) && \
  me.seat != NONE && same_seat(c))
inline vote(c) {
  adopt(daemon[c].term);
  me.unpledged = false;
  daemon[c].backers = daemon[c].backers | bit(_pid);
  agree(c, (me.standing && listed_by(c)))
}

#define can_stand(t) (t < TERMS && t > me.term && has(CANDIDATES, _pid) && me.seat != NONE && \
  (owner[t] == NONE || owner[t] == me.seat))
inline stand(t) {
  printf("%d stands for term %d\n", _pid, t);
#ifdef DROP_WAVE_NAME
  /* Replies to the seat's earlier incarnation pass for replies to this one. */
  me.term = t;
#else
  adopt(t);
#endif
  owner[t] = me.seat;
  me.role = CAMPAIGNING;
  vote(_pid)
}

/* ---- 'Latest' ---- */

#ifdef DROP_FIRST_COMMIT
#define may_answer coordinates(_pid)
#else
#define may_answer (coordinates(_pid) && decided[me.term] != 0)
#endif

/* A caller asks. Only an ask whose answer would be out of date is worth following. */
inline ask() {
  for (i : 0 .. TERMS - 1) { outdated = outdated || !within(decided[i], decided[me.term]) }
  skip
}

inline begin_beat() {
  printf("%d begins a Beat\n", _pid);
  reader = _pid;
  beat_change = me.change
}

#ifdef DROP_BEAT_ROSTER
#define holds_beat_change true
#else
#define holds_beat_change has(me.log, beat_change)
#endif
/* The term is not stored: a Beat touches no disk, so the next restart may forget it. */
#define can_confirm (reader != NONE && daemon[reader].term >= me.term && holds_beat_change && \
  news(BEAT, _pid))

/* ---- Restarts ---- */

#define can_restart (restarts < RESTARTS && _pid < MACHINES && has(FAULTY, _pid))
inline restart() {
  printf("%d restarts\n", _pid);
  restarts++;
  me.unpledged = false;
  me.incarnation = me.incarnation + NEXT_LIFE;
  for (i : 0 .. DAEMONS - 1) { daemon[i].backers = daemon[i].backers & ~bit(_pid) }
#if WORDS > 0
  me.vouched = 0;
  for (i : 0 .. WORDS - 1) { word[i].daemons = word[i].daemons & ~bit(_pid) }
#endif
#ifdef DROP_WAVE_NAME
  me.role = FOLLOWING;
#else
  step_down();
#endif
  find_last(me.log, entry);
  me.settled = recorded[entry];
  derive(_pid);
  check_bound()
}

#ifdef STALLS
/* The disk is full or hangs. The daemon goes on from memory, which a restart loses. */
#define can_stall (has(STALLS, _pid) && !me.stalled && me.role != APPENDING)
inline set_stalled(is) {
  printf("%d's disk: stalled %d\n", _pid, is);
  me.stalled = is;
  me.disk_log = me.log * is;
  me.disk_term = me.term * is;
  me.disk_readable = me.readable && is
}
#endif

/* A coordinator sends an entry before it has synced it. */
inline lose_unsynced() {
  if
#ifdef STALLS
  :: me.stalled -> me.log = me.disk_log; me.term = me.disk_term; me.readable = me.disk_readable
#endif
  :: !is_stalled(_pid) && me.role == APPENDING && !has(tally[_pid].yes, me.seat) ->
     find_last(me.log, entry);
     me.log = me.log & ~bit(entry)
  :: else
  fi
}

/* The disk now ends at entry e, in the lowest term that goes with it. */
inline lose_disk(e, is_readable) {
  printf("%d goes back to entry %d, readable %d\n", _pid, e, is_readable);
  me.term = term_of(e);
  me.log = sent[me.term] & through(e);
  me.readable = is_readable;
#ifdef STALLS
  set_stalled(me.stalled);
#endif
#ifdef BOUNDED
  lost = lost | bit(_pid)
#endif
}

#ifdef SLEEPER
#define sleeper daemon[MACHINES]
/* The running incarnation lives on, with its disk and its role, beside the next. */
inline leave_sleeper() {
  sleeper.log = me.log;
  sleeper.term = me.term;
  sleeper.settled = me.settled;
  sleeper.incarnation = me.incarnation;
  sleeper.readable = me.readable;
  sleeper.unpledged = me.unpledged;
  sleeper.role = (coordinates(_pid) -> me.role : FOLLOWING);
  derive(MACHINES)
}
#endif

/* ---- `pset recover` ---- */

#if WORDS > 0
/* The operator vouches for these daemons as they run now, and goes without the rest. */
inline give_word(answering) {
  printf("the operator vouches for mask %d\n", answering);
  for (i : 0 .. MACHINES - 1) {
    if
    :: has(answering, i) && daemon[i].seat != NONE ->
       word[words].seats = word[words].seats | bit(daemon[i].seat);
       word[words].daemons = word[words].daemons | bit(i)
    :: else -> ignored = ignored | bit(i)
    fi
  }
  for (i : 0 .. MACHINES - 1) { tally[i].early = under_way(i) }
  words++;
  check_bound()
}

/* A daemon that never drops the word, as it does once the job is back, is the worst case. */
#define can_hear(k) (k < words && has(word[k].daemons, _pid) && me.vouched != word[k].seats)
inline hear(k) {
  printf("%d hears word %d\n", _pid, k);
  me.vouched = word[k].seats
}
#endif

/* ---- Every step that a daemon can take ---- */

#define pick(ok) \
  if :: ok(0) -> x = 0 :: ok(1) -> x = 1 :: ok(2) -> x = 2 :: ok(3) -> x = 3 :: ok(4) -> x = 4 fi
#define can_extend (me.role == IDLE && extras < EXTRAS)

byte x; /* the choice made within one step */

active [DAEMONS] proctype psetd() provided (me.incarnation != 0 && !beyond) {
  do
  :: atomic { pick(can_follow); d_step { follow(x); x = 0 } }
  :: atomic { pick(can_learn); d_step { learn(x); decide(_pid); x = 0 } }
  :: atomic { pick(can_acknowledge); d_step { acknowledge(x); decide(x); x = 0 } }
  :: atomic { pick(can_stand); d_step { stand(x); decide(_pid); x = 0 } }
  :: atomic { pick(can_vote); d_step { vote(x); decide(x); x = 0 } }
#ifdef PLAIN
  :: d_step { can_extend -> extras++; next_entry(_pid); append(_pid) }
#endif
  :: atomic {
       can_extend -> select(x : 1 .. bit(DAEMONS) - 1);
       d_step {
         find_unlisted();
         if
         :: within(x, members) -> extras++; next_entry(_pid); enrol(x); append(_pid); check_bound()
         :: else
         fi;
         x = 0
       }
     }
#ifdef RETIRE
  :: atomic {
       can_extend -> select(x : 1 .. bit(MACHINES) - 1);
       d_step {
         if
         :: within(x, roster[me.change].voters) && x != roster[me.change].voters ->
            extras++;
            next_entry(_pid);
            copy_roster();
            roster[entry].voters = roster[entry].voters & ~x;
            roster[entry].absent = roster[entry].absent & ~x;
            append(_pid);
            check_bound()
         :: else
         fi;
         x = 0
       }
     }
#endif
#ifdef ABSENCES
  :: atomic {
       can_extend -> select(x : 0 .. 2 * bit(MACHINES) - 1);
       d_step {
         if
         :: can_record((x / 2)) ->
            extras++;
            next_entry(_pid);
            record_absent(x / 2, (x % 2));
            append(_pid);
            check_bound()
         :: else
         fi;
         x = 0
       }
     }
#endif
#ifdef READS
#ifdef DROP_FRESH_WAVE
  :: d_step { may_answer && reader == NONE -> begin_beat() }
  :: d_step { reader == _pid -> ask() }
#else
  :: d_step { may_answer && reader == NONE -> ask(); if :: outdated -> begin_beat() :: else fi }
#endif
  :: d_step { can_confirm -> say_yes(BEAT, me.standing) }
  :: d_step { reader == _pid && outdated -> weigh(BEAT, _pid); assert(!met) /* no stale answer */ }
#endif
#if WORDS > 0
  :: atomic {
       _pid == 0 && words < WORDS -> select(x : 1 .. bit(MACHINES) - 1);
       d_step { give_word(x); x = 0 }
     }
  :: atomic { pick(can_hear); d_step { hear(x); x = 0 } }
#endif
#ifdef STALLS
  :: d_step { can_stall -> set_stalled(true) }
  :: d_step { me.stalled -> set_stalled(false); derive(_pid) }
#endif
#ifdef INTACT
  :: d_step { can_restart -> lose_unsynced(); restart() }
#endif
#ifdef EMPTY
  :: d_step { can_restart -> lose_disk(0, false); restart() }
#endif
#ifdef OLD
  :: atomic {
       can_restart -> select(x : 0 .. (me.term + 1) * PER_TERM - 1);
       d_step { if :: has(sent[term_of(x)], x) -> lose_disk(x, true); restart() :: else fi; x = 0 }
     }
#endif
#ifdef SLEEPER
  :: d_step {
       can_restart && sleeper.incarnation == 0 -> leave_sleeper(); lose_disk(0, false); restart()
     }
#endif
  od
}

/* The job begins with its first entry everywhere, and daemon 0 as the coordinator of term 0. */
init {
  d_step {
    changes = 1;
    sent[0] = 1;
    decided[0] = 1;
    roster[0].voters = bit(SEATS) - 1;
    roster[0].absent = ABSENT | MISSED;
    for (i : 0 .. MACHINES - 1) {
      daemon[i].incarnation = NEXT_LIFE + i + has(MISSED, i) * NEXT_LIFE;
      daemon[i].log = 1;
      daemon[i].role = (i == 0 -> IDLE : FOLLOWING);
      roster[0].holder[i] = (i < SEATS -> NEXT_LIFE + i : 0)
    }
    for (i : 0 .. MACHINES - 1) { derive(i) }
    skip
  }
}
