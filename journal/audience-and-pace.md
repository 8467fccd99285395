# Each entry has an audience and a pace

**Problem.** In 0.6.0 every event had a round of its own, and every round woke every daemon and every process. With 800 nodes of 16 in 100 sets on 8 cores, a
repair of one set took 37 ms, where a repair of all took 57. Beside 100 meetings and 100 commits a second it took 96 ms, since another set's meeting
cut its alarm short. The rule that a majority of all daemons records each version needs none of that, and it stays.

[An earlier entry](many-sets.md) turned down waking by set, because the drill's processes all sit in `pset_wait`. An ensemble's processes do not, so
`bench/ensemble/run` now plays that workload.

## What each change gains by itself

Prototypes of the first four changes were timed one at a time against 0.6.0, at the size above. Cells are medians in ms, and equal builds differed by about 15%.

| Prototype | Crash, idle | Beside 100 + 100 a second | Commits a second |
| --- | --- | --- | --- |
| None | 37 | 96 | 790 |
| Wake only the processes concerned | 27 | 73 | 900 |
| Send alarms and Decisions only to members' nodes | 15 | 116 | 710 |
| Keep other sets' meetings out of a repair | 37 | 68 | 790 |
| Let commits and later meetings ride on the Beat | 40 | 40 | 970 |
| All four | 14 | 20 | 980 |

They work together: without riding, every saving is spent on more rounds. Sending Appends to only five in eight gained 2 ms more. It was left out, since it
alone changes where entries are stored.

The finished code and 0.6.0 ran once each in turn, with `--nodes 198 --sets 66` on 5 cores of a heavily overloaded machine. The counts can be trusted more than the times.

| | 0.6.0 | Now |
| --- | --- | --- |
| A crash, idle: ms; messages | 65; 581 | 23; 296 |
| A crash beside 100 + 100 a second: median and p90 in ms | 222; 275 | 21; 43 |
| Entries a second under that load | 34 | 14 |
| Wake-ups a second that it adds to a bystander's daemon, and to its process | 26; 33 | 4; 3 |
| A meeting and a commit under that load, in ms | 84; 416 | 79; 77 |
| Commits a second, of the 660 that 66 callers and ten Beats allow | 493 | 662 |

## The choices

**Following is asked for.** The prototype narrowed every process to the names that it had checked or met on. That would let a program of 0.6.0 sleep through
news on its descriptor, so only a process that calls `pset_follow` is spared. In an earlier attempt, such a process's lookup of another set
could wait half a second for the library's thread. Now each name that a call asks about is followed from then on.

**The names go to the desk as a message.** The prototype kept a bitmap in each mailbox. That needed a rule on the order of loads and stores, cost the daemon a cache miss for each
connection and entry, and could not be simulated. A message costs one wake-up for each new name, and a process that follows nothing sends none.

**A list says which changes are narrow, and not which are wide.** A field that is added to `Change` later wakes everybody until someone decides otherwise. An entry that ousts a launcher's
slots is wide, since every seat must deny its lease. So a launched world's repair still wakes all launchers once, though its alarm does not.

**A 'latest' makes the Decision wide.** The prototype had the reader's daemon pull the commit, which costs a round trip for each reader. The price is that
steady reads undo the saving on Decisions.

**Busy means many sets, and not many rounds.** A budget of ten rounds a second would make one set's barrier loop count as busy, and slow it to ten barriers a second. It would also make 10 meetings
and 10 commits a second ride, which took 69 ms each in the prototype. So the limit is 40 a second, and one set counts for four at most.

**A small job can afford more rounds.** With one limit for all sizes, 32 sets that met in a loop on three nodes fell to ten meetings a second each, and the tests of snapshots, which age a log that way, timed out.
A round costs one wake-up on each node, so the limit now grows as the job shrinks below 800 nodes.

**Riders wait inside the planner.** The prototype kept them in a list outside it, where they had no bound, and where the meeting limit did not see their arrivals. Now arrivals count at once, and only a complete meeting's
outcome waits. Commits wait in the inbox, and go ahead of whatever may end their version. That includes an operator's `pset dead`, which used to refuse them.

**A spare gives a prefix.** With no argument, a spare could not tell a member's set from a set of all members on which nobody rebuilds.

**One set waits only briefly for another's meeting.** If the entry waited for every doomed set, a coupled model would always wait out the limit for its components, on which nobody rebuilds.
So it waits only for sets to which some member has come.

## Counted instructions

Callgrind counted these, since they do not depend on the machine's load.

| | Before | After |
| --- | --- | --- |
| A process with 16 attachments, for a crash in one set of all nodes (0.6.0 before) | 271,000 | 243,000 |
| A daemon, for each of 150 commits in an entry, once they are rows | 6,000 | 4,400 |
| A process, for the same | 3,200 | 2,300 |

The one large item of the client's path was a look at all open calls after each call's start, at a tenth of the whole. What is left is flat: about 15,000 instructions for each attachment, in
two checks, a start and a test. Skipping the comparison of clocks for an unchanged stamp was tried and dropped, since a test relies on it. The goal of twice the floor for one large set is not reached by this.

Rows gained less than the factor of three that was reckoned. Each row is still applied as a whole change, so that no rule can miss it, and its name is looked up in a sorted map.
