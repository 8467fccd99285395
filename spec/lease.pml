/* Leases: the ranks of an ousted node have stopped by the time that new ones may start.
 *
 * It takes the log as safe. Node 0 may be ousted, and the others are its peers. Every time is kept
 * as the ticks that are left of it, so a run can be of any length. The margin is left out, and so is
 * a message's delay, since every lease counts from before the message that gives it. */

#ifndef NODES
#define NODES 3
#endif
#ifndef CEILING
#define CEILING 3
#endif
#define SHORT 1
#define NARROW (CEILING - 1)
#define BREADTH 3 /* each node is a sector of its own */
#define LAST (NODES - 1) /* the seat that may be absent */

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define LESS(a, b) ((a) > (b) -> (a) - (b) : 0)
#define HAS(set, node) ((((set) >> (node)) & 1) == 1)

/* What each daemon knows. */
byte ceiling[NODES];
byte answered[NODES]; /* the ceiling of the last Beat that it has answered */
byte given[NODES];    /* its last extension, as far as it can tell */
byte backs[NODES];    /* that extension, as node 0 has it */
bool bars[NODES];
bool has_ousting[NODES];
bool knows_absence;
byte lease; /* node 0's, without the entry that ousts it */

/* What the coordinator knows. */
byte granted[NODES]; /* ceilings, those of earlier terms included */
byte replied;        /* the set that the next Beat grants leases to, within this tick */
bool is_barred;      /* by every Beat since `cleared` was emptied */
byte cleared;
bool is_absent;
byte absent_since = CEILING; /* the ceiling of a Beat that began just before that */
mtype = { UNTOUCHED, PROPOSED, COMMITTED };
mtype ousting = UNTOUCHED;
byte wait; /* of new ranks */
bool is_own_term; /* whether this coordinator made that entry */

hidden byte i, count, able, last_giver, least, end, dated;
bool has_grants;
byte granting; /* in the Beat that is on its way */

/* LeaseGrantor::end_of. */
inline find_end() {
  last_giver = 0;
  least = 0;
  for (i : 1 .. LAST) {
    able = (HAS(cleared, i) -> 0 : granted[i]);
    able = (i == LAST && is_absent -> MIN(able, absent_since) : able);
    /* With a breadth of three, the second best peer bounds a broad extension. */
    least = MAX(least, MIN(able, last_giver));
    last_giver = MAX(last_giver, able)
  }
  end = MAX(LESS(granted[0], CEILING - SHORT), LESS(last_giver, CEILING - NARROW));
#ifndef DROP_BROAD_WAIT
  end = MAX(end, least);
#endif
  end = MIN(end, granted[0])
}

inline hear(node, replies) {
  d_step {
    if
    :: node == 0 && HAS(granting, 0) && ousting != COMMITTED ->
      lease = SHORT
    :: else
    fi;
    if
    :: HAS(granting, node) && (node != 0 || ousting != COMMITTED) ->
      ceiling[node] = CEILING;
      has_ousting[node] = (ousting == COMMITTED)
    :: else
    fi;
    if
    :: node == 0
    :: node != 0 && is_barred -> bars[node] = true
#ifdef DROP_LIFT_NEEDS_ENTRY
    :: node != 0 && !is_barred -> bars[node] = false
#else
    :: node != 0 && !is_barred && has_grants && (ousting != COMMITTED || has_ousting[node]) ->
      bars[node] = false
    :: else
#endif
    fi;
    if
    :: replies ->
      replied = replied | (1 << node);
#ifdef ELECTIONS
      answered[node] = CEILING;
#endif
      if
      :: node == LAST -> knows_absence = is_absent
      :: else
      fi;
      if
#ifdef DROP_UNEXTENDED
      :: node != 0 && (is_barred || has_ousting[node]) -> cleared = cleared | (1 << node)
#else
      :: node != 0 && (is_barred || has_ousting[node]) && given[node] == 0 ->
        cleared = cleared | (1 << node)
#endif
      :: else
      fi
    :: else
    fi
  }
}

inline beat(accuses) {
  d_step {
    granting = (ousting == PROPOSED -> replied & ~1 : replied);
    has_grants = (granting != 0);
    for (i : 0 .. LAST) {
      if
      :: HAS(granting, i) && (i != 0 || ousting == UNTOUCHED) ->
        granted[i] = CEILING
      :: else
      fi
    }
#ifdef DROP_LASTING_BAR
    is_barred = accuses;
#else
    is_barred = accuses || ousting == PROPOSED;
#endif
#ifndef DROP_UNBROKEN_BAR
    cleared = (ousting == UNTOUCHED && !is_barred -> 0 : cleared);
#endif
    replied = 0
  }
  for (node : 0 .. LAST) {
    if
    :: skip
    :: hear(node, false)
    :: hear(node, true)
    fi
  }
  d_step {
    count = 0;
    for (i : 0 .. LAST) { count = count + HAS(replied, i) }
    replied = (2 * count > NODES -> replied : 0);
    granting = 0;
    has_grants = false;
    node = 0
  }
}

