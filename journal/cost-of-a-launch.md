# The cost of a launch

**Problem.** Two rehearsals on starved cores broke promise 4's 10 s in some runs: a second total power cut with 159 daemons
a core, and a restart of 59 nodes with 2,660 OS processes a core. I had [called the profile flat](end-of-a-launch.md).
It was flat by symbol. Charging each kernel sample to the user function that caused it showed that about a third of a
daemon's time went on one thing: a record for each process, in three places.

## A total power cut

One traced run for each step, of two cuts on 16 cores. CPU is a daemon's mean from its start until the last attach, in the second cut.
The host's cost of a fresh page was high in the first run and low in the second, so the first step is overstated.

| Step | CPU | From the election until the median daemon had every attach | Until all had rebuilt |
| --- | --- | --- | --- |
| `e24ef46` | 80 ms | 8.2 s | 14.9 s; **failed** |
| Cohorts (`963339b`) | 49 ms | 3.9 s | 7.9 s |
| Beats at a third of the pace; deaths not repeated in a flood (`69c0b09`) | 51 ms | 3.2 s | 8.0 s |
| 20,480 attaches a round, not 5,120 (`7a6fce6`) | 36 ms | 2.0 s | 8.5 s |

The last column stops falling because the dead then cost their 5 s timeout. The promise is about the third.

On 16 cores the old code passed three alternate runs of `outside` this time, in 6.7 to 8.5 s against 6.5 to 7.9, so that
comparison shows little. On 10 cores (255 daemons each), with the two cuts 33 s apart and no other fault, it shows more:

| `e24ef46`: first cut, second | `336bbc7` |
| --- | --- |
| 7.7 s, not settled; **failed** | 7.4, 7.6 s |
| 8.8, 9.3 s | 7.4, 9.1 s |
| 9.1, 15.3 s; **failed** | 7.2, 8.6 s |

The cliff has moved; I did not look for where it is now. On a machine of its own, in alternate runs, `blackout` took 3.1, 3.0 and
2.3 s before and 2.1, 2.3 and 2.3 after, with 16.0 to 17.2 MiB against 12.7 to 14.2. One crash did not change: 62, 71 and 118 ms against 68, 132 and 63.

- **Cohorts.** Decoding made a 72-byte record for each attach, and the table kept 16. Now an entry decodes to runs, and the table
  keeps 4 bytes an id and 20 a group. No encoded byte changed.
- **My wrong guess:** that a node's ranks arrive in order. Request ids are hashes, so the desk sent them shuffled, and on an old log my first version
  started 25% *slower*. The desk now sorts, and a group takes its ranks in any order. With cyclic placement nothing groups, and the
  directory takes 1,064 KiB for 40,000 processes where it took 715. With blocks it takes 298.
- **Not built:** the same for the board, which is now the largest table. It would save about 5% of the flood, and cut off every statically linked `libpset`.

## A restart of 59 nodes

Most of the time here is the rig's: it starts 944 processes on cores that are nearly full, so whatever the daemons use delays it.
A trace showed 33 rounds that admitted one or two daemons each, and an election whenever an epoch woke 7,500 processes.

| Option | Until all had the view, s | Rounds |
| --- | --- | --- |
| `e24ef46` | 10.3, 14.0, 12.9; then **four runs failed**, one of them at start-up | 63 to 82 |
| Roster changes rest (`74bab28`) | 6.5, 13.8, 14.6, 13.3; one failed at start-up | 34 to 54 |
| The same, slow from 200 seats | 14.1, 12.4, 14.7; one failed | 34 to 49 |
| The same, and 32 admissions begin a launch (`eb22892`) | 10.6, 11.2, 9.3 | 35 to 57 |
| Final, alternating with the last three failures of the first row | 9.5, 9.5, 8.9 | 29 to 36 |

A launch was known by a crowd of attaches, and starvation is just what thins that crowd. Admissions come first, and in a bunch.
The price falls on jobs of 200 to 1,023 nodes: in a launch, the coordinator's loss costs 1.2 s at 400 seats, where it cost 0.4.

Two ideas lost. Adding up the answers to all of `pset init`'s censuses (`e251123`) started the job in 15.9, 18.9 and 16.6 s, against 21.4, 15.3 and 15.8
for merely repeating them more slowly. One count of attaches and admissions over 2 s (`eb22892`) let a single flapping rack keep a launch on for ever;
only distinct admitted seats are counted across rounds now. One more run, before any of these options, failed at start-up.

## What broke on the way

| Found by | Fault | Mend |
| --- | --- | --- |
| A script | The first slow Beat set the old election timer | Note the launch first |
| Seed 127 at 420 nodes | Beats were the process watch's clock, so 5 s became 7.5 | The watch has a deadline |
| A review | Each rest collected an admission, and admissions go first, so joins and retirements starved | No rest while one is asked for |
| A review, twice | The coordinator stepped down at a launch's end, and after my mend at its start | The longer of the two patiences |
| Seed 594 | Loyalty three times as long: each stale Beat held up a restart's vote for 0.9 s | Add only the longer gap |
| Seed 893 | A retired coordinator is not in good standing, so it began a launch. The other retired daemons did not hear, stayed quick, and won every election. The rule is older than this work | It begins none |
| Seed 3679 | Messages from before a total restart put off a slow election for 5 s, and a dead process's timeout took the other 5 | A restart alone slows only 512 seats or more, as before |

Seeds 594 and 3679 have no script of their own, and any change of timing gives a seed another history, so their passing
proves less than the 4,000 seeds that passed with them.

The last mend does nothing for larger jobs, where the same must be possible. It needs messages that arrive seconds after both ends have restarted, which TCP does
not deliver. No seed at 1,100 nodes has shown it, but I ran only 800, and it was one in 4,000.
