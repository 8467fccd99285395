# When the drill's checker demands a quorum

Progress and evictions can be checked only while the job is owed a quorum. That depends on standing
and absence, which no process sees. A checker that assumes too little passes a stuck job in silence.

## The gap

The checker took a restarted daemon to be admitted after 1 s. If others died for good within that
second, it assumed no quorum for the rest of the run. A first patch believed a successful 'latest',
but only about emptied disks, and counted calls that a dying daemon may still have answered.

| Option | Verdict |
| --- | --- |
| Assume admission sooner | Narrows the gap, and fails sound runs on a busy machine |
| Read standing and absence from `pset status` | The product would excuse itself: one that never records an absence would be owed no restart |
| Keep a cautious model, and let successful calls overrule it | Chosen. It only ever adds demands |

Absence is bounded from both sides, since it helps a restart and harms a majority. With daemons
patched to record it after 30 timeouts, `rack-then-blackout` fails `catch_up` and `agreed_within_s`.

In seeds 201-300, 114 of 290,798 successful 'latest' calls began and ended while no quorum was owed.
They were in nine runs, for 0.6 s at most, and every run ended with a quorum owed. Each of the nine
had a cut just taking effect, or many daemons down and others with 30% loss or a full disk, or 30%
loss on a majority. Such a job may be served, but nothing is promised of it.

## Scenarios

`few-remember` on 1eec5c7, under the old rule, broke ten promises, among them `no_reuse` 134 times and
`one_list` 359 times. Earlier campaigns had missed this because the generator left room for a tenth
of the daemons to be missing. `blackout-bad-disks` left a few nodes dead, so under the new rule it
would have passed while demanding nothing; they now come back.

## Campaigns

Each ran on 8 cores of a shared 32-core AMD EPYC, four runs at a time, with memory disks.

| Seeds | Commit | Outcome |
| --- | --- | --- |
| 1-200 | 38206ed | 198 passed, at load averages of 127 to 2,223 |
| 201-300 | 534d6d5 | 100 passed |
| 1-200, after both fixes below | 3c6356c | 195 passed, at load averages of up to about 2,400 |

- **Seed 147 evicted two new processes** on a node that came back 0.99 s after it died. A verdict of
  silence was dropped only if the silence still exceeded the timeout, and a neighbour that was heard
  in the same tick stretches the timeout. That was reproduced on the detector alone; 3c6356c fixes it.
- Seed 68 could not be played. A kill waited for the meeting after a publish, whose caller was cut off
  10 ms later. The generator now leaves time for it.

In the last campaign:

- Seeds 1, 10, 13 and 14 broke `minority_refuses`, with refusals of up to 2.4 s against a limit of 2 s.
  All began within one minute. In three of them even a successful call took a median of 300 to 540 ms,
  and in the fourth the p99 was 830 ms, which suggested a lack of CPU.
- Seed 99 could not be played: after a start of 3.35 s, no member of a set was found to kill. By
  reading, a host that reviews its sets before it has read one marks its processes as outside it.
  That is fixed, but was not reproduced.

One of three runs of `few-remember` under the new rule broke `minority_refuses` too, by up to 0.7 s,
and nothing else. For those 3 s the drill's own 50 ms sampler ran 0.2 to 1 s late, and so did the
clients' 1.9 s timers. [Late refusals](late-refusals.md) has the proof of the cause, the fix, and
what a starved machine can still do.