inline extend(peer) {
  given[peer] = SHORT;
  backs[peer] = MIN(SHORT, ceiling[peer]);
#ifdef DROP_NARROW
  lease = MAX(lease, backs[peer]);
#else
  lease = MAX(lease, MIN(SHORT, LESS(ceiling[peer], CEILING - NARROW)));
#endif
  count = 1;
  for (i : 1 .. LAST) { count = count + (backs[i] > 0) }
  lease = (count >= BREADTH -> MAX(lease, SHORT) : lease)
}

#ifdef DROP_BAR
#define HEEDS_BAR(peer) true
#else
#define HEEDS_BAR(peer) !bars[peer]
#endif
#ifdef DROP_ABSENT_SILENCE
#define IS_PRESENT(peer) true
#else
#define IS_PRESENT(peer) (peer != LAST || !knows_absence)
#endif
/* An extension of a peer that has the ousting counts only once node 0 has it too. */
#define MAY_EXTEND(peer) \
  (ceiling[peer] > 0 && !has_ousting[peer] && HEEDS_BAR(peer) && IS_PRESENT(peer))

inline elect() {
  for (node : 0 .. LAST) {
    if
    :: skip
    :: electorate = electorate | (1 << node)
    fi
  }
  d_step {
    count = 0;
#ifdef DROP_LATEST_VOTE
    dated = CEILING;
    for (i : 0 .. LAST) { dated = (HAS(electorate, i) -> MIN(dated, answered[i]) : dated) }
#else
    dated = 0;
    for (i : 0 .. LAST) { dated = (HAS(electorate, i) -> MAX(dated, answered[i]) : dated) }
#endif
    for (i : 0 .. LAST) { count = count + HAS(electorate, i) }
    if
    :: 2 * count > NODES ->
      for (i : 0 .. LAST) { granted[i] = dated }
      replied = 0;
      is_barred = false;
      cleared = 0;
      is_own_term = false;
      /* An ousting that the new term keeps has been committed by the step before this one. */
      wait = (ousting == PROPOSED -> 0 : wait);
      ousting = (ousting == PROPOSED -> UNTOUCHED : ousting)
    :: else
    fi;
    electorate = 0;
    node = 0
  }
}

active proctype job() {
  byte node, electorate;
  do
  :: atomic {
    d_step {
      for (i : 0 .. LAST) {
        ceiling[i] = LESS(ceiling[i], 1);
        answered[i] = LESS(answered[i], 1);
        given[i] = LESS(given[i], 1);
        backs[i] = LESS(backs[i], 1);
        granted[i] = LESS(granted[i], 1)
      }
      lease = LESS(lease, 1);
      wait = LESS(wait, 1);
      replied = 0;
      absent_since = (is_absent -> LESS(absent_since, 1) : CEILING)
    };
    ousting != COMMITTED || ceiling[0] > 0 /* or else the run has ended */
  }
  :: atomic { beat(false) }
  :: atomic { ousting == UNTOUCHED -> beat(true) }
  :: d_step { MAY_EXTEND(1) -> extend(1) }
  :: d_step { MAY_EXTEND(2) -> extend(2) }
#if NODES > 3
  :: d_step { MAY_EXTEND(3) -> extend(3) }
#endif
  :: d_step { ousting == UNTOUCHED && ceiling[0] + granted[0] > 0 ->
      ousting = PROPOSED; is_own_term = true; find_end(); wait = end }
  :: d_step { ousting == PROPOSED -> ousting = COMMITTED }
  :: d_step { ousting == COMMITTED && is_own_term -> find_end(); wait = MIN(wait, end) }
#ifdef ELECTIONS
  :: atomic { elect() }
#endif
#ifdef ABSENCE
  :: d_step { !is_absent -> is_absent = true }
#endif
#ifdef RESTARTS
  /* A new daemon can't tell what the last one on its node has just extended or answered. */
  :: d_step {
      ceiling[1] = 0;
      bars[1] = false;
      given[1] = SHORT;
      replied = replied & ~2;
#ifdef ELECTIONS
      answered[1] = CEILING
#endif
    }
#endif
  :: d_step { ousting == COMMITTED && MIN(lease, ceiling[0]) > wait -> assert(false) }
  od
}
