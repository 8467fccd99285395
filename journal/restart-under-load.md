# A total restart on busy machines

**Problem.** On 128 one-core machines a total power cut [took 13.6 and 18.3 s](real-machines.md#the-power-cut-on-128-machines)
to come back from. I had put that down to CPU, since the profile was flat. No machine time was left, so all
that follows is from `tools/drill/rehearse 120 --one-core-each` with the full job, under `taskset`.

A profile was the wrong tool. A scratch build that recorded every message, counted by kind for each half
second, showed five separate things in its first few runs.

| Seen | Cause | Change |
| --- | --- | --- |
| Two whole votes in a row came to nothing, 5.5 s with the cores idle | A restart needs every seat's yes, and a voter refused any term that it had already taken up. Rival candidates take it up from their own tallies, and others from pulls | A daemon votes once in any term above the one that it started with. The model was changed first, and all 45 cases stand |
| 1.3 million request hops, where 120,000 would do | Every waiting attach was repeated after 0.3 s and at each change of route | Attaches rest 1 s, and while the log shows full rounds |
| 21 rounds of 57 KB, then one of 336 KB | 31 bytes an attachment and 9 an enlistment | Columns and runs: 11 bytes, 8 rounds, no large entry. Log format 2 |
| The coordinator stalled, and was replaced | One repair of 40,000 ranks took up to 68 ms of CPU, in maps with a node for each rank. That is over a second on a twentieth of a core | Flat tables: 17 ms at most |
| 50,000 new links while the median daemon was keeping up | Slow daemons were called late, and their observers sent each four more copies of every entry, over new links | Timeouts are up to three times as long in a large launch, and entries go only to orphans |

The first is a guess at the real machines' 6 s election, and the fourth at their second one. Neither could be
confirmed there. Refusals were not traced either: the cause is from reading the code, and the failed votes stopped.

## Results

One power cut, from the last machine's start until all had rebuilt, in alternate runs. The rehearsal's disks come
back on other devices, so the dead processes cost their 5 s timeout.

| Cores (nodes on each) | `dbfe008` | `0096295` |
| --- | --- | --- |
| 24 (106) | 9.7, 8.8, 8.2 s; 93 to 114 peers | 6.4, 7.6, 6.4 s; 41 to 62 peers |
| 12 (213) | **Failed** three times: not settled when the run ended, over 20 s later | Passed three times: 8.7, 10.1, 10.4 s, with every view within 9.7 s |

The host's speed varies widely, mostly in the cost of a fresh page: an hour earlier `dbfe008` had failed on 24
cores, three times of three. `scenarios/hard/blackout.toml` on a quiet machine took 6.2, 2.9 and 3.6 s before and 2.5,
1.7 and 2.1 s with `bbbb9ef`, with 98 to 154 peers against 35 to 41. A crash took 62, 58 and 54 ms against 61, 56 and 58.

**There is still a cliff.** The whole of `outside` on 16 cores, beside other work, failed: its first cut took
9.9 s and its second 20.9 s, with 10,576 `catch_up` violations. The election took 1.3 s. But the daemons needed 5.6 s
to start on logs of two launches, and the deaths came in as their timeouts ran out, as eleven epochs. A few nodes, mostly
of one core, were 5 s behind the rest. Snapshots would shorten the start; I have not built them. On 24 cores the
rig brought the machines back from the second cut 27 s late, 2.6 s before the scenario's end, and that run failed
`rebuilt`. With both cuts earlier it passed, in 6.7 and 8.3 s.

## What lost

| Option | Why |
| --- | --- |
| Pull less often after a restart (`275d6ad`), which saved 9,000 links | In 3 of 48 simulated jobs of 1,100 nodes, retired daemons took over 10 s to learn of it |
| Stay slow until a Beat says otherwise (`57ad058`) | A bare majority, cut off in a launch, mended its tree too slowly: 1 seed in 400. The flag now expires |
| Keep the vote rule, and stop taking up terms early | A pull must take up the term of any commit that it brings, so some refusals would remain |
| Give nodes of new spares the launch's grace in a whole job too (`faed8b3`) | A reviewer showed that repairs then enlist dead spares one by one: 14 versions for one rack |

Stretching every timeout by the length of a wave had [lost before](crowds.md), on storms. This stretch applies only
in a launch. Random seeds have at most 200 daemons and so never slow down; `--nodes 1100` found the first two rows.

## The false evictions

With 450 nodes and an OS process each on 3 cores, one run in six evicted a live node, and this time I had the
logs. It was not a launching node, as I had guessed when I wrote `faed8b3`. It shared a starved machine with the
coordinator, and was judged 1.3 s after the election that followed. A coordinator that sees slow daemons stretches its
timeout up to 3 s, but its successor began again at 1 s. Beats now carry the stretch. A simulator script fails without
that and passes with it. The logs don't say whether a stretch was in force in the failed run.

Twelve later runs had no false eviction, but five of them did not start within the 25 s allowed, and five more failed
otherwise: at 2,660 processes a core, starting them takes longer than the promise. In alternate runs at a quieter time
both old and new passed twice, and rebuilt in 9.5 and 10.6 s against 13.2 and 7.5 s.

The slow timeouts broke `scenarios/speed/silent-node.toml`, and the cliff has since moved: see [when a launch ends](end-of-a-launch.md).

## A flood of calls during the restart

**Problem.** An accident of the drill had [shown](losses-at-full-size.md#the-drill-multiplied-the-load) that a flood breaks the 10 s of
promise 4. `scenarios/speed/flooded-blackout.toml` now offers one on purpose: 40 times the rates of `loaded-blackout`, which is 400,000 reads
and 10,000 changes a second at full size. With 1,224 nodes on 16 cores `1708c9d` failed every run, and came back only when the load stopped.

**Cause.** The job had two stable states. When answers came late, each kind of call made *more* work, and that kept them late.

| Seen in a profile or in the calls' record | Cause | Change |
| --- | --- | --- |
| The daemons' top function decoded attaches, and lookups went unanswered for 1.9 s | Each lookup of an old version decoded every entry on its way whole, with up to 20,000 attaches. A step of the loop answered all that waited | Decode one name's versions only. Keep 256 KiB of answers. Four lookups at a time from an OS process |
| Attaches stopped for seconds, and went on when the load ended | They shared windows, and the coordinator's 4 MiB, with changes | A lane and 4 MiB of their own |
| Admissions came 1.8 s after the election | They were bulk, and waited for the repair and a rest. Until then every round needs every seat | A crowd of them rides on the next round |
| Relays and the coordinator sat at their fair share of the cores, 1.5% | Every ask was a message at every hop, however many were unanswered | Asks gather for longer as the oldest ages; 16 at a time from an OS process |
| The same | A publish that timed out in doubt was repeated, and every repeat went all the way up | No new change leaves a node while 'latest' is slow there, so it is refused as never sent and is not repeated |
| The callers took 60% of the cores | A program tests every open call at every wake-up, and each test drove the whole client | A test returns at once if nothing has changed |
| Vectors of `Change` grew on every daemon | Each refusal was a change of its own | Refusals share one |

### Steps

From the restart until all had rebuilt, with `--nodes 1200` on 16 cores. The load stops 11 s after the restart, so 11 s or more means "not
while the flood lasted". One run each unless two are given; the changes add up.

| With | Rebuilt | Most peers | Promises |
| --- | --- | --- | --- |
| `1708c9d` | 14.5 s; never (beside compilers) | 112, 131 | broken |
| One name's versions decoded | 13.5 s | 116 | broken |
| Slower asks, lanes, admissions, the clients' limits | 11.5 s; all had attached after 2.6 s | 115 | broken |
| The cheap test, kept answers, shared refusals | 11.6 s | 57 | only the 10 s to rebuild missed |
| **Changes held back** | 6.3 and 5.3 s | 113, 41 | kept |

Before the last step, each load by itself: the changes alone 1.3 s, the reads alone 7.3 s, and a quarter of everything 2.1 s.
Neither kind broke the promise without the other, which pointed to the repeats of changes that the reads had made late.

### At full size it still fails

Three alternating runs on a quiet machine of 32 cores, from the last start until all had rebuilt. The flood ends 10.4 s after that start. `1a826de` also has
other work on elections, repairs and the daemon's loop.

| Scenario | `1708c9d` | `1a826de` |
| --- | --- | --- |
| `flooded-blackout` | 10.7 s, never, 10.8 s: **failed**. 97 to 148 peers, 15.5 to 16.6 MiB | 10.5, 10.8, 10.8 s: **failed**. 83 to 122 peers, 8.4 to 11.4 MiB |
| `loaded-blackout` | 1.75, 1.80, 2.05 s | 2.60, 2.06, 2.74 s |
| `empty-folders` | 1.64, 1.70, 1.63 s | 2.17, 2.32, 2.20 s |

Each failed run had one violation, as when only the scenario's 10 s to rebuild is missed. The coordinator's work doubles with the job, and its share of a core does not.
So 1,200 nodes at the same density were **the wrong rig**, and I tuned on it. The 3.6 to 7.9 s that `loaded-blackout` had taken came from a shared machine.

Restarts without a flood became about 0.5 s slower between these commits, and **the cause is not known**. Two passes of `empty-folders` with 1,200 nodes were too noisy to
show it: 2.6 and 1.2 s before, 1.5 and 1.4 s with the changes above and the foretold repair, and 1.7 s twice with `1a826de`. In one of the last the election came 0.3 s sooner,
and the attaches then took five rounds of up to 0.45 s where the others had one to three.

### What lost, and wrong guesses

- I took the lookups for the whole cause, since they topped the first profile. Mending them alone changed nothing that a caller could see.
- Slowing asks at their own node only gave 13.8 s against 13.5. The relays still sent a thousand a second each.
- A time slice of 100 us for the daemons gave 11.6 s against 13.5 once, and 12.1 against 11.5 later. It shortens the wait for a core, but gives no larger share.
- The cheap test did not lower the callers' share of the cores. They test more often instead.
- My first reader of one name's versions put them all in one change, and broke the history of a set with two versions in an entry. The unit
  test asserted just that shape. The simulator found it in 1 seed of 250.

### What is left

At these rates the callers alone fill the rig's cores, and the coordinator gets about a fiftieth of one. Even where the job comes back,
most calls for 'latest' are still refused while the flood lasts, on the majority's side. A program with hundreds of open calls can only test
them all; a call that names the finished ones would end that, and was not built.
