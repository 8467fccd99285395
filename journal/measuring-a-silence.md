# Measuring a silence between two messages

## The problem

Nine simulated daemons under nothing but hiccups evicted a live node in 17 of 30,000 seeds. The last guess had been
"three outages across an election", and four rules about inherited counts had been added for it. The one traced seed had no election at all.
The coordinator was the witness, it was cut off itself, and late answers of its control kept its count going.

The root is that a witness counted silence while a *control* answered, and one control does not show that the witness can reach the job. It may be
on the same island, or its answer may be old. Every rule on top of that tried to find out afterwards whether the witness had been blind.

## Options

| Option | Sound? | Cost |
| --- | --- | --- |
| A jury of 16 controls, of which most must answer | Only up to 17 daemons. An island of half the job holds the jury every other time | Ten times the probes |
| The coordinator's kernel as the control | Yes, within a term | Half a job dying sends it 250,000 SYNs a second. Nothing counts while it is dead |
| Trust no count from before the term | Leaves the islands within a term | 300 ms more for the coordinator, and a stalling one starves every verdict |
| **Measure between two messages that passed between the witness and a coordinator** | See below | One more Beat for each verdict |

Only the last was built. The others' costs are reckoned.

## The argument

A witness probes without a break, and counts nothing. Take a node whose outages last at most the ride-through R, with rests of R between them, and no lost packets.

1. The watch's first word arrives at time A. So the witness could reach the coordinator at some time up to A, and its probes of that time failed: the node was out at A or before.
   A word that is held up only makes A later. The first Beat that reaches the witness during the watch shows the same, and that needs no memory at the coordinator, so it outlives a term.
2. The witness got a Beat that left at A + R or later, and its probes failed for 20 ms after that. So the node was out after A + R.
3. A watch begins again if no Beat came for R. So a rest of R holds a moment at which the witness could reach the job, and it would have been answered then.

So it was one outage, longer than R. Probes are up to 15 ms apart, which the 20 ms make up for. The coordinator's own words prove nothing, since they reach it while it is cut off. They
only back another's, and they make it send a Beat at once that calls the observers.

Two things are outside the argument. If the coordinator is cut off *with* the witnesses, the job has no working majority, and every node's outage includes that time; the
rule that Beats at both ends must find a quorum keeps that to one beat within a term. And random loss can defeat any rule: ten probes and eight pings in a row must be lost around the ends of a full 0.5 s cut.

The control, its choice, and the four rules about inherited counts are gone.

## The coordinator's own death

While it is dead no message shows who is on the majority's side, so its silence can only be measured from its successor's first Beat. With an election after 400 ms that would be 300 ms slower than any other node.
So the first seven in the order of candidates watch its kernel, and the turns begin when a Beat is 35 ms overdue and the kernel silent. Voters agree only if they have missed a Beat too, so a candidate that was merely cut off
deposes nobody.

**Wrong guess: the Vote is proof of contact too**, and 10 to 20 ms sooner than the Beat. But a candidate repeats its Vote, also from an island. One seed in 18,000 found it.

## What else the seeds found

| Failure | Seeds | Cause | Fix |
| --- | --- | --- | --- |
| A narrow relay was never replaced | 2 in 18,000 | New: it pinged a firewalled coordinator, and any message made a relay count as working | Pings and testimony do not |
| A restarted daemon was evicted under 20% loss, with a process timeout of 1 s | 2 in 18,000 | It was ailing from its start, and four requests for admission were lost | It gets the 1.2 s that a stuck daemon gets. Under random loss this is rarer, not gone |
| `pset recover` never ended | 1 in 18,000 | A candidate was made a relay of its own wave, dropped it, and so on in step with the operator's polls | It serves the arc |

That code passed 30,000 of the same seeds; the last section has the later ones.

## A real firewall

