# Operators, probes and hiccups in the simulator and the model

A review found five bugs, and none of the three checkers had seen any of them. Four were in what the
random runs and the model left out: holds, forced recovery and rival inits. At the same time the detector was
replaced by one that rests on the kernel's answers, and its promise grew from "stalls of 0.5 s evict
nobody" to pauses of 3 s, quick restarts, bursts of cuts and 20% loss. The old simulator excused every
eviction in a seed that had any cut, so it could not judge that promise at all.

## Choices

**How to keep a random `pset recover` inside its assumption.** The operator can't know who will answer.

| Option | Why not, or what it costs |
| --- | --- |
| Recover only when no disk is lost | Any majority is then safe, so no safety rule of recovery is tested |
| Recover only on a calm network | Leaves out late and partial words, which is what the old bug was |
| Read the Vouch wave, and end the seed if it breaks the bound (chosen) | About 2% of seeds end early |

**How to check that the dead go.** The healed phase restarts every daemon, and a restarted daemon reports
its own dead, so that phase hides a broken detector. A clock for each dead member that runs "while the job works" would
need a second detector to say when that is. Instead there are two quiet phases: a bare majority must evict
all the rest, and a settled job takes one last blow with a limit from the design. The blow comes in the same
term as the faults before it, so it meets whatever they left behind.

**Which overlaps must evict nobody.** The first version let any group be cut off. But when the group is a
majority, it is the rest who are out, and two such cuts in a row are one long outage for them. The same holds when the
coordinator is cut off in company, and for an exact half. These are now booked against the rest too, and are the only cases
in which the hiccups gave way and not the detector. The limits of the last blow gave way twice: for a narrow path, and for
the few relays of a narrow tree.

## What the model found in the first design of recovery

That design vouched for incarnations, made a *candidate* wait for all who had answered, and let a
coordinator take any vouched majority. Spin broke it twice, each within seconds, with three seats and one old disk.

1. A coordinator of an old term wakes, and commits with a vouched daemon that has forgotten its vote in a later term.
   My first fix was to make the origin wait for its own list in every wave. On paper that fails too: the origin's list can be older
   and shorter than its voters'. So each vouched yes now carries its list, and the rule is a function of the tally
   alone (`no-every-named`).
2. A commit rests on a vouched seat that is absent, and a later restart does not wait for that seat
   (`no-vouched-present`). The price of the fix is that a recovery needs a majority that is not absent; the random runs met that case
   once in 10,000 seeds.

Three larger cases ran out of 12 GB or of time and were cut down: two words with two restarts, two entries with two restarts,
and five seats.

## What the random runs found in the new detector and the voteless log

Rates are from runs of 3,000 to 50,000 seeds, each on the code of that minute.

| Bug | Seeds | Cause | Fix |
| --- | --- | --- | --- |
| A dead node kept its ranks for the process timeout | 4 in 3,000, with the next | With four daemons a verdict needed three witnesses, and the coordinator was none | It witnesses when so few are left |
| A coordinator's death took 0.7 to 0.8 s | | In a small roster it has one child, and further witnesses came only after the election | Its observers watch it too. After a quick election that gains only 21 ms |
| False eviction of a restarted daemon | 1 in 3,000 | It counted as ailing while its admission waited for the job's own round | Asking for admission is a sign of health |
| False eviction 487 ms into a cut | 2 in 6,000 | A witness that was itself cut off got a beat's credit when its control came back | The count begins with the control's first answer |
| False eviction across an election | 2 in 8,000 | An inherited lapse left less than a ride-through | It leaves one |
| False eviction from an island | 2 in 10,000 | Witnesses cut off with the coordinator are each other's controls | A beat from beyond the ride-through must find a quorum. From before the term, only its first quorum's counts hold |
| Two outages counted as one | 2 in 16,000 | A count survived the witness's own blindness, and a beat did not end a case on its sender | Both end it |
| A narrow relay starved all below it, for ever | 1 in 10,000 | It passed beats on, so it was never replaced, and each commit cost an election | A stuck daemon does not relay |
| A narrow coordinator won every election | 1 in 14,000 | Entries that reach nobody make its log the best | With uncommitted entries it waits longer |
| A narrow node stayed for as long as its ranks made calls | 1 in 30,000 | Each request counted as a sign of health | It shows only that the node is alive |
| False eviction of a restarted daemon, again | 2 in 8,000 of hiccups alone | Once its admission is in the log it stops asking, and that round can be slow too | It is not ailing from then on |
| False eviction of a host that came late | 3 in 50,000 | Its silence and its catching up added to one process timeout. Requests had hidden that, as signs of health | After a silence of a ride-through it starts afresh |
| A deleted log stopped the job | 9 in 6,000 | Peers served no uncommitted entry for a refill | They do, and such entries stay in memory |
| Too few readable logs after full disks and a blackout | 3 in 10,000 | A refill marked the disk unreadable although it had lost nothing | Only after a loss |
| A refill never found a live peer | 1 in 10,000 | Two kinds of pull shared one turn, and so each got every other peer | A turn each |

One fix of mine made things far worse: 82 failures in 14,000. To stop elections from hiding a stuck daemon I let
"stuck" outlast the term. After a narrow coordinator all followers are stuck, so none relayed the next term's first
entry, and they stayed stuck. It now ends with the term, or as soon as the entries come.

## Hiccups alone

One false eviction in 30,000 mixed seeds was too rare to study, and no seed replays after a change. So `--faults` now
names the kinds to draw. Nine daemons under nothing but brief cuts, quick restarts, stalls, freezes, lying ports and 20% loss, 17 of
them in about 6 s, had a false eviction in 34 of 8,000 seeds. Nearly all needed an election, and a witness whose count was older than the outage: behind a firewall,
on an island, or across its own stall.

My first guess was to cap a count whenever a beat did not name its node late. It left a beat of error, needed an exception for new coordinators, and was dropped unmeasured.
Two other rules together gave 3 in 8,000; I did not measure them apart. Witnesses ping the daemon as well, and no count
holds for the time before the last coordinator's last beat, unless that beat named the node. Dropping all counts after a long stall mended one traced case, and made no
difference that shows at this rate.

What is left needs three or more faults at once. The plainest case: a group is cut off, in it are witnesses of a node, and that node's own cut begins or ends within a few
milliseconds of theirs. They are each other's controls, so to them it is one outage. Trusting no count from before an election would end most of this,
but a rack that takes the coordinator with it would then need 0.95 s and not 0.65. That figure is reckoned, not measured.

## Planted bugs need aimed faults

A recovery that does without those who answered was not caught in 3,200 seeds. Pulls mend nearly every log before
the vote, so only an entry that a bare majority holds and nobody knows to be committed is at risk. It needed a
fault of its own. So did the hold that overtakes a verdict. That one first seemed caught, but by a seed that failed
without the patch too: an `Expect:` line must name the failure narrowly.

## The hour of hiccups

`scenarios/long/hiccups.toml` ran once, on 8 cores, before the scheduler and the detector's last fixes. It failed with 64
false evictions in four bursts, of 180 cycles; it had 208 elections and no refusal. The first guess was the detector. But all
four fell 14 s into a cycle, where rack 2 is cut for 0.5 s and, 0.3 s later, three random nodes are cut for 0.5 s. The lists
in the history show that the evicted were nodes 31, 27, 30 and 35: each time the one node that was in both cuts, and so
away for 0.83 s. The promise allows that eviction, and `evict_only_killed` does not.

So the scenario was wrong. The second cut now draws from outside the rack.
The control, and what was left above, went with the [next design](measuring-a-silence.md).
