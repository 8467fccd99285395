# Speed at full size

Crashes and reads had been tuned with block layouts and no other traffic. This is what the other
cases showed at 2,550 daemons. `docs/performance.md` has the current figures. Times are medians on a
quiet 32-core machine, unless they are marked as taken on a shared one.

## Striped and random layouts repaired four times slower

| Crash until rebuilt | Before | After |
| --- | --- | --- |
| Block | 71 ms | not run again |
| Striped | 298 ms | 72 ms |
| Random | 318 ms | 76 ms |

Both began at 120 to 150 ms and doubled after 9 to 14 crashes; why at that point was not found. A
change cost in proportion to its size in the daemons, but not in the processes. To enter a meeting,
each asks whether it is a member. For a list of many runs that built an index of all 40,000 ranks,
for every version, in 160 kB of fresh pages.

| Option | Why not, or why |
| --- | --- |
| Each subtree keeps its lowest and highest id | Helps a striped list, and not a shuffled one |
| Remember each process's last rank, and check it | Does nothing for one that is not a member |
| Share the index between versions, with a short list of newcomers | Exact for both, since a repair moves nobody. Chosen |

Only the third was built. `pset_set_members` stopped copying the runs in the same commit, so the gain
is of the two together.

Before that, 100 crashes 0.5 s apart failed the random scenario's limit of one version for each: the
repair that made version 97 carried whole lists and took so long that it ran into the next three.
The gap between whole lists now grows with their size, from 32 to 1,024 versions. That makes the spike
rarer and no smaller, and reading an old version of such a list walks further. The scenario was cut to
20 crashes for a while, which hid nothing but proved nothing. With its 100 again it passes: median
83 ms, worst 149. It would still fail on the 513th.

Runs are also packed now, where each had been a nested message. With 1,000 sets, start-up took 9.9 s
before, and 7.2 and 8.9 s after, which is too few runs to show a gain.

## The drill timed its own stall

Under 2,000 versions a second, repairs seemed to take 0.4 to 3.2 s, while the median daemon used 1% of
a core (shared machine). The drill's witnesses read every view, and did it in batches of up to 1.5 s of
backlog, on the thread that also enters meetings. They now read six views at a time. With that, and
125 nodes in place of 250, a repair takes 43 ms, still four times the unloaded time. On 250 nodes the
processes used about 16 cores and the daemons 6, mostly in handing each view to each process.

## Not fixed

- **Peers pass 100 when the cores are saturated.** The likely cause, from reading: all of a daemon's
  relays are late at once, and it pings up to 12 members for each of 16 arcs, which fits the worst
  count of 194. A shared budget of pings would bound that, but dead arcs could then starve live ones
  when a bare majority must find itself. It was not tried.
- **Start-up** has a flat profile (shared machine): about half in the kernel, and the rest in
  decoding, authenticating and applying 40,800 records on each of 2,550 daemons.
- **A relay slows a barrier loop by 1%**, about its share of a core. Fewer beats would slow detection.

## Wrong guesses

- One run on a fresh machine gave no ZooKeeper result, and a missing jar was suspected. Four later
  runs on fresh machines all worked, with no change. The cause is not known.
- The whole lists were expected to be the random layout's main cost. They touched one repair in 96.
- One pass of the benchmark failed with "the stopped leader was not replaced". The harness asked only
  the first daemon, which is also the first leader, and a woken leader claims to lead until it hears of
  the next. That is the likely cause, so it now asks two daemons; five further passes held.
