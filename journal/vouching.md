# `pset recover` without a clock

## The problem

An operator's consent was "any majority counts for the next 5 s", from when a daemon *read* it. A paused
daemon read it a minute later, in another incident, and a commit was lost in 40 of 40 simulated wake
times. And 5 s was too short for a 5 s election timeout or 1.5 s syncs, so the one way out of a failed
restart failed.

## Options

| Option | Verdict |
| --- | --- |
| A longer time | Makes the first fault worse |
| The consent names its term, and is void above it (the review's proposal) | Not enough, by argument. Terms are stored on the disks in doubt: the sleeper and three disks rolled back to before the recovery are a majority of seven that has never seen a higher term |
| **The consent names incarnations** | Chosen |

An incarnation forgets nothing while it runs. If a majority of them has run ever since the operator spoke,
one of them holds every later commit. So the word never needs to expire, and no later start is covered by it.

The list must not be gathered *after* the word, or a delayed poll would name the incarnations of a later
incident. So each word vouches only for those who answered earlier ones, and the command repeats
itself twice a second. That is why it now takes about a second longer.

## What the model found in my first version

I had argued it safe. Spin lost a commit in two ways, both within minutes.

- I required "all who answered the operator" only of elections. A stale coordinator needs no election, and
  committed on a vouched majority without the one daemon that knew better. The names now travel in
  the tally, and the rule is the same for every wave, which is also less code.
- A commit could rest on a vouched seat that was absent, and the next restart does not wait for those.
  The price of mending it: `recover` needs a majority of seats that are not absent.

## Two `pset init`s

A census bound nobody, so two could each count the same daemons. A yes now reserves the daemon for 5 s.
If both founders were simply refused, both would fail. So the one with the lower job id is refused and
withdraws, and the other waits. A founder uses no census older than 2.5 s of real time.

What is left: a founder that freezes after writing the first entry and before anyone has it, while a second
`init` goes on without it. That one daemon then belongs to a job of its own, and needs its directory emptied.
