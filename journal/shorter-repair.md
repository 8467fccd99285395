# A repair in one round

A crash took an entry, its Decision, the arrivals, a second entry for the meeting's outcome and a second Decision: five
wake-ups of each daemon and two syncs. On one machine that was as slow as etcd, and on one real disk the two syncs were
nearly all of its 380 ms. A bare model of the steps said that other protocols would take 0.45 to 0.85 of the time.

## What can't be had

`pset_wait` gives a committed view, and a program that sleeps in it says nothing until it has one. So for such a program the
five steps are the least that keeps promises 2 and 6, whatever the protocol. Only `pset_check`, which is advice and
shows no list, can run ahead of the log. The benchmark's agent slept in `pset_wait`; it now has both forms, `crash` and `crash-wait`.
The one loop, Tidewater, the MPI library and `pset launch` all stop on a check already.

## The race

Both candidates send a hint, on which members stop and arrive early.

| Protocol | Steps | Daemon wake-ups; syncs |
| --- | --- | --- |
| Plain | entry, Decision, arrivals, entry, Decision | 5; 2 |
| Ride | entry with the hint, arrivals, entry, Decision. The first Decision is left out | 4; 2 |
| **Alarm** | hint, arrivals, entry, Decision | 4; 1 |

68b32b3 has all three behind `$PSET_RACE`. The race ran on that change, applied to c3b8c3a: `bench/run --systems pset --cases crash`, 2,500 nodes
of 16 on a quiet 32-core EPYC, the three in turn, three times. Medians of 15 crashes in memory and of 8 on the disk, with the worst in brackets, in ms:

| Disks | Plain | Ride | Alarm |
| --- | --- | --- | --- |
| Memory | 64 (71), 94 (123), 66 (82) | 60 (66), 100 (124), 63 (68) | **51 (59), 57 (65), 53 (58)** |
| One real disk | 368 (449), 453 (553), 381 (433) | 493 (548), 402 (451), 384 (442) | **261 (301), 241 (250), 227 (245)** |

The host took CPU from the second pass in memory. Without that pass the alarm has 0.80 of the plain time, as the model said, and the ride 0.94.
On the disk the alarm has 0.53 to 0.71, and the ride gains nothing. It is not a half since the 50 ms of waves stay.

The ride that was built sends acks when they are ready, and not with the arrivals. Holding them would save the relays some
messages, and the model gave that 0.82. But it would need a timer in every daemon, where the alarm needs one in the
coordinator, and it would still sync twice.

## Holding the version back

The alarm's catch is that the version waits. Three things bound that.

- **Whoever needs it says so.** A call that can't go on without the version sends a `Hurry`, and each relay passes on one.
  The entry then goes alone, and the early arrivals still count. A renewal looked like the same message, but Tidewater's ranks and the launchers ask for renewals
  whenever a peer's socket closes, and they are just those who can come early.
- **Any other batch takes it along.** The planner works on its own copy of the directory, so it needed no change: two
  batches are planned for one index, and joined.
- **A limit**, for members that are in a long step. It is on no repair's path: the round runs while they compute, and in the plain protocol they would not even have been told by then.
  The first limit was 100 ms. The simulator's seed 170 then failed its bound on a dead node's eviction, with one member that dawdled. Waiting is only of use for as long
  as prompt members can take, so the limit became 25 ms and four times a Beat's measured time.
  That was too short. On 128 real machines, with an OS process for each of 40,000 ranks and 320 on a core, half had come after 45 ms and the last after 110 to 160.
  The entry went at about 55 and woke them all a third time: 184 ms, against 172 with no alarm. Waiting for as long as arrivals keep coming would let a trickle of
  slow members hold the version, and relays pass arrivals on in lumps. So a set gets 25 ms more for each doubling from 256 members on, which makes about 250 ms for 40,000.
  The same rig, now under 2,000 reads a second, then took 148 ms (worst 182) against f5c6c0a's 165 (253), in 12 crashes. The bare tree took 72.

An alarm that is hurried makes six waves where there were five. So each arrival says whether its member had been given the version
before it came, and such a set gets no alarm at its next repair. Backing off after each hurried alarm would have needed no field, but would
put a slow repair into every few, which is what p99 measures. A job whose members wait for views pays for one alarm in each term.

At first any 'latest' of an attachment that had never checked hurried the entry. One reader anywhere then undid the gain. An observer's
'latest' is right without the version and no meeting waits for it, so now only a member's does. The same went for `pset_wait`: the independent
check found that one `pset watch` gave 0 of 16 repairs one round, against 9 of 16 without it. So an onlooker now waits with the members, up to the limit.

## What the alarm carries

Relays and desks merge arrivals by the list, and without the *new* list they would wait out a timer for the dead and
not wait for the spares. Sending the splices would have made every daemon and process apply each repair twice. A repair only removes those who
depart and adds spares, so the alarm has those two lists, and membership is a look-up in the current version.

## When the coordinator falls

The first idea was that an early arrival is for "the successor of v", whoever makes that. It is wrong: the next coordinator may choose another
spare, and a merged arrival has one least value, from which the first spare's can't be taken out. So an early arrival names the index
of the entry that was foretold. That is enough, without a term: a void alarm's index always holds the next term's empty entry.
The model's `no-foretold` and `no-guests` find the wrong value at once. The simulator caught the first only at seed 2,974, so only the second is a planted bug.

A check that said `CHANGED` can't be taken back, since that member has stopped and its peers may not have. The client asks for a renewal, as it does
[after being out of touch](out-of-touch.md), and its 'latest' and lookups wait for the version. Without the renewal 6,400 seeds still passed, since the
next coordinator nearly always has the same reason for a version. The model's `no-promise` and the script `AVoidAlarmStillGetsItsVersion` fail without it.

The simulator loses one entry in a hundred from a process's shared memory. With that, `--growth` took 105 ms: a process that was
behind had dropped the alarm, and the limit ran out. It now keeps the alarm until it has caught up, and a fetch brings any alarm that stands.
A crash among 2,500 daemons takes 3.7 simulated ms.

## Standing offers

They are the only protocol with two wake-ups of each daemon and one of each process. The meeting no longer shows that members have stopped, so a program must ask for them.

| Design | Outcome |
| --- | --- |
| An offer for the next version, with a checkpoint | It can't be taken back, so the program must keep that checkpoint until a newer offer is confirmed. And every repair is followed by a wave of new offers. |
| A property of the set, in the layout | No messages at all. But the job's owner would weaken the meeting under a program that relies on it, such as `pset launch`. |
| **One offer for all versions, with no value** | It goes up once in each spell. `pset_commit` already keeps the checkpoint, and a meeting without values gives that. |

`bench/run --systems pset,offers --cases crash --rounds 6 --passes 3`, on a machine with a load of 80 to 300, so only the ratios mean much:

| Nodes of 16 | Alarm: median, worst | Offers | Ratio |
| --- | --- | --- | --- |
| 100 | 7.4, 19.3 ms | 5.8, 12.1 | 0.79 |
| 600 | 27.9, 39.2 | 20.1, 38.5 | 0.72 |

The bare model gave 0.56. They have not been timed at full size or on a quiet machine. The simulator runs them; the Spin model does not have them.

## Not built

An alarm for `pset dead` and `pset drain`, whose entries hold an outcome that an operator waits for.
