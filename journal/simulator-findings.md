# What the simulator found

The simulator was written beside the protocol and first run minutes after it. Of the first 1,500
seeds, 21 failed, none on safety. Each bug below has a script in `tests/unit/sim/regression_test.cpp`,
which was seen to fail with the fix taken out. They are scripts and not seeds, because any change to
the protocol's timing makes a seed play out differently.

| Bug | How often | Cause | Fix |
| --- | --- | --- | --- |
| An election took 10 s | about 1 seed in 100 | A daemon that restarts gives no vote in its stored term. When the quorum needed it, the candidate kept asking, because a majority had not refused. | A vote goes on only while the undecided could still make a quorum. |
| No election on slow disks | found by reading, for the fix above | A leaf said nothing until it had synced, so a candidate took it for dead. | Leaves tell a candidate that they are alive. |
| False eviction | 2 in 1,500 | A verdict of silence lasted until the detector's next tick, and took a process that the returning node had just attached. | A reply or a request lifts the verdict at once. |
| The layout's sets never came | 2 in 1,500 | The start-up limit ran from a time by an earlier coordinator's wall clock, which was an hour ahead. | A coordinator waits no longer than the limit by its own clock. |
| A join stopped the job for good | 8 in 12,000 | A joiner that restarted before its first sync could never be readable, and a small roster needed it for the join's own quorum. | It is readable once it holds the uncommitted entry that makes its seat. |
| A process never caught up | 2 in 12,000 | A restarted daemon dropped a fetch for an entry that it did not have yet, and the client sends one at a time. | The desk holds the fetch. |
| **One attach made two processes** | 1 in 12,000 | The desk showed processes only the attachments of its present seat. After a retirement and a new join, the client missed its own, and repeated it with a later base. | Earlier seats at the same address count. |
| Requests circled and multiplied | 1 in 20,000 | A restarted daemon was given a wave by its own child, and each took the other for its parent. | What goes up carries a hop count. |
| A retired daemon never exited | 2 in 25,000 | It missed the commit, and its twelve usual peers were all retired with it. | It also pulls from a peer that refuses its wave. |

A run of a million seeds, after the tuning, found one more: seed 176,953 never ended. Two daemons had
become each other's observers, and passed waves back and forth once more were under way than a relay
remembers. An observer now passes on only what came to it by the tree. Seed 181,491 was the
simulator's own: a delayed request seated a daemon that had exited, and the healed phase did not
start it again.

Later in that run, four failed on progress while nodes joined. Two were the system's: a candidate
could not reach a joiner through relays that lacked the uncommitted join, and a retired, emptied
daemon that observers still served never pulled, and so never asked for a seat. Two were the
simulator's: it took a node that had been retired once and had joined again for gone, and counted a
disk as sound for a seat that was later overwritten, which put three of five outside the bound.
The script for the emptied daemon passes without its fix too; that fix was checked by replaying seed
530,189 at `d57b36e` with and without it, and later by a test of one node that does fail without it.

The next million found one (seed 352,093 at `4694139`). A retired daemon left once any entry after its
retirement was committed. But a new term's first entry can commit the retirement without recording
it, and the last daemon of two then needed the leaver's vote for ever. It now waits for an entry that
records the commit, and the coordinator makes sure that there is one.

The joiner's fix widens "readable" a little: a wiped daemon that pulls from a peer which still takes
its join for uncommitted becomes readable early. It is then no worse than an old disk, which the
bound on lost disks already counts.

The circling requests first showed as a batch that never finished and held 19 GB. A seed now fails
when a message passes 1 MiB or a million events wait.

## Checks that asked for too much

| The check | Why it was wrong |
| --- | --- |
| A majority syncs every entry before it is applied | The job's first entry is applied wherever it is held, by design. It is now checked to show no set. |
| 'Evicted' goes only to a process that is out | A publish that is tried again after a rejoin is still the earlier process's. |
| A publish that failed leaves no outcome in the log | It may leave a refusal; it must not take effect. That first went too far, and excused 'nothing was sent' too, which must leave no trace. |
| A bare majority of the new roster serves | Not until it has heard that the roster change is committed, nor while a wiped, retired node is joining again: a change needs both rosters. |
| The layout's sets exist after the heal | Not if every rank died before attaching. The heal now starts one. |

The bound on lost disks is a little tighter than "fewer than a majority": with an even roster, half of
the disks emptied is safe but can never recover, so a majority is also kept readable. The generator
once broke this itself (1 seed in 50,000): it wiped a joiner whose join was under way and a voter, two
of the four seats to come. It now counts every node that may yet join.

## Two slow elections, [since fixed](bugs/searches-give-up-early.md)

Seeds 1 to 100,000 on da7b85c gave two failures, where the 10,000 or so that each change had been run on gave none.

**63277** has three of five daemons connected, and n0 has the only best log. Its pre-vote goes through n1, which hands the arc with n4 in it to the unreachable n3.
n1 looks for a replacement only after 0.4 to 0.5 s, and by then n0 has given up and sent its shortfall. For n0's next pre-vote n1 tries n3 again. The other
two stand in between, and n0 refuses them. The trace shows this cycle; why n1 waits so long and goes back to n3 was not traced.

**32242** has 199 daemons with a fan-out of 3, which elect 7.5 s after the heal. Its cause was not traced, and may be the same.

## Planted bugs

All eight were caught with the fault generator as first written, within the first 400 seeds. The
slowest was the superseded meeting, at seed 281. Later changes to the protocol moved them: counting a
restarted daemon has needed 2,294 seeds, so CI allows each bug 20,000.
