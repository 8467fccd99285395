# Fault campaigns on real daemons

All runs were on one 32-core AMD EPYC machine with memory disks, shared with other work, at a load
average of 200 to 670. Each was pinned to 4 cores unless stated, and up to nine shared those.

## Results

| Run | Commit | Outcome |
| --- | --- | --- |
| Generated seeds 1-129, stopped for the fixes | 6cdcf55 | 124 passed; 30, 71, 99, 116 and 117 failed |
| Generated seeds 1-200 | ee41bc6 with 3bae72c and 20b00cc | 200 passed: 5 to 236 nodes, 2,453 events, 17.9 million calls |
| Seeds 1-12 under ASan and UBSan, and under TSan, on 24 cores | the same | 12 and 12 passed, with no sanitizer report. `psetd` and the hosts were instrumented |
| `scenarios/long/cut-*.toml` | 6cdcf55 and b987a78 | All passed. The slowest of 18 heals took 701 ms |
| `scenarios/long/soak.toml` | 6cdcf55 | No eviction in 1,800 s and 900 stalls, at the 1 s default |
| Its first 3 minutes | b987a78 | No eviction |

The soak's stall of the coordinator outlasts the 400 ms election timeout. There were 308 elections
after the first, for 300 such stalls.

The checker does not require that a minority *answers* exact versions, so that was counted from the
histories of the cuts at b987a78: all 24,092 lookups inside a cut got their version, through
`pset_history` when it was superseded.

## Bugs

**A refusal could take 3.7 s** (seeds 30, 71 and 117). The daemon refused a call 1.6 s after it
received it, and the client gave up 1.9 s after the daemon's last sign of life. A daemon that
restarted, or reopened its log on a full disk, set both counts back to zero.

| Option | Verdict |
| --- | --- |
| Count from the start of the call only after a reconnection | Misses a daemon that stalls before it reads the call |
| Give up on every call at 1.9 s | A change on slow disks would never succeed in one call |
| Give up at 1.9 s unless the daemon says that a majority has answered | Chosen: the `Underway` message |

Tests: `ARestartOfTheDaemonDoesNotPutOffARefusal`, `ACallThatHasFoundAMajorityWaitsWhileItsDaemonLives`
and `AChangeOutwaitsDisksSlowerThanTheRefusalLimit`. The two times have since become
[1.4 s and 1.5 s](late-refusals.md).

**The drill aimed at a coordinator that it had just killed** (seed 116), when two events struck in
one held round, and gave up. The second now waits for the next coordinator. Test:
`test_a_second_strike_on_the_coordinator_in_one_round_waits_for_the_next`.

## Not explained then

- Seed 99: refusals in a storm took up to 2.17 s, with no restart. They were spread from 1.6 s up, which
  suggests a lack of CPU. It passed after the fix above, but that helps only if the daemon was late,
  and not the caller. It was later [reproduced, traced to the run queue and fixed](late-refusals.md).
- The first sanitizer runs shared 4 cores with the campaign, at about 50 runnable tasks a core, and
  were stopped after six. Two passed. Three could not be played: seed 1 under ASan, and seeds 1 and 3
  under TSan; 236 daemons took 36 s to start, or never did. Seed 2 under TSan broke `catch_up`: a
  joiner's processes took 11.2 s to attach, and no 'latest' begun between 8 and 14 s succeeded,
  although a majority was connected. 'Latest' already took 0.4 s before the first fault, so the
  likely cause is that waves outlasted the election timeout. Nothing was changed for these; the runs
  in the table differ only in having more cores.

## Scenarios written from the format alone

The generator has its author's habits, so 41 scenarios were written as a stranger might write them,
and played with 1 to 245 nodes. Thirteen are kept in `scenarios/hard/`. None broke a safety promise.

