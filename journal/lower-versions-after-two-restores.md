# Why versions can be lower after a second restore

Each skip draws a row of a million numbers from 10^8 rows. If a second restore loses the first one's skip, its row is lower half of the time.
No number repeats, and no process sees both, since one that has seen a lost commit gets an error. But a person can see `ocean@161495309000001`, and later `ocean@150443314000001`.
`tests/cases/known/two-recoveries-give-a-lower-version` shows that, and is still expected to fail.

The aim was a form that keeps the order and makes a repeat no likelier. The two restores begin from the same bytes, so only a clock can put them in order.
A clock can show the same time twice, as it does when a machine goes back to a snapshot. Within one tick of the clock, only chance keeps two rows apart, and today's 10^-8 takes 10^8 rows for each tick.

| Form | Rows | Ticks | Chance of a repeat within one tick |
| --- | --- | --- | --- |
| Today's, below 2^53 | 9 × 10^9 | none | 10^-8 |
| Today's chance, below 2^53 | 9 × 10^9 | 90, or one in four days for a job of a year | 10^-8 |
| Today's chance, below 2^62, which readers of JSON round | 4.6 × 10^12 | 46,000, or one in 11 minutes | 10^-8 |
| A tick for each second of a year, below 2^53 | 9 × 10^9 | 3.2 × 10^7 | 1 in 285 |
| The same below 2^62 | 4.6 × 10^12 | 3.2 × 10^7 | 1 in 146,000 |

Shorter rows don't help, since a row must hold all the versions that a lost run can have made. Ticks that grow with the age of the copy fail for two quick restores of an old copy, which is the usual case.
Falling back on today's draw when the clock is behind the log catches a dead battery, but not a snapshot.

So no form has both. A repeat gives two member lists for one name and version, which is worse than a lower number, and today's form stays.
[An earlier release](bugs/skips-in-one-second.md) went by the clock, and gave that up for the same reason.

The one harm that a lower row did inside pset [is fixed](bugs/second-restore-never-resumes.md).