The simulator's firewall drops probes and nothing else. A real one can't tell a probe from a new link. With `drop_probes` on half of 2,550 nodes, and
25 nodes stalling for 0.3 s, six nodes were evicted. The likely cause: a stalled relay is replaced, and then neither its successor nor the observers can open a link to its firewalled children.

| Option | Why not, or what it costs |
| --- | --- |
| The old parent goes on serving its children | No help while it is paused or dead |
| Trust only ports that have answered a probe | Needs probes while idle, and a firewall that begins later defeats it |
| Every daemon that misses Beats calls its observers | A stalled coordinator would cause 10,000 new links just before the election |
| **The same, unless its parent says that it has no Beats either** | One ping on an open link |

The scenario then passed. What remains is a firewall together with 20% loss: TCP backs off on the only link for over 0.5 s, and no new one can be opened. That evicted six nodes in
three periods of 5 s, at 102 nodes. To the rest of the job it is a cut, and the hour of hiccups keeps the two apart.

## The slow repairs with a short ride-through

Four of 100 took 300 ms longer than the rest, which is the burst's quiet time. The earlier guesses were a busy host and the victims' places in the tree. It was the rule for racks: with a death every 613 ms, two of
the last five are in one rack by chance, and a rack's second death waited for more. The rule now needs most of the recent deaths to be in that rack. No repair of the next 100 was out of line.

## Probes made an outage

On 128 one-core machines with 20 daemons each, three launches of three evicted live nodes, up to 677 processes; f5c6c0a evicted none. Once a machine's daemons were late it got 90,000 TCP segments
a second in place of 2,000, until its kernel fell silent too. Observers change with each Beat and every one went on probing, so a late daemon gathered up to 25 witnesses. And a slow answer drew
more probes, which slowed it further. I had counted probes for a dead node and a healthy network, not for a starved one.

| Change | Effect, reckoned |
| --- | --- |
| The witnesses are the parent and four fixed observers | A fifth of the watches |
| Only the parent begins with close probes | 2 in place of 8 for the others |
| A kernel that has answered is left alone for 300 ms, or ten times as long as it took | A slow answer now draws fewer probes |
| One probe a Beat once a watch has outlasted the ride-through | 1 in place of 13 |
| Words, pings and early elections wait as much longer as replies do | No flood of testimony in a slow job |
| While daemons keep coming back from long silences, the others get three process timeouts, and nine node timeouts until absence | Starved daemons had come back after 1 to 4 s while their neighbours were evicted at 5 |

## Times at full size

One run each on a 32-core virtual machine of its own, before the changes of the last two sections, and not alternated with the earlier figures. In ms.

| Case | Before | After |
| --- | --- | --- |
| A node, ten times | medians 668 to 680 | median 684, worst 717 |
| The coordinator, five times | median 677 | median 756, worst 784 |
| A rack | 698 to 700 | 694 to 702 |
| A cabinet | 1,144 and 1,183 | 1,284 |
| Killed, kernel alive, five times | median 714 | median 680, worst 713 |
| Under a stalling coordinator | median 1,145, worst 1,434 | median 1,134, worst 1,414 |

So soundness costs the coordinator's case about 75 ms, and the others nothing. In the cabinet's log the winner of the early election was deposed 60 ms later by a rival that had not heard it through the dead
relays. Voters now refuse an early pre-vote once a vote is under way; what that gains is not measured.

A median of 600 ms is out of reach: 50 of phase, 555 to the verdict and 75 to repair. The repair's first step stops the programs, so it can't be undone and can't overlap the ride-through. Nor can a killed daemon be judged in 150 ms: a refused
probe is not authenticated, and the daemon may restart.

## What is left

On the 128 machines three launches of three then passed, and the busiest machine got 15,000 segments a second.

Further seeds found two more holes. A candidate that was cut off with its witnesses just as it won took their words for a beginning, so nothing now counts from before a term's first quorum.
My first version of that moved the beginning again with every Beat slower than 25 ms, and no verdict came in a slow job; two seeds in 10,000 noticed. And a successor that had been away inherited a lapse that
the node had since ended, so such counts now leave room for another outage.

