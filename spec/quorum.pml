/* The quorum rule, and the bound on lost disks under which it is claimed. */

#define majority(set, voters) (2 * count((set) & (voters)) > count(voters))
#define nearly_all(set, voters) (100 * count((set) & (voters)) >= PERCENT * count(voters))

#ifdef DROP_READABLE
#define enough_readable(w, heard, voters) true
#else
#define enough_readable(w, heard, voters) majority(tally[w].readable & (heard), voters)
#endif

#ifdef DROP_PRESENT
#define first_case(w, voters, absent) majority(tally[w].standing, voters)
#else
#define first_case(w, voters, absent) majority(tally[w].standing & ~(absent), voters)
#endif

#ifdef DROP_EVERY_SEAT
#define every_seat(heard, voters, absent) true
#else
#define every_seat(heard, voters, absent) within((voters) & ~(absent), heard)
#endif

#ifdef DROP_NEARLY_ALL
#define enough_heard(heard, voters) true
#else
#define enough_heard(heard, voters) nearly_all(heard, voters)
#endif

#define everyone(w, heard, voters, absent) (every_seat(heard, voters, absent) && \
  enough_heard(heard, voters) && enough_readable(w, heard, voters))

#ifdef DROP_SYNCED_PRESENT
#define enough_synced(w, voters, absent) majority(tally[w].yes, voters)
#else
#define enough_synced(w, voters, absent) majority(tally[w].yes & ~(absent), voters)
#endif

#if !defined(STALLS)
#define by_assent(w, voters, absent) false
#elif defined(DROP_ASSENT)
#define by_assent(w, voters, absent) \
  (enough_readable(w, assenting(w), voters) && enough_synced(w, voters, absent))
#else
#define by_assent(w, voters, absent) \
  (everyone(w, assenting(w), voters, absent) && enough_synced(w, voters, absent))
#endif

#define second_case(w, voters, absent) \
  (by_assent(w, voters, absent) || everyone(w, tally[w].yes, voters, absent))

#ifdef DROP_EVERY_NAMED
#define every_named(w, voters) true
#else
#define every_named(w, voters) within(tally[w].named & (voters), assenting(w))
#endif

#ifdef DROP_VOUCHED_PRESENT
#define enough_vouched(w, voters, absent) majority(tally[w].vouched, voters)
#elif defined(DROP_VOUCHED_INCARNATION)
/* A consent that only a clock ends: one who has read it, however late, takes any daemon's yes. */
#define enough_vouched(w, voters, absent) (tally[w].vouched && majority(tally[w].yes, voters))
#else
#define enough_vouched(w, voters, absent) majority(tally[w].vouched & ~(absent), voters)
#endif

#if WORDS > 0
#define forced_case(w, voters, absent) (enough_vouched(w, voters, absent) && every_named(w, voters))
#else
#define forced_case(w, voters, absent) false
#endif

#define quorum(w, voters, absent) (first_case(w, voters, absent) || \
  second_case(w, voters, absent) || forced_case(w, voters, absent))

/* While a change is under way, each of the two rosters is weighed with its own absent seats. */
#ifdef DROP_NEW_ABSENCE
#define new_absent(d) roster[daemon[d].settled].absent
#else
#define new_absent(d) roster[daemon[d].change].absent
#endif
#ifdef DROP_OLD_ABSENCE
#define old_absent(d) roster[daemon[d].change].absent
#else
#define old_absent(d) roster[daemon[d].settled].absent
#endif

/* Sets `met`: whether tally w is a quorum of the rosters in force at daemon d. */
inline weigh(w, d) {
  members = roster[daemon[d].change].voters;
  met = quorum(w, members, new_absent(d));
#ifndef DROP_OLD_ROSTER
  members = roster[daemon[d].settled].voters;
  met = met && quorum(w, members, old_absent(d))
#endif
}

inline clear(w) {
  tally[w].yes = 0;
  tally[w].standing = 0;
  tally[w].readable = 0;
#ifdef STALLS
  tally[w].assent = 0;
#endif
#if WORDS > 0
  tally[w].vouched = 0;
  tally[w].named = 0;
  tally[w].early = false;
#endif
  tally[w].mended = 0
}

inline say_yes(w, in_good_standing) {
  printf("%d says yes in tally %d as seat %d: standing %d, readable %d\n", _pid, w, me.seat,
         in_good_standing, me.readable);
  tally[w].yes = tally[w].yes | bit(me.seat);
  tally[w].standing = tally[w].standing | in_good_standing << me.seat;
#if WORDS > 0
  tally[w].vouched = tally[w].vouched | (me.vouched != 0) << me.seat;
  tally[w].named = tally[w].named | me.vouched;
#endif
  tally[w].readable = tally[w].readable | me.readable << me.seat
}

/* To a Vote or an Append, whose yes needs the disk. Assent counts only in a repeat of the wave, which
 * began once it was all that a quorum lacked. */
inline agree(w, in_good_standing) {
#ifdef STALLS
  if
  :: me.stalled ->
     tally[w].readable = tally[w].readable | me.readable << me.seat;
     suspect = tally[w].assent;
     tally[w].assent = 255;
     weigh(w, w);
#ifdef DROP_SYNCED_FIRST
     met = true;
#endif
     printf("%d assents in tally %d as seat %d: counted %d\n", _pid, w, me.seat, met);
     tally[w].assent = suspect | met << me.seat
  :: else -> say_yes(w, in_good_standing)
  fi
#else
  say_yes(w, in_good_standing)
#endif
}

#if WORDS > 0
#define newly_vouched(w, d) (daemon[d].vouched && !has(tally[w].vouched, daemon[d].seat))
#else
#define newly_vouched(w, d) false
#endif
/* Whether a daemon's yes from its own seat could add to a tally. It only spares the search. */
#define news(w, d) (daemon[d].seat != NONE && (!has(tally[w].yes, daemon[d].seat) || \
  (daemon[d].standing && !has(tally[w].standing, daemon[d].seat)) || \
  newly_vouched(w, d) || (daemon[d].readable && !has(tally[w].readable, daemon[d].seat))))

/* Ends the run if the empty and old disks are a majority of some roster. Runs that only empty the
 * first roster's disks have no bound: the readable bit alone must keep them safe. */
inline check_bound() {
#if defined(BOUNDED) && !defined(DROP_BOUND)
  suspect = lost;
#if WORDS > 0 && !defined(DROP_IGNORED)
  suspect = suspect | ignored;
#endif
#ifndef DROP_WAVE_SPAN
  for (i : 0 .. BEAT) { suspect = suspect | tally[i].mended }
#endif
#ifdef SLEEPER
  suspect = suspect | (daemon[MACHINES].incarnation != 0) << machine(MACHINES);
#endif
  for (i : 0 .. ENTRIES - 1) {
    members = 0;
    for (j : 0 .. MACHINES - 1) {
      members = members +
                (has(roster[i].voters, j) && has(suspect, machine_of(roster[i].holder[j])))
    }
    beyond = beyond || 2 * members > count(roster[i].voters)
  }
#endif
  skip
}
