# The independent check

`pset-drill` and the product were written from one design, so both could share a misreading. The
check in `tests/independent` was written from the five promises, the manual and the public header alone.

## Seeing a sync from outside

Killing every daemon and looking for each version afterwards says little about the majority: on one
machine nearly all daemons have an entry soon after it commits. Reading the logs after a call returns
has the same gap, and can't tell written from synced. So each change creates a set with a random name,
and a preloaded `fdatasync` takes a random time and notes the names that it covered. The checker
counts the syncs that had ended when a client first saw the name, and needs no decoder for the log.

## What it found

The first version spoilt up to a bare minority of disks, taking "missing, empty and old disks" in the
protocol's bound to mean lost ones. Its first large run lost commits. With 91 nodes, 46 committed 13
epochs. Then 44 of those came back with empty or old disks beside the 45 that had been cut off, while
the other two were cut off in turn. 89 of 91 is over 90%, so they elected a coordinator, and one
version of a set got two member lists. From inside, this can't be told from an intact restart with two
nodes down.

The first response was the wrong one: the manual counted silent nodes against the bound, and the check
spoilt fewer disks, so it passed. Later the restart rule itself changed, and the check went back to a
bare minority. `--nodes 11 --bad-disks 5 --faults forgetful_majority` broke nine checks on the old
rule and passes on the new. Two faults written against the new rule were also played to the old
daemon, to see that they bite: with 21 nodes one lost commits, and in the other the job did not wait.

Processes that had seen the lost epochs then got `PSET_SYSTEM_ERROR` from their calls. The two nodes
that held those epochs stayed out of the job, and logged no reason. Now they stop and say why.

A run with 11 nodes broke the rule that a meeting's outcome reaches every member. A member's
`pset_meet` timed out behind a cut, the meeting held, and the member was evicted. After the heal
another thread was given a later view, and the retried `pset_meet` returned `PSET_EVICTED`. Eviction
alone did not reproduce it; eviction and then one `pset_latest` or `pset_lookup` did. Later views are
now held back from an evicted process too.

Two runs on starved cores kept a dead node's processes in their ranks for over 10 s. In one, a single
coordinator answered 'latest' all that time. Load is not needed: with 11 nodes, a dead one was recorded
absent after 3.2 s, but not within 25 s when the coordinator was stopped for 0.2 s in every 0.8 s.

Reading the code found a bug that the check can't. Once a deserted daemon's wait for a quorum counted
against its missing processes, a restart could evict a frozen process under `pset hold`. If the hold is
the last entry, no disk says that it is committed, and the daemon is in touch a sync or two before it
applies it. With syncs of up to 300 ms, four of six real restarts evicted. The check never restarts a
daemon under a hold, and takes any daemon's death as cause enough.

## Judging an eviction from outside

The manual excuses an eviction by a fault, but does not say how long before. With a fault every few
seconds, "any earlier fault" would excuse nearly all. The record gives a bracket instead: an id was in
at the newest epoch that it waited for or held a rank in, and that epoch was committed after any
'latest' that gave an earlier one began. A cause must reach to within 3 s, the longest burst, of that.

## Tearing a write

Random power cuts seldom met a write under way: 8 tears in three runs, with a log that ends in room,
where a made-up tail is not a legal tear. Hanging the syncs for 0.15 s before half of the cuts gave 78
in three runs of that length.

## Mistakes in the check

- Listeners were spares, so they were given ranks and never came to a meeting. The first run passed
  with four meetings in a minute. They now have their own launch, and meetings must resume after a heal.
- A forged record showed that changes made before the injector began were not checked for durability.
- A listener that retried an error at once wrote over a gigabyte of records.
- The first false evictions that it reported were changes repeated after a rejoin. `PSET_EVICTED` then
  speaks of the id that first sent the change, not of the caller's new one.
- A member filled a vacancy in `ocean` just after a repair had given it a rank in `atmosphere`. The
  union rightly dropped the repeat, and `whole_repairs` failed. That change now depends on both versions.
- A run on starved cores failed because 6 s of silence had not made a node absent. The fault was
  blamed, and made to wait up to a minute for the absence. That hid a symptom of the stuttering
  coordinator above. The 6 s are back, and `absence_is_recorded` names such a failure.

## A wait that raced a rejoin

One run in nine reported a false eviction. The process had been cut off for 3.4 s and rightly evicted. While it
rejoined, another of its threads noted the old id and began a wait, which was answered for the new one; the checker took
that as proof that the old id had outlived the cut. It now ignores a wait that ends after its client began a rejoin to a higher id.

## Compaction, retirement and alarms, at 500 nodes

The second version was again written from the manual and the header alone, by a model that wrote none of the product.

### Seeing an alarm from outside

A repair carries no token, and an alarm lasts for milliseconds. Two ways to put a fault behind it were built, and both are kept.

| Way | Gains | Lacks |
| --- | --- | --- |
| Kill a member, and the coordinator 0 to 30 ms later | The real timing | The record can't say which side of the commit the fault fell on |
| Hang a majority's syncs first | Whatever shows the repair before they end is uncommitted, for certain | A round that hangs keeps the alarm back, so the writers must be hushed |

The first runs passed and showed almost nothing: no version shared an entry with its meeting. The report now prints that count,
and how often a loop stopped before the commit. The cause was the check's own listeners. Of 16 repairs among 16
loopers, 9 took the short way alone and 9 beside an observer that asked for 'latest', but none beside one `pset watch`, or one
process of another launch in `pset_wait`. The manual spoke only of members. (In the other 7 the check had a slow or a curious member on purpose.)
Now only a member's wait hastens the entry, and 8 of 16 took the short way beside `pset watch`.

### What it found

No promise was broken. A wrong byte in the middle of an archive was found by nobody: the daemon restarted in good standing, and
`pset log` failed on that node for good, with no remedy named. Damaged archives could so have added up over a job's life.
Daemons now check a few blocks every 5 s: a wrong byte in an archive of 390 KB was found and mended in 12 s.

### What 500 nodes cost the check

- A thousand Python ranks would have been the load. Ranks are now in C, and overwrite one line to show that they run.
- A member list is parsed once for all who noted it, and the injector follows the records instead of reading them again.
- With 8 members, a false verdict on any of the other 492 nodes evicts nobody. So the loop and the launcher have members everywhere,
  and a slot's life is read from its ranks' worlds.
- Ballast at the small runs' pace kept daemons waiting for a core for 60% of the time. Its pace, and the members', now falls with the size.
- Cutting each node from all others took 500 rules of 499 addresses, which `nft` refused. One pair of rules for each bit of a side's number does it.

### Mistakes in the check

- Killing members of a small loop over and over left ranks vacant for ten minutes, as the manual says it will.
- A joiner is in good standing before its own status counts its seat. The check took the unchanged count for a retirement, killed the next
  node too soon, and lost the quorum of 4 with 2. It now waits for the line in `pset log`.
- A late attach was given 10 s from the job's end, and on two busy cores Python took 8 s to start. The 10 s now count from the call, which took 0.35 s.
- Ballast that was sent to a frozen daemon waited for it, so a sleeper's compactions never came.

### Runs on the release

All on one shared machine of 32 cores, with `large` on 16 of them. None failed, and `doctor.py --all` caught all 85 forgeries.

| Commit | `all` | `large`, at 500 nodes |
| --- | --- | --- |
| 91441a1 | Seed 200; the two runs with offers by themselves | Seed 20, all twelve runs |
| df9660c, after the last change to the detector | Seed 400 | Seed 60, runs 4 to 8 and 11 |