The hour of hiccups ran on two busy cores, on the code before orphans called out. In its first 47 minutes it evicted one node, during the firewall and as two of its neighbours
stalled, which fits that fault. Its 429 cuts of 0.5 s really lasted 0.54 s in the median, and evicted nobody. An earlier try was dropped after ten minutes: other work on the machine stalled `nft`, cuts lasted
up to 2.3 s, and three nodes were evicted in a cut that had probably passed 0.6 s. The final code has had no such run, and `speed/firewall` last ran before the witnesses were fixed at five.

## The last two seeds

Seeds 4523 and 13628 of the 30,000 still evicted a live node, by the wait for a silent daemon and with a process timeout of 1 s. An unrelated change of timing then made all
30,000 pass with both faults still there, so the traces are from an earlier build, and scripts in `overlap_test.cpp` are the evidence for the fixes. Both broke the promise: no cut was over 0.5 s.

**4523: a lapse that had ended.** A Beat's lapses are reckoned before its replies, so they are a beat older than the Beat. The node's cut ended at 4.186 s. It answered the Beat of 4.274, which still
told of its lapse, and the coordinator stalled. The next cut began at 4.686, and the successor at 4.745. The Beat was 470 ms old, so it seemed too young to have missed a rest.

| Option | Why not, or what it costs |
| --- | --- |
| Add a beat to the age | Every election after a stall then leaves room for another outage, and a frozen daemon outlives coordinators that keep stalling |
| The coordinator sends a Beat as soon as a lapse ends | It may stall before that |
| The first candidates ping all who have a lapse | A new link from each to every dead node, if the coordinator stalls just as half of the job dies |
| **A daemon that the last Beat gave a lapse sends the first seven candidates a Pong, once Beats are 150 ms overdue** | Up to 56 small messages, only from one that came back just as Beats stopped |

Only the last was built. Any Pong now drops its sender's lapse, and a stuck daemon sends none.

**Wrong guess: it needs a short process timeout.** With the defaults, a cut of 0.5 s and a freeze of 4.8 s added up too. A sweep of phases and victims also found a second way, in 21 of 384 runs:
the node itself wins the election, hands on its own lapse in its first Beat, and then freezes. A winner now drops its own, and none of the 384 fails.

**13628: cuts that counted twice.** The guess had been that loss hid a rest. But the coordinator heard the node all through that rest, as *ailing*. It had gained no entry since 3.72 s, and of its 13 pulls
eight fell into its own cuts and five were lost. Two cuts filled most of the 1.2 s that make a daemon stuck, and the second and third counted as silence too. Now a gap between Beats adds at most two beats to the 1.2 s.

Loss can still defeat both rules, if it takes every Pong, or about eight pulls in a row. A successor that is not among the seven gets no Pong, but as a rule its counts are then over a ride-through old, and leave room for another outage. A restarted daemon's 1.2 s for its admission included its cuts, and now leave them out in the same way.
No seed has shown any of these.

## The last hour of hiccups

`scenarios/long/hiccups.toml` ran on the code of d92a12f, on three cores of a machine whose others were building and testing. It **failed**, with 304 false evictions, which are 19 nodes' processes.

| At | What had happened | Reading |
| --- | --- | --- |
| 894 s | Two cuts of 0.5 s, of 16 nodes in all, really lasted 1.3 and 1.5 s | The rig's fault, and probably 16 of the 19 |
| 1,259 s and 2,879 s | A pause of 0.3 s while half of the nodes dropped probes. In the first, a paused node went | Not explained |
| 1,985 s | A daemon was killed, and started again after 0.2 s | Not explained |

The daemons' logs were not read, so the last three may be starvation or faults of the detector.

With [the fixes for firewalls](bugs/cut-behind-a-new-firewall.md), a copy cut to its first 12 minutes passed on two cores: 36 quick restarts, 108 cuts and 72 pauses evicted nobody. The whole hour has not been run again.
