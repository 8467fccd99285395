/* The model's sizes, its state, and what follows from that state. README.md explains the sizes. */

#ifndef SEATS
#define SEATS 3
#endif
#ifndef JOINERS
#define JOINERS 0
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef EXTRAS
#define EXTRAS 1
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef WORDS
#define WORDS 0
#endif
#ifndef PERCENT
#define PERCENT 90
#endif
#ifndef ABSENT
#define ABSENT 0
#endif
#ifndef MISSED
#define MISSED 0
#endif
#ifndef CANDIDATES
#define CANDIDATES 255
#endif
#ifndef FAULTY
#define FAULTY 255
#endif

#define MACHINES (SEATS + JOINERS)
#ifdef SLEEPER
#define DAEMONS (MACHINES + 1) /* the last is an old incarnation that outlives its replacement */
#else
#define DAEMONS MACHINES
#endif
#define NONE 7
/* An emptied joiner that is given the entry which made its seat again is as bad as an old disk. */
#if defined(OLD) || defined(SLEEPER) || WORDS > 0 || \
  (defined(EMPTY) && FAULTY % (1 << MACHINES) >= 1 << SEATS)
#define BOUNDED
#endif

#define bit(n) (1 << (n))
#define has(set, n) (((set) & bit(n)) != 0)
#define within(part, whole) (((part) & ~(whole)) == 0)
#define count(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))

/* Every entry that can exist has a fixed number, in order of term and then of index, and a log is
 * the set of its entries' numbers. So the greater of two logs is the newer, and a subset is a
 * prefix. Entry 0 is the job's first. */
#define PER_TERM (EXTRAS + 1)
#define ENTRIES (TERMS * PER_TERM)
#define term_of(entry) ((entry) / PER_TERM)
#define through(entry) (bit((entry) + 1) - 1)

/* Incarnations count up on each machine; 0 is nobody. */
#define NEXT_LIFE 8
#define machine_of(incarnation) ((incarnation) % NEXT_LIFE)

typedef Roster {
  byte voters;
  byte absent;
  byte holder[MACHINES] /* the incarnation listed for each seat */
}

int changes;            /* the entries that change the roster */
Roster roster[ENTRIES]; /* after each of those */
byte recorded[ENTRIES]; /* the last change known to be committed when the entry was made */

/* All that a term's coordinator ever sent stays in the network, to arrive at any later time. */
int sent[TERMS];
int decided[TERMS];
byte owner[TERMS] = NONE; /* fixed at first use, which covers every way of dealing terms to seats */

mtype = { FOLLOWING, CAMPAIGNING, APPENDING, IDLE }

typedef Daemon {
  int log;
  byte term;
  byte settled; /* the last roster change that it knows to be committed */
  byte incarnation;
  mtype role;
  byte backers; /* the living daemons that may repeat their vote for it */
  bool unpledged; /* this incarnation has taken up its term, and has not voted in it */
  bool readable;
#if WORDS > 0
  byte vouched; /* all the seats in the operator's last word for it; 0 if there was none */
#endif
#ifdef STALLS
  bool stalled; /* its disk takes no writes, and still holds the next three */
  int disk_log;
  byte disk_term;
  bool disk_readable;
#endif
  /* These follow from the above. */
  bool standing;
  byte change;      /* the last roster change in its log */
  byte seat;        /* in that roster */
  byte settled_seat /* in the committed one */
}
Daemon daemon[DAEMONS];
#define me daemon[_pid]

/* A reply enters its wave's tally when it is sent, so it outlives the incarnation that sent it.
 * Each daemon has a tally for its Vote or Append, and the last one is for the Beat. */
typedef Tally {
  byte yes;
  byte standing;
  byte readable;
#ifdef STALLS
  byte assent; /* a yes, but for the disk */
#endif
#if WORDS > 0
  byte vouched;
  byte named; /* by the words that those hold */
  bool early; /* the wave began before the operator's last word */
#endif
  byte mended /* machines admitted after a lost disk since the wave began: it still counts them */
}
#define BEAT DAEMONS
Tally tally[DAEMONS + 1];

byte reader = NONE; /* the coordinator whose Beat is under way */
byte beat_change;   /* the roster change that the Beat names */
bool outdated;      /* the index that it will answer with lacks an earlier commit */

byte extras;
byte restarts;
byte lost;   /* machines whose disk was emptied or rolled back, until they are admitted again */
bool beyond; /* more disks are lost than the rule allows, so this run is over */

#if WORDS > 0
/* A Vouch wave of `pset recover`. It stays in the network, to arrive at any later time. */
typedef Word {
  byte seats;
  byte daemons /* those whose listed incarnation still runs */
}
Word word[WORDS];
byte words;
byte ignored; /* machines that a word went without, until the job has committed after it */
#endif

/* Scratch, dead at the end of each indivisible step. */
hidden int i, j, entry, prefix, place, members, suspect, met;

inline find_last(entries, result) {
  result = ENTRIES - 1;
  do
  :: !has(entries, result) -> result--
  :: else -> break
  od;
  skip
}

inline find_first(entries, result) {
  result = 0;
  do
  :: !has(entries, result) -> result++
  :: else -> break
  od;
  skip
}

inline find_seat(at, machine, result) {
  result = NONE;
  for (j : 0 .. MACHINES - 1) {
    if
    :: roster[at].holder[j] != 0 && machine_of(roster[at].holder[j]) == machine -> result = j
    :: else
    fi
  }
  skip
}

#ifdef STALLS
#define is_stalled(d) daemon[d].stalled
#define assenting(w) (tally[w].yes | tally[w].assent)
#else
#define is_stalled(d) false
#define assenting(w) tally[w].yes
#endif

#define machine(d) machine_of(daemon[d].incarnation)
#define seat_is_new(d) (daemon[d].seat != NONE && daemon[d].settled_seat == NONE)
#define lists(at, s, d) (roster[at].holder[s] == daemon[d].incarnation)

#if defined(DROP_STANDING)
#define in_standing(d) true
#elif defined(DROP_SUPERSEDING)
#define in_standing(d) lists(daemon[d].settled, daemon[d].seat, d) || was_listed(d)
#define was_listed(d) lists(0, daemon[d].seat, d)
#else
#define in_standing(d) (lists(daemon[d].change, daemon[d].seat, d) && \
  (daemon[d].settled_seat == NONE || lists(daemon[d].settled, daemon[d].seat, d)))
#endif

#define under_way(w) \
  (w == BEAT -> reader != NONE : daemon[w].role == CAMPAIGNING || daemon[w].role == APPENDING)
inline mend(d) {
  lost = lost & ~bit(d);
  for (j : 0 .. BEAT) { tally[j].mended = tally[j].mended | under_way(j) << d }
  skip
}

/* Brings the derived fields up to date with the daemon's log. */
inline derive(d) {
  find_last((daemon[d].log & changes), daemon[d].change);
  find_seat(daemon[d].change, machine(d), daemon[d].seat);
  find_seat(daemon[d].settled, machine(d), daemon[d].settled_seat);
  daemon[d].standing = daemon[d].seat != NONE && (in_standing(d));
  daemon[d].readable = daemon[d].readable || daemon[d].standing || seat_is_new(d);
#ifdef BOUNDED
  if
  :: has(lost, d) && daemon[d].standing && daemon[d].settled_seat != NONE && !is_stalled(d) ->
     mend(d)
  :: else
  fi
#endif
}
