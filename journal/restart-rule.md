# Checking the restart rule

## The problem

The quorum rule's second case (90% of the roster, a majority of it readable) is our own. It had
passed 2.4 million random runs of a model without roster changes, which proves nothing. We went
through it by argument, then modelled it in Spin with joins, retirements, paused old incarnations and
read waves, and read the daemon's code against the model. `spec/README.md` has the sizes.

## What broke

**A seat number can be given twice (safety).** X is added as seat 2 and holds that entry, so it is in
good standing and readable. The entry is overwritten, and Y gets seat 2. X then answers a Vote as
seat 2. The list of incarnations denies it standing, but its *yes* and *readable* bits still count
towards the 90%, so it acts as an old disk that the bound never counted. One real old disk among
three is then enough to elect two coordinators in one term. We found it by argument, and Spin
confirmed it after 2.1 million states (`no-same-seat`). Now a daemon whose seat is uncommitted counts
only for an origin whose log gives it that seat.

**The bound can't be counted per instant (safety).** A wave stays open. One daemon loses its disk, says
yes, and is readmitted; then another does the same. There is never more than one bad disk, yet the
wave collects a yes from each, and a deposed coordinator commits. We had argued this for five seats,
and still wrote the model's bound per instant. Spin then failed a case that was meant to pass: four
seats, with the 90% lowered to 75% so that one daemon may be missing (`no-wave-span`). The rule
stands, and the bound now counts every disk lost during one wave. A paused old incarnation counts as
an old disk too.

**An emptied disk could become readable (safety, inside the bound).** A stale coordinator that doesn't
know a daemon's seat gives it a new one, which makes it readable. The entry is cut, and the daemon
finds its real seat with the flag set. The flag is now cleared with that cut. This one is by argument
only: the one search for it was stopped at 15 million states, and we think that it needs more
daemons than Spin can cover.

**A join could wait for itself (liveness).** A lone daemon appends a join and restarts. It now needs the
joiner's vote, but the joiner has no seat, and peers gave out only committed or matched entries. A
daemon without a seat now takes a peer's whole log.

**A retirement could stop the job for good (liveness).** With one entry for a joint change, only the
commit index says that the old roster is no longer needed. Raft's second entry does that job, which
we had overlooked. Retiring the coordinator of two daemons showed it every time: it stepped down
before it had announced the commit, and the survivor waited for its vote. Now it announces first, an
empty entry follows each retirement, and a retired daemon stays until that entry is committed.

## What held

- An old disk that rolls back the stored term or the readable flag is just an old disk.
- A candidate that has lost its disk may stand again for a term that it has won. Within the bound,
  every quorum holds a daemon that remembers that term and refuses.
- With emptied disks alone, the cases that we checked need no bound: the readable bit is enough.
  That is all that the bit buys, since within the bound some intact disk always answers.
- Entry 1 may be trusted by whoever holds it, since a job has only one. This is by argument: the
  model starts after it.
- A deposed coordinator can't confirm 'latest' in either case of the rule, as long as a Beat's yes
  means that the daemon holds the coordinator's last roster change.

## The model's size

We kept no message queues and no arrays of entries. A log is one integer, a reply enters its tally when
it is sent, and all that a coordinator has sent stays available for ever. Ending each wave at its first
quorum took two cases from 494,000 states to 366,000 and from 4.6 to 3.8 million, less than the half
that we had expected. Three terms, two further entries and two restarts of any kind did not finish in
12 million states, so the cases each push one dimension.

Our first mutation of the own-term rule passed. It kept every new coordinator from appending, but the
known counter-example needs one that appends and one that doesn't.

## Giving up "any 90%"

The independent check lost commits with 44 of 91 disks empty or old and two sound nodes cut off
([its journal](independent-check.md)). That is outside the design's bound, which counts silent nodes, and at
first we only documented it and lowered the check's number of bad disks. That was wrong: it let a
network cut, which should cost only time, decide whether data survives.

No rule has all three of these. If 45% lose power and the rest commit, then all lose power, 49% come
back rolled back and 6% stay away, those who answer hold exactly what they would after one clean power
cut at the start.

| Give up | Rule | Cost |
| --- | --- | --- |
| Safety under any minority of bad disks | Any 90% | The loss above. The simulator, given a fault that aims at it, lost commits in 3 of 3,000 seeds |
| Progress with a bare majority | Commit at 60% | A side of 51% to 60% waits, and "committed" no longer means a majority, which is the contract |
| A restart without everyone | 100% | Dead daemons stay in the roster, so in a long job nearly every restart would need an operator |
| A restart without those who die *in* it | 100% of the seats not recorded absent | Chosen. 0 of 40,000 seeds |

The last works because the first entry that a candidate lacks was committed under a roster that the
candidate has, by a majority with no absent seat in it. One of those disks is sound, and must answer.
So an absent seat must not count towards a majority. To keep that from costing progress after a large
cut, nobody is marked once a tenth would be absent.

We dropped two ideas on paper. Having a cut-off side note the cut on disk depends on a clock, and
fails if that side lost power. Telling an old copy by its inode misses a snapshot of the device.

Absence is judged by the origin alone. The first sketch cleared the seat's incarnation, so that the
daemon would ask to be admitted again; but then a delayed request from a dead incarnation matches the
cleared seat, and pushes out the live one.

What is left: a node that fails to boot after a power cut blocks the job until an operator acts, and
at 2,500 nodes that is likely. So `pset recover` now waits for all who answer and takes the best log.

Spin holds the new rule at 3 to 5 seats with no allowance for missing daemons, and breaks the old one
under that bound in 631 states. It also disproved a claim above: an emptied joiner that gets its seat's
entry again acts as an old disk, so emptied disks do need the bound. Review found what the simulator's
small rosters had hidden: the one best log could wait 15 s for its turn among 2,500. A failed candidate
now names those who refused it, and they stand next. 1,000,000 seeds pass at `6b2ebbf`.
