# The roster looks after itself

## The problem

A dead seat counted in every majority until an operator retired it. A job of 12 that replaced each
failed node lost its quorum at the 11th. A new node asked only the first hosts for the job. Seats ended at
65,536 and process ids at 4,194,304; 10,000 nodes of 128 that are replaced seven times need 80,000 and 10,240,000.

## Who goes, and when

A seat that the job gives up by itself is *expired*; one that an operator takes out is *retired*. Both
leave by the same joint change as before, so the quorum rule and its proof did not change.

| Choice | Other options | Why |
| --- | --- | --- |
| One expires for each that has joined (`Roster::surplus`), and operators' retirements use up that credit too | Expire every dead seat | A roster that follows its survivors down ends as a majority of a few disks, and so weakens what "committed" means without anyone's word. Without the second half, a site that adds a node and retires the dead one by script would leave a credit behind each time. |
| Only a seat that has not answered at all | Reuse *absent* | A node with a full disk is absent, and still runs its ranks. Absences also stop at a tenth of the roster, and there are none below 10 nodes. |
| The coordinator counts, and its beats carry the 8 longest counts while there is a surplus | Log the time of death; carry all counts; carry none | Logging costs a round for each death, and trusts wall clocks. All counts make every beat grow with the dead. With none, a job whose coordinators last less than ten minutes never retires anyone. |
| Time counts only while a majority is in good standing, and a hold resets it | A flag for `pset recover` | A recovery ends exactly when a majority is in good standing, so no flag is needed, and a restart is covered too. |
| Ten minutes | | Longer than most reboots. Too short costs little: the node joins again. Too long matters only if half of the roster is replaced within it. |

## Seats and ids are never reused

Reuse would make both unbounded. But everything that names a seat would then need a guard against a
sleeper that still believes in it: replies to waves, testimony, attaches, drains, `pset dead` and
`pset retire` on their way up, and the host that `pset log` gives for an old member. Each guard
would run only after 65,536 seats, which is to say never in tests of real daemons.

So the numbers were widened instead, to 1,048,576 seats and 1,073,741,823 ids. A sleeper can't be taken for a newcomer,
since no newcomer has its number. That is 104 whole replacements of 10,000 nodes, or a thousand lost
nodes a day for nearly three years. The price is memory for the dead: about 100 bytes a seat, and
[one or two a process](costs-that-grew.md). It is a limit, and `docs/limits.md` says so.

A term is still `round * kMaxNodes + seat`, so stored terms stay in order. `pset log` tells the two
widths apart by whether the seat exists.

## What a returning node needs

- **An operator's word must win every race.** `pset retire` of an expired seat was a no-op, after which
  the node would have come back. It now marks the seat, and takes along any seat in which that address has
  joined since. A request to join says that it rests on an expiry, and is moot once the seat is retired.
- **A drain must outlast the seat.** Drain, power off for repair, expire, boot: the node would have
  offered spares again. The entry that seats it drains the new seat.
- **One incarnation can now have two seats in turn**, so "has been admitted" is a seat and not a flag, and a new seat begins a new spell.

## Finding the job

`--via` names any live nodes, which are asked in turn with the roster. The first host list stays the
job's identity. The job does not call expired addresses, since they may be another job's by now. So a
sleeper whose whole roster has gone, and that has no live `--via`, waits until it is restarted with one.