| Seen in | Cause | Fix |
| --- | --- | --- |
| `pool-runs-dry`: 25 of 130 joiners were still out after 10 s | The product. A joiner tried its hosts in list order, with a growing pause, and 39 in a row were dead | Peers are a stride apart, and a daemon without a seat does not back off. All 130 were in after 0.53 s |
| `blackout` passed with no figures | The drill ended before restarted daemons had given up on their dead processes | It waits for the process timeout after a restart, a full disk or a frozen process |
| `thousand-sets` had no `rebuilt_ms` | `create_delete` put its caller in the new set, and so drained the spare pool | It draws from members of sets only |
| `busy-set`, and repeated kills in a set of two, ended with code 2 | No member was left that had its own OS process | `change` keeps those members, and the spares of a small set get their own |
| 20 kills over 1 s showed 1 version, for 2 | The window was split into bursts, and the largest was shown | A window is one burst |
| `majority-wiped` broke `catch_up` | The checker's quorum rule lacked the majority of readable logs. The product was right to wait | The checker has the whole rule |
| `node_timeout_s = 0.5` ended with code 2 | The election timeout stayed at 400 ms | The drill shortens it |
| `blackout` with 2,550 nodes restarted one of them | The drill was 10 s late, at a load average near 500, and the restart overtook a window of deaths | A late drill keeps the file's order |

Open then (for what became of the first and third, see [the blackout](blackout.md)):

- A process that dies while its daemon is down, or out with a full disk, is found only by the process
  timeout. A blackout is therefore repaired 5.8 s after the restart, and with `process_timeout_s = 15`
  a quick reboot misses `agreed_within_s = 10`. Keeping pids on disk would find it at once, but a pid
  means nothing in another PID namespace or after a fork, and a wrong guess evicts a live process.
- With 2,550 nodes, 250 changes a second saturate one machine, since each view wakes 40,800 processes.
  At load averages of 430 to 900, events struck up to 9 s late. `pool-runs-dry`, `relays-cut` and
  `coordinator-hunt` passed there all the same.
- `blackout` with 2,550 nodes then failed `catch_up` and `agreed_within_s`, on cores shared with a
  campaign and two test runs. The 40,800 new spares attached at about 3,500 a second, the coordinator
  was replaced once on the way, and 6,027 were still out 10 s after the restart. The job then
  rebuilt, with every version intact. Played without that other work, it kept `catch_up` but had not
  settled 10.8 s after the restart, and so failed again. No core was idle at any sample, with up to
  2,976 tasks runnable. Five of those seconds are the process timeout above.
- One kill at 0 s took 568 ms to show, while a build ran, and 18 ms in a second run. The first run's
  history was not kept, so the cause is not known.

## A cut that gave no version

`test_a_fault_gets_its_victims_replaced` failed once on a busy machine: a 4 s cut of one rack, inwards
only, gave no version. The record of that run was lost. The scenario was then played 2,330 times at
546a494, cut inwards, outwards and both ways, with the detector's counts traced, on 4 or 8 cores with
up to 225 busy loops a core. Six runs failed in that way: one inwards, three outwards and two both ways.

**The cause in all six was the drill.** It counted `for_s` from when it started `nft`. That takes 30 ms
on a quiet machine, and took 3.7 to 5.6 s in these runs, so the cut had surely held for only 0 to 0.26 s
when the heal began. The history shows it, in the cut's `from`, `sure_from` and `sure_until`. With a
wrapper that delays `nft` by 3.5 or 6 s, 12 of 12 runs failed. `for_s` now counts from when `nft` has
returned, and the run waits for the heal; all 12 then passed. Test:
`test_a_cut_lasts_its_time_however_long_it_took_to_make`.

| Suspect | Seen |
| --- | --- |
| A stretched timeout | In the other runs the verdict came at most 1.16 s after `nft` returned. The timeout never passed 1.19 s |
| A victim that can still send counts as alive | The median verdict was the same for the three directions, within 30 ms, at every load |
| The allowance for a launching node | It never held back a verdict. Launches are forgotten once all sets are made and none has a vacancy |

These loads starved new programs far more than daemons, which mostly sleep. They do not rule out that
a threefold timeout and a long stall of the coordinator together outlast a 4 s cut.
